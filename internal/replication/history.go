package replication

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// A history is a period in which Raft orders the log of a group. A recovery starts a new one from the survivor's log,
// so it reuses the indexes of the entries that only other nodes hold. The high bits of each term identify the history:
// they are the generation of its recovery, or 0. See journal/last-copies.md.
const historyShift = 32

// extensionTermGap is the number of terms that GroupSet.ExtendLog skips. Such a recovery changes no membership, so it
// keeps the history's ID, and the replicas recognize it by this gap.
const extensionTermGap = 10 * TermGap

// GetHistoryID returns the history that term belongs to. That of a later recovery is higher.
func GetHistoryID(term uint64) uint64 { return term >> historyShift }

// CompareMemberships orders two memberships of one group, either of which may be nil, by history and then by index.
// The history of a membership without a term or an index is unknown.
func CompareMemberships(first, second *rpb.Membership) int {
	indexOrder := cmp.Compare(first.GetIndex(), second.GetIndex())
	if min(first.GetTerm(), first.GetIndex(), second.GetTerm(), second.GetIndex()) == 0 {
		return indexOrder
	}
	return cmp.Or(cmp.Compare(GetHistoryID(first.Term), GetHistoryID(second.Term)), indexOrder)
}

// ContinuesLog reports whether the log with the committed membership has all committed entries of log, which is an
// intact one of the same group. Otherwise log may be their last copy, and must stay unless they are flushed.
func ContinuesLog(membership *rpb.Membership, log *logstore.Group) bool {
	return ContinuesHistory(membership, log) &&
		(membership.GetTerm() == 0 || !contradictsCommittedEntries(log, membership.Term, membership.Index))
}

// ContinuesHistory is the part of ContinuesLog that concerns recoveries. It also takes the log of an ancestor, and one
// with lost records, whose terms are unreliable before its end.
func ContinuesHistory(membership *rpb.Membership, log *logstore.Group) bool {
	lastIndex, _ := log.LastIndex()    // It returns no error.
	lastTerm, _ := log.Term(lastIndex) // The log has that index.
	if lastIndex == 0 || membership.GetTerm() == 0 {
		return true
	}
	end := logEnd{lastTerm, lastIndex}.toRejoinLogEnd()
	isContinued := GetHistoryID(lastTerm) == GetHistoryID(membership.Term)
	for _, survivor := range membership.RecoveredLogEnds {
		switch {
		case GetHistoryID(survivor.Term) != GetHistoryID(lastTerm):
		case !logEnd{survivor.Term, survivor.Index}.toRejoinLogEnd().IsOlderThan(end):
			isContinued = true
		case lastTerm < survivor.Term+extensionTermGap:
			return false // The log precedes that recovery, and is newer than its survivor's.
		}
	}
	return isContinued
}

// recordExtension adds the end of the survivor's log to the membership if entry, which is the next to apply, is the
// first of GroupSet.ExtendLog. The later memberships inherit it.
func (g *Group) recordExtension(entry *raftpb.Entry) {
	previousTerm := g.unverifiedQuorumStarts.appliedTerm
	if entry.GetTerm() < previousTerm+extensionTermGap || GetHistoryID(entry.GetTerm()) != GetHistoryID(previousTerm) {
		return
	}
	end := &rpb.EntryPosition{Term: previousTerm, Index: entry.GetIndex() - 1}
	isRecorded := func(other *rpb.EntryPosition) bool { return other.Term == end.Term && other.Index == end.Index }
	if !slices.ContainsFunc(g.membership.RecoveredLogEnds, isRecorded) { // A replay repeats the entry.
		membership := g.membership.CloneVT()
		membership.RecoveredLogEnds = append(membership.RecoveredLogEnds, end)
		g.setMembership(membership)
	}
}

// contradictsCommittedEntries reports whether the committed entry with term and index cannot be in one log with those
// of log. Within one history, only a quorum of old disks commits such an entry.
func contradictsCommittedEntries(log *logstore.Group, term, index uint64) bool {
	commitTerm, commitIndex := log.GetLastCommitted()
	if index == 0 || index > commitIndex {
		return index != 0 && term < commitTerm
	}
	storedTerm, err := log.Term(index)
	return term > commitTerm || err == nil && storedTerm != term
}

// HasOverwrittenLog reports whether a recent term of this replica has replaced a committed entry of log, which is the
// intact one of another replica of the group.
func (g *Group) HasOverwrittenLog(log *logstore.Group) bool {
	starts := slices.Concat(g.unverifiedQuorumStarts.firstEntries, g.unverifiedQuorumStarts.termStarts)
	return slices.ContainsFunc(starts, func(start *rpb.EntryPosition) bool {
		return contradictsCommittedEntries(log, start.Term, start.Index)
	})
}

// inheritRecoveries copies what the earlier recoveries have recorded from previous to next. A replay can split after
// a recovery has forced the parent, and that recovery says nothing about the child's log.
func inheritRecoveries(next, previous *rpb.Membership) *rpb.Membership {
	next.LostNodeIds = previous.LostNodeIds
	next.RecoveredLogEnds = slices.DeleteFunc(slices.Clone(previous.RecoveredLogEnds),
		func(end *rpb.EntryPosition) bool { return end.Index >= next.Index })
	return next
}
