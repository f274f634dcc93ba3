package tree

import (
	"strings"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ScanChangedHeads visits at least those sessions and tombstones with prefix whose version is at least minVersion. It
// reads no run that is known to be older.
func (t *Tree) ScanChangedHeads(prefix string, minVersion uint64, visit func(string, format.Head)) error {
	runs := t.GetRuns()
	if minVersion > 0 {
		runs = runs[format.CountRunsUpTo(t.manifest.Runs, minVersion-1):]
	}
	sessions := NewSessionIterator(runs, keyspace.GetRange(t.manifest), prefix)
	sessions.skipsExtents = true
	for sessions.Next() && strings.HasPrefix(sessions.ID, prefix) {
		visit(sessions.ID, sessions.Head)
	}
	return sessions.Err
}
