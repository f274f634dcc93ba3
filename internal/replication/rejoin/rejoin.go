// Package rejoin holds the check that protects a Raft group from a replica whose disk was rolled
// back. A disk cannot reveal its own rollback, so after every start:
//
//  1. The replica steps no Raft message until every other voter has reported, or until the rest are
//     silent and a majority have found their witness records in the bucket in agreement with their disks.
//  2. It adopts the highest reported term and does not vote in it.
//  3. It votes only for logs as new as every reported one, until its own log is. The log of a voter
//     that falls silent stops counting under the bucket condition of rule 1.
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
	// HasCheckedBucket is true once the node, in this boot, has found its witness record in agreement with its disk.
	HasCheckedBucket bool
}

// Voter is what a replica has heard from another voter since its gate closed. The zero value is nothing.
type Voter[N Number] struct {
	Report[N]
	HasReported bool
	// IsSilent is set by the caller if the last report, or else the closing of the gate, is older than its timeout.
	IsSilent bool
}

// AddReport records report. It keeps the older log end: entries that were appended since the first
// report do not depend on what this disk lost, and a shorter log means that the voter's tail is gone.
func (v *Voter[N]) AddReport(report Report[N]) {
	if v.HasReported && v.LogEnd.IsOlderThan(report.LogEnd) {
		report.LogEnd = v.LogEnd
	}
	*v = Voter[N]{Report: report, HasReported: true}
}

// View is the input of a decision, for the newest committed membership that the replica knows.
type View[N Number] struct {
	Own       Report[N]
	IsLearner bool
	// OtherVoters has every voter except the replica itself.
	OtherVoters []Voter[N]
}

// hasVerifiedMajority reports whether this node and a majority of the voters, all in contact, have
// found their disks in agreement with the bucket.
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
	return v.Own.HasCheckedBucket && verifiedCount > voterCount/2
}

func (v View[N]) meetsFloor(candidate LogEnd[N], mayOmitSilentVoters bool) bool {
	for _, voter := range v.OtherVoters {
		isOmitted := mayOmitSilentVoters && voter.IsSilent
		if !isOmitted && candidate.IsOlderThan(voter.LogEnd) {
			return false
		}
	}
	return true
}

// Gate is the progress of one replica's check. The zero value is that of a new group, and permits everything.
type Gate[N Number] struct {
	isClosed bool
	// hasFloor is true while rule 3 applies.
	hasFloor    bool
	adoptedTerm N
	// highestIndex is the highest last index among the reported logs and the replica's own.
	highestIndex N
}

// Close starts the check. The caller discards all earlier reports.
func (g *Gate[N]) Close() { *g = Gate[N]{isClosed: true, hasFloor: true} }

// IsClosed reports whether the replica must drop all Raft messages.
func (g *Gate[N]) IsClosed() bool { return g.isClosed }

// NeedsReports reports whether the replica must keep the reports and repeat its queries.
func (g *Gate[N]) NeedsReports() bool { return g.hasFloor }

// AdoptedTerm returns the term that the replica must enter when TryOpen returns true.
func (g *Gate[N]) AdoptedTerm() N { return g.adoptedTerm }

// TryOpen applies rule 1, and reports whether this call opened the gate.
func (g *Gate[N]) TryOpen(view View[N]) bool {
	if !g.isClosed {
		return false
	}
	mayOmitSilentVoters := view.hasVerifiedMajority()
	term, highestIndex := view.Own.Term, view.Own.LogEnd.Index
	for _, voter := range view.OtherVoters {
		isOmitted := mayOmitSilentVoters && voter.IsSilent
		if !isOmitted && !voter.HasReported {
			return false
		}
		term = max(term, voter.Term)
		highestIndex = max(highestIndex, voter.LogEnd.Index)
	}
	g.isClosed, g.adoptedTerm, g.highestIndex = false, term, highestIndex
	return true
}

// TryReleaseFloor ends rule 3 if the replica's own log has reached every reported one. Raft's vote
// rule then implies it. It reports whether this call ended the rule.
func (g *Gate[N]) TryReleaseFloor(view View[N]) bool {
	if g.isClosed || !g.hasFloor || !view.meetsFloor(view.Own.LogEnd, false) {
		return false
	}
	g.hasFloor = false
	return true
}

// MayVote reports whether the replica may vote in term for a candidate, which can be itself.
func (g *Gate[N]) MayVote(view View[N], term N, candidate LogEnd[N]) bool {
	return !g.isClosed && term > g.adoptedTerm && view.meetsFloor(candidate, view.hasVerifiedMajority())
}

// MayPredateBoot reports whether an earlier boot may have applied the entry at index. A group that
// such an entry creates may have existed on the lost part of the disk, so its gate must start closed.
func (g *Gate[N]) MayPredateBoot(index N) bool { return g.isClosed || index <= g.highestIndex }
