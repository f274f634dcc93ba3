package replica

import (
	"fmt"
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
		source := NewSource(session.NewMemtable(0, nil), keyspace.AllHashes, nil)
		defer source.Close()
		for _, id := range ids {
			addTestRecord(source.Table, id, format.Head{Version: 1})
		}
		var actual []string
		for _, session := range source.SortSessions() {
			actual = append(actual, source.Table.GetSessionID(session.Index))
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

func TestDominantSessionCountsCommitsAndBytes(t *testing.T) {
	for _, test := range []struct {
		commitCount, payloadSize int
		expected                 bool
	}{{9, 0, false}, {11, 0, true}, {1, 1 << 20, true}} {
		table := session.NewMemtable(0, nil)
		addCommit := func(sessionID string, payloadSize int) {
			r := session.Record{SessionID: []byte(sessionID), Payload: make([]byte, payloadSize)}
			r.Head.Version = table.LastVersion + 1
			table.Size += table.AddRecord(1, &r, session.NewKey(sessionID))
		}
		for index := range 10 {
			addCommit(fmt.Sprint("cold-", index), 0)
		}
		for range test.commitCount {
			addCommit("hot", test.payloadSize)
		}
		if actual := HasDominantSession(table, nil); actual != test.expected {
			t.Errorf("%+v: HasDominantSession = %v", test, actual)
		}
	}
}
