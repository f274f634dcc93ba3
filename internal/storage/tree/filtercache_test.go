package tree

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func newDedupKey(number int) (key [16]byte) {
	binary.BigEndian.PutUint64(key[:], rand.NewPCG(uint64(number), 1).Uint64())
	return key
}

// openFlushes returns a tree in which flush N has session N and the commit IDs from N*recordCount on.
func openFlushes(t testing.TB, store *IndexStore, flushCount, recordCount int) *Tree {
	manifest := format.NewManifest(1, 0, keyspace.AllHashes.Last)
	keys := NewKeyAllocator(manifest, 1)
	for flushIndex := range flushCount {
		input := newFlushInput(flushIndex, 1, 1, 1, 16)
		input.HasOpaqueCommitIDs = true
		for index := range recordCount {
			input.Dedup = append(input.Dedup, format.DedupRecord{Key: newDedupKey(flushIndex*recordCount + index)})
		}
		edit, err := store.WriteRun(context.Background(), keys.BeginJob(), input)
		requireNoError(t, err)
		manifest, err = format.ApplyEdit(manifest, edit, manifest.LogIndex+1)
		requireNoError(t, err)
	}
	current, err := store.Open(context.Background(), manifest)
	requireNoError(t, err)
	return current
}

// lookUpNewCommitIDs looks up new commit IDs as an event loop does, and then waits for the loads of filters.
func lookUpNewCommitIDs(t *testing.T, current *Tree, lookupCount int) (missCount int) {
	for index := range lookupCount {
		_, isFound, err := current.GetMemoryView().FindDedup(newDedupKey(-1-index), 0)
		if _, isMiss := errors.AsType[*PageMissError](err); isMiss {
			missCount++
		} else if isFound || err != nil {
			t.Fatalf("the lookup of a new commit ID returned %t and %v", isFound, err)
		}
	}
	requireNoError(t, current.store.repairs.Wait())
	return missCount
}

func TestResidentFiltersNeedNoPageAndHideNoKey(t *testing.T) {
	const flushCount, recordCount, lookupCount = 3, 20_000, 1000
	store := newBenchmarkStore(t)
	current := openFlushes(t, store, flushCount, recordCount)
	for range flushCount { // A lookup ends at its first miss, so each round loads at least one filter.
		lookUpNewCommitIDs(t, current, 10)
	}
	if missCount := lookUpNewCommitIDs(t, current, lookupCount); missCount > 1 {
		t.Fatalf("%d of %d lookups need a page", missCount, lookupCount)
	}
	for number := 0; number < flushCount*recordCount; number += 7 {
		_, hasCommitID, dedupError := current.FindDedup(newDedupKey(number), 0)
		_, hasSession, headError := current.GetHead(formatSessionID(number % flushCount))
		if err := errors.Join(dedupError, headError); !hasCommitID || !hasSession || err != nil {
			t.Fatalf("lookup %d found the commit ID: %t, and the session: %t; error %v",
				number, hasCommitID, hasSession, err)
		}
	}
}

func TestResidentFiltersAreBoundedAndEvicted(t *testing.T) {
	const recordCount, filterSize, residentCount = 2000, 4*2000 + 32, 3
	store := newBenchmarkStore(t)
	store.filters.maxSize = (filterReserveFactor + residentCount - 1) * filterSize
	current := openFlushes(t, store, 2*residentCount, recordCount)
	requireCount := func(stage string, expected int64) {
		t.Helper()
		if size := store.filters.getSize(); size != expected*filterSize {
			t.Fatalf("%s, the filters take %d bytes, expected %d times %d", stage, size, expected, filterSize)
		}
	}
	for range 2 {
		for range 2 * residentCount {
			lookUpNewCommitIDs(t, current, 2)
		}
		requireCount("after lookups", residentCount)
		store.filters.evictFilters(0, 0)
		requireCount("after one scan", residentCount)
		store.filters.evictFilters(0, 0)
		requireCount("after two scans", 0)
	}
	lookUpNewCommitIDs(t, current, 2)
	requireCount("before the release", 1)
	current.Release()
	store.RemoveUnused()
	requireCount("after the release", 0)
}

func TestCombinedFilterReplacesThoseOfItsSectionsAndHidesNoKey(t *testing.T) {
	const flushCount, recordCount = 2*combinedSectionCount + 1, 100
	store := newBenchmarkStore(t)
	first := openFlushes(t, store, flushCount, recordCount)
	for range flushCount {
		lookUpNewCommitIDs(t, first, 1)
	}
	size := store.filters.getSize()
	for _, expectedCount := range []int{combinedSectionCount + 2, 3, 3} {
		current, err := store.Open(context.Background(), first.Manifest())
		requireNoError(t, err)
		lookUpNewCommitIDs(t, current, 1)
		if count := len(store.filters.resident); count != expectedCount || store.filters.getSize() != size {
			t.Fatalf("%d filters take %d bytes, expected %d with %d",
				count, store.filters.getSize(), expectedCount, size)
		}
		for number := range flushCount * recordCount {
			if _, isFound, err := current.FindDedup(newDedupKey(number), 0); !isFound || err != nil {
				t.Fatalf("the lookup of commit ID %d returned %t and %v", number, isFound, err)
			}
		}
	}
}

// BenchmarkNewCommitID looks up a caller's own commit ID in the deduplication window of 50,000 commits/s.
func BenchmarkNewCommitID(b *testing.B) {
	for name, filterCacheSize := range map[string]int64{"pages": 0, "resident": 288 << 20} {
		b.Run(name, func(b *testing.B) {
			store := newBenchmarkStore(b)
			store.filters.maxSize = filterCacheSize
			current := openFlushes(b, store, 110, 138_000)
			for range 12 {
				current, _ = store.Open(context.Background(), current.Manifest())
				for number := range 100 {
					_, _, _ = current.FindDedup(newDedupKey(-1-number), 0)
				}
				requireNoError(b, store.repairs.Wait())
			}
			for number := -1; b.Loop(); number-- {
				if _, isFound, err := current.FindDedup(newDedupKey(number), 0); isFound || err != nil {
					b.Fatalf("FindDedup returned %t and %v", isFound, err)
				}
			}
		})
	}
}
