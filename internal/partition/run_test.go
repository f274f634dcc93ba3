package partition

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestFlushSortsSessionsByID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.SliceOfDistinct(rapid.StringMatching(`u(ser/)?(12345678)?[\x00ab]{0,3}`), rapid.ID).Draw(t, "ids")
		source := runSource{table: session.NewMemtable(0, nil), hashRange: keyspace.AllHashes, scratch: &flushScratch{}}
		for _, id := range ids {
			addTestRecord(source.table, id, format.Head{Version: 1})
		}
		var actual []string
		for _, session := range source.sortSessions() {
			actual = append(actual, source.table.GetSessionID(session.index))
		}
		slices.Sort(ids)
		if !slices.Equal(actual, ids) {
			t.Fatalf("the order is %q, expected %q", actual, ids)
		}
	})
}

func addTestRecord(table *session.Memtable, sessionID string, head format.Head) {
	r := &session.Record{SessionID: []byte(sessionID)}
	r.Head = session.Head{Version: head.Version, UpdateTime: head.UpdateTime, IsDeleted: head.IsDeleted}
	table.AddRecord(head.Version, r, session.NewKey(sessionID))
}
