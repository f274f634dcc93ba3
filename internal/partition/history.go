package partition

import (
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ForcePartition makes the local replica the only member of its partition, which continues in forced.Generation.
func (s *Shard) ForcePartition(firstHash uint64, forced replication.ForcedLog) {
	if s.addRecoveryEntries(firstHash, &forced) {
		s.host.GroupSet().ForceMembership(firstHash, forced)
	}
}

// ExtendPartition makes a partition that keeps its members continue from the local log, in forced.Generation.
func (s *Shard) ExtendPartition(firstHash uint64, forced replication.ForcedLog) {
	if s.addRecoveryEntries(firstHash, &forced) {
		s.host.GroupSet().ExtendLog(firstHash, forced)
	}
}

// addRecoveryEntries completes forced. It returns false if the node has no state of the partition.
func (s *Shard) addRecoveryEntries(firstHash uint64, forced *replication.ForcedLog) bool {
	p := s.findPartition(firstHash)
	if p == nil || p.state.Group.ID() != firstHash {
		return false
	}
	// The seal flushes the commits that have lost a copy.
	forced.Entries = [][]byte{
		logentry.EncodeRecovery(forced.Generation, s.node.Runtime.Uint64()), logentry.AppendHeader(nil, logentry.Seal),
	}
	forced.StateIndex = p.state.Manifest.LogIndex
	return true
}

// hasUnpublishedGeneration is true while a late manifest of the lost replicas could still stop the partition.
func (p *partition) hasUnpublishedGeneration() bool {
	return p.state.Manifest.Generation != p.state.Published.Generation
}

// startHistoryAfterRecovery makes a new history version the first proposal of a survivor that release 0.3 has forced,
// whose log has no Recovery entry.
//
// Only a recovery leaves a group with one member. The need is derived from that membership, so that no
// crash can separate the two. Every later manifest and member follows this edit in the log, and the
// barrier of a read waits for the proposals of SetLeading.
func (p *partition) startHistoryAfterRecovery() {
	membership := p.state.Group.Membership()
	if len(membership.Members) > 1 || p.state.Manifest.LogIndex >= membership.Index {
		return
	}
	edit, lastVersion := format.NewEdit(p.state.Manifest), max(p.state.LastVersion, p.state.Manifest.HistoryVersion)
	edit.HistoryVersion = format.DrawHistoryVersion(lastVersion, p.shard.node.Runtime.Uint64())
	p.flushes.ProposeEdit(edit)
	p.writer.evaluator = session.NewEvaluator(&p.writer.committed, edit.HistoryVersion)
}
