package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// paddingBatchLength bounds the empty entries in one mutation of the log.
const paddingBatchLength = 4096

// ForcedLog describes how a recovery extends the log of a group's survivor.
type ForcedLog struct {
	// HighestTerm and HighestIndex cover the logs and the memberships of all surviving replicas.
	HighestTerm, HighestIndex uint64
	// Generation identifies the new history. It exceeds that of every earlier recovery.
	Generation uint64
	// StateIndex is the highest log index in the state machine. A snapshot's state can be newer than the log.
	StateIndex uint64
	// Entries follow the whole log. The first has the index of the forced membership.
	Entries [][]byte
	// LostNodeIDs are the nodes whose logs the recovery could not compare with the survivor's.
	LostNodeIDs []uint64
}

// ForceMembership makes the local replica, which may be a learner, the only member of its group. That commits its
// whole log. The new entries are above all indexes in forced, so that no index has two meanings. It does nothing
// if the replica knows a membership after forced.HighestIndex, such as that of an earlier call.
func (s *GroupSet) ForceMembership(groupID uint64, forced ForcedLog) {
	if g := s.groups[groupID]; g != nil {
		g.process()
	}
	g := s.groups[groupID]
	if g == nil || s.host.Err() != nil || len(g.membership.Members) == 0 ||
		g.knownMembership.Index > forced.HighestIndex {
		return
	}
	lastTerm, lastIndex := g.getLogEnd().term, g.getLogEnd().index
	index := max(lastIndex, forced.HighestIndex, forced.StateIndex) + 1
	term := max(g.term+1, forced.HighestTerm+1, forced.Generation<<historyShift)
	g.appendRecoveryEntries(term, index, forced.Entries)
	// The checkpoint is the last record, so after a crash the forced membership implies the forced entries.
	self := &rpb.Member{ReplicaId: g.replicaID, NodeId: s.host.NodeID(), Address: s.options.Address}
	logEnds := append(slices.Clone(g.membership.RecoveredLogEnds), &rpb.EntryPosition{Term: lastTerm, Index: lastIndex})
	g.setMembership(&rpb.Membership{
		Index: index, Term: term, Members: []*rpb.Member{self}, RecoveredLogEnds: logEnds,
		LostNodeIds: slices.Concat(g.knownMembership.LostNodeIds, forced.LostNodeIDs),
	})
	g.Checkpoint(g.checkpointIndex, g.checkpointState)
	g.close()
	s.loadGroup(g.log)
	g.logger.Warn("forced a membership with one voter", "last_index", lastIndex)
}

// ExtendLog appends forced.Entries, uncommitted, to the log of a voter that every remaining quorum includes. Their term
// makes that log the only one that can be elected, so they precede all later commits. The term gap separates them from
// the entries of the lost voters. It does nothing if the log has a term after forced.HighestTerm, as it has after an
// earlier call.
func (s *GroupSet) ExtendLog(groupID uint64, forced ForcedLog) {
	if g := s.groups[groupID]; g != nil {
		g.process()
	}
	g := s.groups[groupID]
	if g == nil || s.host.Err() != nil || len(g.membership.Members) == 0 || g.getLogEnd().term > forced.HighestTerm {
		return
	}
	term, lastIndex := max(g.term, forced.HighestTerm)+extensionTermGap, g.getLogEnd().index
	g.appendRecoveryEntries(term, max(lastIndex, forced.StateIndex)+1, forced.Entries)
	g.close()
	s.loadGroup(g.log).rejoinCheck.start(false)
	g.logger.Warn("extended the log for a recovery", "last_index", lastIndex)
}

// appendRecoveryEntries fills the log with empty entries before index, and then appends payloads, or one empty entry.
func (g *Group) appendRecoveryEntries(term, index uint64, payloads [][]byte) {
	_, commitIndex := g.log.GetLastCommitted()
	hardState := &raftpb.HardState{Term: &term, Vote: new(raft.None), Commit: &commitIndex}
	var entries []*raftpb.Entry
	for next := g.getLogEnd().index + 1; next < index+uint64(max(1, len(payloads))); next++ {
		entry := &raftpb.Entry{Index: new(next), Term: &term}
		entries = append(entries, entry)
		if next >= index && len(payloads) > 0 {
			entry.Data = payloads[next-index]
		} else if len(entries) == paddingBatchLength {
			g.log.Append(hardState, entries)
			entries = nil
		}
	}
	g.log.Append(hardState, entries)
}
