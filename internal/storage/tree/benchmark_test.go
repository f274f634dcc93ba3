package tree

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// discardStore keeps the stored objects out of the memory figures.
type discardStore struct{ objstore.Store }

func (discardStore) Put(context.Context, string, []byte) error { return nil }

func requireNoError(b testing.TB, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func newBenchmarkStore(b testing.TB) *IndexStore {
	directory, err := disk.OpenDirectory(b.TempDir())
	requireNoError(b, err)
	options := Options{
		Runtime: sched.NewSystemRuntime(), FS: directory, Store: discardStore{}, IndexCacheSize: 64 << 20,
		FilterCacheSize: 288 << 20, Logger: slog.Default(),
	}
	options.Cache, err = cache.New(cache.Options{Runtime: options.Runtime, Store: options.Store, MemorySize: 32 << 20})
	requireNoError(b, err)
	store, err := NewIndexStore(options)
	requireNoError(b, err)
	b.Cleanup(func() {
		store.Close()
		options.Cache.Close()
		requireNoError(b, directory.Close())
	})
	return store
}

func formatSessionID(number int) string { return fmt.Sprintf("tenant/session-%012d", number) }

// newFlushInput returns the sessions first, first+step, ... with commitCount commits each.
func newFlushInput(first, step, sessionCount, commitCount, messageSize int) FlushInput {
	message := make([]byte, messageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(message)
	encoded, commits := payload.Append(nil, [][]byte{message}), make([]format.Commit, commitCount)
	for index := range commits {
		commits[index] = format.Commit{
			Version: 1 << 30, FirstIndex: uint64(index), MessageCount: 1, CommitTime: 1 << 50, Payload: encoded,
		}
	}
	return FlushInput{FlushedIndex: uint64(first + 1), Sessions: func(yield func(SessionChange) bool) {
		head := format.Head{Version: 1 << 30, NextIndex: uint64(commitCount), UpdateTime: 1 << 50}
		for index := 0; index < sessionCount &&
			yield(SessionChange{formatSessionID(first + index*step), head, commits}); index++ {
		}
	}}
}

// BenchmarkWriteRun flushes 100,000 commits of 600 bytes in 10,000 sessions.
func BenchmarkWriteRun(b *testing.B) {
	store := newBenchmarkStore(b)
	keys := NewKeyAllocator(format.NewManifest(1, 0, 1), 1)
	input := newFlushInput(0, 1, 10_000, 10, 600)
	input.Dedup = make([]format.DedupRecord, 100_000)
	b.ReportAllocs()
	for b.Loop() {
		for index := range input.Dedup {
			input.Dedup[index] = format.DedupRecord{
				Fingerprint: rand.Uint64(), Version: 1 << 30, NextIndex: 1, CommitTime: 1 << 50,
			}
			binary.BigEndian.PutUint64(input.Dedup[index].Key[:], rand.Uint64())
		}
		_, err := store.WriteRun(context.Background(), keys.BeginJob(), input)
		requireNoError(b, err)
	}
}

func measureHeapMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// BenchmarkStoredSessions looks up heads in 20 runs, and then merges their indexes.
func BenchmarkStoredSessions(b *testing.B) {
	const runCount = 20
	for _, sessionCount := range []int{1_000_000, 20_000_000} {
		b.Run(fmt.Sprint(sessionCount), func(b *testing.B) {
			store, manifest := newBenchmarkStore(b), format.NewManifest(1, 0, keyspace.AllHashes.Last)
			keys := NewKeyAllocator(manifest, 1)
			for runIndex := range runCount {
				edit, err := store.WriteRun(context.Background(), keys.BeginJob(),
					newFlushInput(runIndex, runCount, sessionCount/runCount, 1, 16))
				requireNoError(b, err)
				manifest, err = format.ApplyEdit(manifest, edit, manifest.LogIndex+1)
				requireNoError(b, err)
			}
			current, err := store.Open(context.Background(), manifest)
			requireNoError(b, err)
			b.Run("new", func(b *testing.B) { measureLookups(b, current, sessionCount, sessionCount, false) })
			b.Run("hot", func(b *testing.B) { measureLookups(b, current, 0, 60_000, true) })
			b.Run("uniform", func(b *testing.B) { measureLookups(b, current, 0, sessionCount, true) })
			b.Run("open", func(b *testing.B) {
				for b.Loop() {
					opened, err := store.Open(context.Background(), manifest)
					requireNoError(b, err)
					opened.Release()
				}
			})
			b.Run("merge", func(b *testing.B) { measureMerge(b, current, keys, sessionCount) })
		})
	}
}

func measureLookups(b *testing.B, current *Tree, first, count int, isExpected bool) {
	ids := make([]string, 1<<19)
	for index := range ids {
		ids[index] = formatSessionID(first + rand.IntN(count))
	}
	for index := 0; b.Loop(); index++ {
		if _, isFound, err := current.GetHead(ids[index%len(ids)]); isFound != isExpected || err != nil {
			b.Fatalf("GetHead returned %v and error %v", isFound, err)
		}
	}
	b.ReportMetric(measureHeapMiB(), "heap-MiB")
}

func measureMerge(b *testing.B, current *Tree, keys *KeyAllocator, sessionCount int) {
	for b.Loop() {
		var callCount int
		var maxHeapMiB float64
		startTime := time.Now()
		input := MergeInput{Manifest: current.Manifest(), Runs: current.GetRuns(), IncludesOldestRun: true, Pace: func(
			int64,
		) error {
			callCount++
			if callCount%(sessionCount/10) == 0 {
				maxHeapMiB = max(maxHeapMiB, measureHeapMiB())
			}
			return nil
		}}
		var err error
		input.Objects, err = ReadObjectTables(input.Runs)
		requireNoError(b, err)
		edit, err := current.store.MergeRuns(context.Background(), keys.BeginJob(), input)
		requireNoError(b, err)
		b.ReportMetric(maxHeapMiB, "heap-MiB")
		b.ReportMetric(float64(sessionCount)/time.Since(startTime).Seconds(), "sessions/s")
		b.ReportMetric(float64(edit.Compaction.Output.File.Size)/float64(sessionCount), "index-B/session")
	}
}
