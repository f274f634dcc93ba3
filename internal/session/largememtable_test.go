package session

import (
	"fmt"
	runtimemetrics "runtime/metrics"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func addTestRecord(table *Memtable, sessionID string, head format.Head) {
	r := &Record{SessionID: []byte(sessionID)}
	r.Head = Head{Version: head.Version, UpdateTime: head.UpdateTime, IsDeleted: head.IsDeleted}
	table.AddRecord(head.Version, r, NewKey(sessionID))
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
	fillTable := func(table *Memtable) *Memtable {
		for version := uint64(1); version <= 2*sessionCount; version++ {
			addTestRecord(table, fmt.Sprint("session-", version%sessionCount), format.Head{Version: version})
		}
		return table
	}
	table := NewMemtable(0, fillTable(NewMemtable(0, nil)))
	initialCount := countLargeAllocations()
	fillTable(table)
	if count := countLargeAllocations() - initialCount; count > 0 {
		t.Errorf("%d records made %d large allocations, expected 0", 2*sessionCount, count)
	}
	for version := uint64(sessionCount + 1); version <= 2*sessionCount; version++ {
		records, isFound := table.FindChain(NewKey(fmt.Sprint("session-", version%sessionCount)))
		if !isFound || records.GetLast().Head.Version != version {
			t.Fatalf("version %d is not the head of its session", version)
		}
	}
}
