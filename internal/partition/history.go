package partition

import (
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ForcePartition makes the local replica the only member of its partition, which continues in generation.
func (m *Manager) ForcePartition(firstHash, generation uint64, forced replication.ForcedLog) {
	p := m.findPartition(firstHash)
	if p == nil || p.group.ID() != firstHash {
		return
	}
	// The seal flushes the commits that now have one copy.
	forced.Entries = [][]byte{
		logentry.EncodeRecovery(generation, m.options.Runtime.Uint64()), logentry.AppendHeader(nil, logentry.Seal),
	}
	forced.StateIndex = p.manifest.LogIndex
	m.host.ForceMembership(firstHash, forced)
}

// applyRecovery precedes the leader's first entry, so no writer or flusher has the previous generation.
func (p *partition) applyRecovery(index uint64, body []byte) error {
	generation, random, err := logentry.DecodeRecovery(body)
	if err == nil && index > p.manifest.LogIndex {
		p.setManifest(format.StartGeneration(p.manifest, generation, random, index))
	}
	return err
}

// hasUnpublishedGeneration is true while a late manifest of the lost replicas could still stop the partition.
func (p *partition) hasUnpublishedGeneration() bool {
	return p.manifest.Generation != p.published.Generation
}

// startHistoryAfterRecovery makes a new history version the first proposal of a survivor that release 0.3 has forced,
// whose log has no Recovery entry.
//
// Only a recovery leaves a group with one member. The need is derived from that membership, so that no
// crash can separate the two. Every later manifest and member follows this edit in the log, and the
// barrier of a read waits for it.
func (p *partition) startHistoryAfterRecovery() {
	membership := p.group.Membership()
	if len(membership.Members) > 1 || p.manifest.LogIndex >= membership.Index {
		return
	}
	edit, lastVersion := format.NewEdit(p.manifest), max(p.lastVersion, p.manifest.HistoryVersion)
	edit.HistoryVersion = format.DrawHistoryVersion(lastVersion, p.manager.options.Runtime.Uint64())
	p.flusher.proposeEdit(edit)
	p.writer.evaluator = session.NewEvaluator(&p.writer.committed, edit.HistoryVersion)
}
