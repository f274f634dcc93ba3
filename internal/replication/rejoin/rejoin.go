// Package rejoin holds the check that protects a Raft group from a replica whose disk was rolled
// back. A disk cannot reveal its own rollback, so after every start:
//
//  1. The replica steps no Raft message until every other voter has reported, or until the rest are
//     silent and a majority have found their position records in the bucket in agreement with their disks.
//     A learner needs no record of its own, and a new one no such majority.
//  2. It adopts the highest reported term and does not vote in it.
//  3. It votes only for logs as new as every reported one, until its own log is. The log of a voter
//     that falls silent stops counting under the bucket condition of rule 1. That of a pending voter, which
//     may be unable to campaign, never counts: the old voters have had a quorum for each committed entry.
//  4. Rules 1 and 3 omit a silent voter only if the Evidence of an Exclusion covers it, that voter is lost, or
//     this replica is new. Otherwise it may hold the only copy of an entry that the two have acknowledged.
//     A learner may follow a leader without that voter, but not vote.
//  5. A voter's first report, or one of a shorter log, outdates the others. Until then that
//     voter may have committed an entry with the lost acknowledgment and a later one, and then lost its own copy.
//
// The package has no I/O and no clock, and does not allocate. Package replication runs it, and package
// rejoinmodel searches its states.
package rejoin

// Number is a term or a log index. The model uses uint8, to keep its states small.
type Number interface{ uint8 | uint64 }

// LogEnd identifies the last entry of a log.
type LogEnd[N Number] struct{ Term, Index N }

// IsOlderThan orders logs as Raft's vote rule does.
func (e LogEnd[N]) IsOlderThan(other LogEnd[N]) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// Report is the state of one replica.
type Report[N Number] struct {
	Term N
	// LogEnd includes the entries that are not synced yet.
	LogEnd LogEnd[N]
	// HasCheckedBucket is true once the node, in this boot, has found its position record in agreement with its disk.
	HasCheckedBucket bool
}

// Voter is what a replica has received from another voter since its check started. The zero value is nothing.
type Voter[N Number] struct {
	Report[N]
	HasReported bool
	// IsSilent is set by the caller if the last report, or else the start of the check, is older than its timeout.
	IsSilent bool
	// IsLost is set by the caller if the voter's log is permanently unavailable.
	IsLost bool
	// IsCovered is set by the caller as Evidence.Covers requires.
	IsCovered bool
	// IsOutdated is set by the caller as AddReport requires.
	IsOutdated bool
	// IsPending is set by the caller for a learner whose promotion no report shows to be committed, and whose log
	// has no later membership.
	IsPending bool
}

// AddReport records report. It keeps the older log end: entries that were appended since the first
// report do not depend on what this disk lost, and a shorter log means that the voter's tail is gone.
//
// If it returns true and the replica is not new, the caller sets IsOutdated for the other voters, and
// ignores the answers to its earlier queries.
func (v *Voter[N]) AddReport(report Report[N]) (outdatesOthers bool) {
	outdatesOthers = !v.HasReported || report.LogEnd.IsOlderThan(v.LogEnd)
	if v.HasReported && !v.IsOutdated && v.LogEnd.IsOlderThan(report.LogEnd) {
		report.LogEnd = v.LogEnd
	}
	*v = Voter[N]{Report: report, HasReported: true}
	return outdatesOthers
}

// View is the input of a decision, for the newest committed membership that the replica knows.
type View[N Number] struct {
	Own       Report[N]
	IsLearner bool
	// IsNewReplica is true if no earlier boot can have had the replica, so that it has lost nothing.
	IsNewReplica bool
	// OtherVoters has every voter except the replica itself.
	OtherVoters []Voter[N]
}

// hasVerifiedMajority reports whether this node and a majority of the voters, all in contact, have
// found their disks in agreement with the bucket. A learner does not need that for its own.
func (v View[N]) hasVerifiedMajority() bool {
	voterCount, verifiedCount := 1, 1
	if v.IsLearner {
		voterCount, verifiedCount = 0, 0
	}
	for _, voter := range v.OtherVoters {
		voterCount++
		if voter.HasCheckedBucket && !voter.IsSilent {
			verifiedCount++
		}
	}
	return (v.Own.HasCheckedBucket || v.IsLearner) && verifiedCount > voterCount/2
}

// MayNeedLog reports whether rule 4 forbids omitting voter.
func (v View[N]) MayNeedLog(voter Voter[N]) bool {
	return !v.IsNewReplica && !v.IsLearner && !voter.IsLost && !voter.IsCovered
}

// lacksCurrentReport applies rule 5.
func (v View[N]) lacksCurrentReport() bool {
	for _, voter := range v.OtherVoters {
		if v.MayNeedLog(voter) && (!voter.HasReported || voter.IsOutdated) {
			return true
		}
	}
	return false
}

func (v View[N]) isLogUpToDate(candidate LogEnd[N], mayOmitSilentVoters bool) bool {
	for _, voter := range v.OtherVoters {
		isOmitted := mayOmitSilentVoters && voter.IsSilent && !v.MayNeedLog(voter)
		if !isOmitted && !voter.IsPending && candidate.IsOlderThan(voter.LogEnd) {
			return false
		}
	}
	return true
}

// Check is the progress of one replica's check. The zero value is that of a new group, and permits everything.
type Check[N Number] struct {
	isPending bool
	// restrictsVotes is true while rule 3 applies.
	restrictsVotes bool
	adoptedTerm    N
	// highestIndex is the highest last index among the reported logs and the replica's own.
	highestIndex N
}

// Start begins the check. The caller discards all earlier reports.
func (c *Check[N]) Start() { *c = Check[N]{isPending: true, restrictsVotes: true} }

// IsPending reports whether the replica must drop all Raft messages.
func (c *Check[N]) IsPending() bool { return c.isPending }

// NeedsReports reports whether the replica must keep the reports and repeat its queries.
func (c *Check[N]) NeedsReports() bool { return c.restrictsVotes }

// AdoptedTerm returns the term that the replica must enter when TryPass returns true.
func (c *Check[N]) AdoptedTerm() N { return c.adoptedTerm }

// TryPass applies rule 1, and reports whether the check has passed in this call.
func (c *Check[N]) TryPass(view View[N]) bool {
	if !c.isPending {
		return false
	}
	mayOmitSilentVoters := view.hasVerifiedMajority() || view.IsLearner && view.IsNewReplica
	term, highestIndex := view.Own.Term, view.Own.LogEnd.Index
	for _, voter := range view.OtherVoters {
		isOmitted := mayOmitSilentVoters && voter.IsSilent && !view.MayNeedLog(voter)
		if !isOmitted && !voter.HasReported {
			return false
		}
		term = max(term, voter.Term)
		highestIndex = max(highestIndex, voter.LogEnd.Index)
	}
	c.isPending, c.adoptedTerm, c.highestIndex = false, term, highestIndex
	return true
}

// TryEndVoteRestriction ends rule 3 if the replica's own log has reached every reported one. Raft's vote
// rule then implies it. It reports whether this call ended the rule.
func (c *Check[N]) TryEndVoteRestriction(view View[N]) bool {
	view.IsLearner = false // A demoted voter still votes for replicas that have not applied its demotion.
	if c.isPending || !c.restrictsVotes || view.lacksCurrentReport() || !view.isLogUpToDate(view.Own.LogEnd, false) {
		return false
	}
	// This log now has every entry that was committed before the boot.
	c.restrictsVotes, c.highestIndex = false, min(c.highestIndex, view.Own.LogEnd.Index)
	return true
}

// MayVote reports whether the replica may vote in term for a candidate, which can be itself.
func (c *Check[N]) MayVote(view View[N], term N, candidate LogEnd[N]) bool {
	view.IsLearner = false // A learner that is asked for its vote may have been promoted.
	if c.restrictsVotes && view.lacksCurrentReport() {
		return false
	}
	return !c.isPending && term > c.adoptedTerm && view.isLogUpToDate(candidate, view.hasVerifiedMajority())
}

// MayPredateBoot reports whether an earlier boot may have applied the entry at index. A group that
// such an entry creates may have existed on the lost part of the disk, so it needs the check too.
func (c *Check[N]) MayPredateBoot(index N) bool { return c.isPending || index <= c.highestIndex }
