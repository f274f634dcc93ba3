package rejoin

// Evidence decides which voter a Check may omit. A reported ExclusionRecord shows that the reporter has everything
// that its partner and the excluded voter did together before the exclusion. They have done nothing together since,
// unless the store has a tombstone of the partner's ID. So each of the two may omit the other.
//
// The evidence concerns the earlier boots of a replica, so it stays valid after the exclusion has ended.
type Evidence[N Number] struct {
	// voter and reporter are replica IDs.
	voter, reporter N
	exclusionID     N
	isConfirmed     bool
}

// AddReport takes the record in a report to the replica ownReplicaID that Exclusion.AcceptsReport has accepted. If it
// returns true, the caller first discards the sender's earlier reports, whose logs the record does not vouch for.
func (e *Evidence[N]) AddReport(ownReplicaID, sender N, reported ExclusionRecord[N]) (isNew bool) {
	switch {
	case reported.ID == 0 || reported.PartnerID == e.exclusionID:
		return false
	case reported.Partner == ownReplicaID:
		*e = Evidence[N]{voter: reported.Excluded, reporter: sender, exclusionID: reported.PartnerID}
	case reported.Excluded == ownReplicaID:
		*e = Evidence[N]{voter: reported.Partner, reporter: sender, exclusionID: reported.PartnerID}
	default:
		return false
	}
	return true
}

// GetUnconfirmedID returns the exclusion ID whose tombstone the caller must look for, or 0.
func (e *Evidence[N]) GetUnconfirmedID() N {
	if e.isConfirmed {
		return 0
	}
	return e.exclusionID
}

// Confirm records that a read of the store in this boot has found no tombstone of exclusionID.
func (e *Evidence[N]) Confirm(exclusionID N) {
	e.isConfirmed = e.isConfirmed || exclusionID != 0 && exclusionID == e.exclusionID
}

// Covers returns the value of Voter.IsCovered for voter, in a group whose only other voters are reporter and this
// replica. In any other membership that value is false.
func (e *Evidence[N]) Covers(voter, reporter N) bool {
	return e.isConfirmed && e.voter == voter && e.reporter == reporter
}
