package partition

import (
	"fmt"
	runtimemetrics "runtime/metrics"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func addTestRecord(table *memtable, sessionID string, head format.Head) {
	r := &logentry.Record{SessionID: []byte(sessionID)}
	r.Head = logentry.Head{Version: head.Version, UpdateTime: head.UpdateTime, IsDeleted: head.IsDeleted}
	table.addRecord(head.Version, r, getSessionKey(sessionID))
}

// countLargeAllocations returns the number of allocations above the allocator's size classes.
func countLargeAllocations() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs-by-size:bytes"}}
	runtimemetrics.Read(samples)
	counts := samples[0].Value.Float64Histogram().Counts
	return counts[len(counts)-1]
}

func TestMemtableGrowsWithoutLargeAllocations(t *testing.T) {
	const sessionCount = 20_000
	fillTable := func(table *memtable) *memtable {
		for version := uint64(1); version <= 2*sessionCount; version++ {
			addTestRecord(table, fmt.Sprint("session-", version%sessionCount), format.Head{Version: version})
		}
		return table
	}
	table := newMemtable(0, fillTable(newMemtable(0, nil)))
	initialCount := countLargeAllocations()
	fillTable(table)
	if count := countLargeAllocations() - initialCount; count > 0 {
		t.Errorf("%d records made %d large allocations, expected 0", 2*sessionCount, count)
	}
	for version := uint64(sessionCount + 1); version <= 2*sessionCount; version++ {
		records, isFound := table.findChain(getSessionKey(fmt.Sprint("session-", version%sessionCount)))
		if !isFound || records.getLast().Head.Version != version {
			t.Fatalf("version %d is not the head of its session", version)
		}
	}
}

func TestFlushSortsSessionsByID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.SliceOfDistinct(rapid.StringMatching(`u(ser/)?(12345678)?[\x00ab]{0,3}`), rapid.ID).Draw(t, "ids")
		source := runSource{table: newMemtable(0, nil), hashRange: keyspace.AllHashes, scratch: &flushScratch{}}
		for _, id := range ids {
			addTestRecord(source.table, id, format.Head{Version: 1})
		}
		var actual []string
		for _, session := range source.sortSessions() {
			actual = append(actual, source.table.sessionIDs.getString(session.index))
		}
		slices.Sort(ids)
		if !slices.Equal(actual, ids) {
			t.Fatalf("the order is %q, expected %q", actual, ids)
		}
	})
}
