package tree

import (
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ScanIdleSessions visits sessions after afterID, in order, until visit returns false. They include every
// live session that was last updated before cutoff. It skips the runs without such an entry, and so is
// cheap once those sessions are erased. head is valid only if isIdle.
func (t *Tree) ScanIdleSessions(
	cutoff int64, afterID string, visit func(sessionID string, head format.Head, isIdle bool) bool,
) error {
	runs := slices.DeleteFunc(t.GetRuns(), func(reader RunReader) bool { return reader.Run.OldestUpdateTime >= cutoff })
	sessions := NewSessionIterator(runs, keyspace.GetRange(t.manifest), afterID+"\x00")
	sessions.skipsExtents = true
	isIdle := func(head format.Head) bool { return !head.IsDeleted && head.UpdateTime < cutoff }
	for sessions.Next() {
		head := sessions.Head
		if isIdle(head) {
			// A skipped run can have a newer head.
			head, _, sessions.Err = t.GetHead(sessions.ID)
		}
		if sessions.Err != nil || !visit(sessions.ID, head, isIdle(head)) {
			break
		}
	}
	return sessions.Err
}

// ScanRunHeads visits the heads that one run has in the tree's range. Newer runs may have replaced them.
func (t *Tree) ScanRunHeads(runIndex int, visit func(sessionID string, head format.Head)) error {
	sessions := NewSessionIterator([]RunReader{t.OpenRun(runIndex)}, keyspace.GetRange(t.manifest), "")
	sessions.skipsExtents = true
	for sessions.Next() {
		visit(sessions.ID, sessions.Head)
	}
	return sessions.Err
}
