package rejoin

// Offer is what a replica sends to its partner repeatedly, until its exclusion ends.
type Offer[N Number] struct {
	// ID is the sender's exclusion ID. PartnerID is the one in the last offer that it has received, or 0.
	ID, PartnerID N
	Excluded      N
	// Term and LogEnd are the sender's at the start of its exclusion. LogEnd includes unsynced entries.
	Term   N
	LogEnd LogEnd[N]
}

// ExclusionRecord is the durable state of an Exclusion. The zero value is no record.
type ExclusionRecord[N Number] struct {
	// Excluded and Partner are replica IDs.
	Excluded, Partner N
	// ID and PartnerID are the exclusion IDs of this replica and of Partner.
	ID, PartnerID N
}

type exclusionPhase uint8

const (
	exclusionInactive exclusionPhase = iota
	exclusionOffered
	exclusionStored
	exclusionEnding
)

// Exclusion creates the evidence that lets a replica restart, even from an old disk, and pass its Check without the
// report of one voter. Two voters, the partners, each exclude the third while it is silent:
//
//  1. A replica starts an exclusion only if its Check needs no reports, and the group has exactly three voters. It
//     takes a unique ID, and from then on drops every Raft message from and to the excluded voter.
//  2. It stores a record with both IDs once its partner has offered to exclude the same voter, and its own term and log
//     have reached the offered ones. So the disk with the record has all that the partner did with the excluded voter.
//     The offer must name this replica's ID, or else it could be a late one of an exclusion that has ended.
//  3. A replica that starts with a record resumes the exclusion. Its reports contain the record; see Evidence.
//  4. To end an exclusion, a replica deletes its record. It readmits the voter once the partner has ended its
//     exclusion too, or once the store has a tombstone of its ID. It may end at any time.
//  5. A report whose record names this replica as the partner counts only if this replica has the same record.
//     Otherwise the reporter must end its exclusion first, or this replica writes the tombstone of its own ID in that
//     record, after which the report counts as one without a record.
//
// The caller writes GetRecord to the WAL whenever it changes, behind the term and the entries. Until that write is
// synced, it sends no end request and no confirmation for the group, and writes no tombstone. Its reports have the
// synced record, and the partner gets none while a new record is unsynced. The record survives a snapshot, and the
// child of a split starts without one.
type Exclusion[N Number] struct {
	phase  exclusionPhase
	record ExclusionRecord[N]
	// offer is the zero value in a resumed exclusion, whose disk may have lost what the offer must cover.
	offer Offer[N]
}

// IsActive reports whether the replica drops the messages of a voter.
func (e *Exclusion[N]) IsActive() bool { return e.phase != exclusionInactive }

// IsEnding reports whether the replica waits for the partner's confirmation or for the tombstone.
func (e *Exclusion[N]) IsEnding() bool { return e.phase == exclusionEnding }

// GetID returns the ID of an active exclusion, or 0.
func (e *Exclusion[N]) GetID() N { return e.record.ID }

// GetReplicas returns the replica IDs of an active exclusion.
func (e *Exclusion[N]) GetReplicas() (excluded, partner N) {
	return e.record.Excluded, e.record.Partner
}

// Excludes reports whether the replica must drop the Raft messages from and to replicaID.
func (e *Exclusion[N]) Excludes(replicaID N) bool {
	return e.IsActive() && e.record.Excluded == replicaID
}

// GetRecord returns what the WAL and the replica's reports must hold.
func (e *Exclusion[N]) GetRecord() ExclusionRecord[N] {
	if e.phase != exclusionStored {
		return ExclusionRecord[N]{}
	}
	return e.record
}

// GetOffer returns the offer for the partner, if there is one.
func (e *Exclusion[N]) GetOffer() (offer Offer[N], exists bool) { return e.offer, e.offer.ID != 0 }

// Start applies rule 1 to an inactive exclusion. id must be positive, and unique across rollbacks of the disk.
func (e *Exclusion[N]) Start(id, excluded, partner, term N, logEnd LogEnd[N]) {
	*e = Exclusion[N]{
		phase:  exclusionOffered,
		record: ExclusionRecord[N]{Excluded: excluded, Partner: partner, ID: id},
		offer:  Offer[N]{ID: id, Excluded: excluded, Term: term, LogEnd: logEnd},
	}
}

// Resume continues the exclusion whose record the replica has found at its start, if there is one.
func (e *Exclusion[N]) Resume(record ExclusionRecord[N]) {
	if record.ID != 0 {
		*e = Exclusion[N]{phase: exclusionStored, record: record}
	}
}

// AddOffer applies rule 2. term and logEnd are this replica's.
func (e *Exclusion[N]) AddOffer(sender N, offer Offer[N], term N, logEnd LogEnd[N]) {
	if e.offer.ID == 0 || sender != e.record.Partner || offer.Excluded != e.record.Excluded {
		return
	}
	e.offer.PartnerID = offer.ID
	if offer.PartnerID == e.record.ID && term >= offer.Term && !logEnd.IsOlderThan(offer.LogEnd) {
		e.phase, e.record.PartnerID = exclusionStored, offer.ID
	}
}

// AcceptsReport applies rule 5 to the record in a report to the replica ownReplicaID. If it returns false, the caller
// passes the report neither to the Check nor to the Evidence, and sends an end request to sender.
func (e *Exclusion[N]) AcceptsReport(ownReplicaID, sender N, reported ExclusionRecord[N]) bool {
	return reported.ID == 0 || reported.Partner != ownReplicaID || e.GetRecord() == ExclusionRecord[N]{
		Excluded: reported.Excluded, Partner: sender, ID: reported.PartnerID, PartnerID: reported.ID,
	}
}

// End deletes the record of an active exclusion, which continues until Readmit.
func (e *Exclusion[N]) End() {
	if e.IsActive() {
		e.phase, e.record.PartnerID, e.offer = exclusionEnding, 0, Offer[N]{}
	}
}

// AddEndRequest ends any exclusion with sender, whatever its ID, so that a late offer cannot restore a record. The
// caller then confirms the ID in the request.
func (e *Exclusion[N]) AddEndRequest(sender N) {
	if sender == e.record.Partner {
		e.End()
	}
}

// Readmit completes rule 4, after the partner has confirmed id or the tombstone of id has been written.
func (e *Exclusion[N]) Readmit(id N) {
	if e.IsEnding() && id == e.record.ID {
		*e = Exclusion[N]{}
	}
}
