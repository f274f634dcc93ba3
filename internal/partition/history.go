package partition

import "github.com/qcommit/qcommit/internal/storage/format"

// startHistoryAfterRecovery makes a new history version the first proposal of a recovery's survivor.
//
// Only a recovery leaves a group with one member. The need is derived from that membership, so that no
// crash can separate the two. Every later manifest and member follows this edit in the log, and the
// barrier of a read waits for it.
func (p *partition) startHistoryAfterRecovery() {
	membership := p.group.Membership()
	if len(membership.Members) > 1 || p.manifest.LogIndex >= membership.Index {
		return
	}
	edit, proposed := format.NewEdit(p.manifest), &p.writer.evaluator.overlay
	edit.HistoryVersion = format.DrawHistoryVersion(proposed.lastVersion, p.manager.options.Runtime.Uint64())
	p.flusher.proposeEdit(edit)
	proposed.lastVersion = edit.HistoryVersion
}
