package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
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

// BenchmarkChanges copies the commits of a full memtable in the order of a flush.
func BenchmarkChanges(b *testing.B) {
	for _, test := range []struct{ recordCount, sessionCount, payloadSize int }{
		{140_000, 3500, 43}, {40_000, 15_000, 1200},
	} {
		b.Run(fmt.Sprint(test.payloadSize), func(b *testing.B) {
			const recordsPerEntry, sourceCount = 50, 8 // The memtables of a node exceed the processor's cache.
			sources := make([]*Source, sourceCount)
			for sourceIndex := range sources {
				source := NewSource(session.NewMemtable(0, nil), keyspace.AllHashes, nil)
				nextIndexes := make([]uint64, test.sessionCount)
				for index := range test.recordCount {
					if index%recordsPerEntry == 0 {
						entry := bytes.Repeat([]byte{1}, recordsPerEntry*test.payloadSize)
						source.entries = append(source.entries, entry)
					}
					number := rand.IntN(test.sessionCount)
					nextIndexes[number]++
					r := session.Record{SessionID: fmt.Append(nil, "session-", number)}
					r.Head, r.MessageCount = session.Head{Version: uint64(index + 1), NextIndex: nextIndexes[number]}, 1
					r.Payload = source.entries[0][:test.payloadSize]
					r.PayloadOffset = index % recordsPerEntry * test.payloadSize
					source.Table.AddRecord(uint64(len(source.entries)), &r, session.NewKey(string(r.SessionID)))
				}
				sources[sourceIndex] = source
			}
			var extent []byte
			for index := 0; b.Loop(); index++ {
				for change := range sources[index%sourceCount].YieldChanges {
					extent = extent[:0]
					for _, commit := range change.Commits {
						extent = format.AppendCommit(extent, commit)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*test.recordCount), "ns/commit")
		})
	}
}
