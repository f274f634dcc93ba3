package tree

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	dto "github.com/prometheus/client_model/go"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

var fullRunCount = flag.Int("full-runs", 2, "runs of BenchmarkAgedPartition; one of 6 partitions has 40 after a year")

// BenchmarkAgedPartition measures the two requests that visit every run, in runs with their real number of sessions.
// The IDs of all runs are interleaved, as random ones are.
func BenchmarkAgedPartition(b *testing.B) {
	const runSessionCount = DefaultFullRunWeight / entryCost
	store, manifest := newBenchmarkStore(b), format.NewManifest(1, 0, keyspace.AllHashes.Last)
	keys := NewKeyAllocator(manifest, 1)
	for runIndex := range *fullRunCount {
		input := newFlushInput(runIndex, *fullRunCount, runSessionCount, 1, 16)
		edit, err := store.WriteRun(context.Background(), keys.BeginJob(), input)
		requireNoError(b, err)
		manifest, err = format.ApplyEdit(manifest, edit, manifest.LogIndex+1)
		requireNoError(b, err)
	}
	opened, err := store.Open(context.Background(), manifest)
	requireNoError(b, err)
	defer opened.Release()
	runRequests := func(name string, serveRequest func(sessionID string) error) {
		b.Run(name, func(b *testing.B) {
			missCount := countPageMisses(b, store)
			for b.Loop() {
				number := rand.IntN(*fullRunCount*runSessionCount - listPageLength)
				requireNoError(b, serveRequest(formatSessionID(number)))
			}
			b.ReportMetric((countPageMisses(b, store)-missCount)/float64(b.N), "pages/op")
			b.ReportMetric(measureHeapMiB(), "heap-MiB")
		})
	}
	runRequests("new-session", func(sessionID string) error {
		_, isFound, err := opened.GetHead(sessionID + "-new")
		if isFound {
			return fmt.Errorf("session %s-new exists", sessionID)
		}
		return err
	})
	runRequests("list-page", func(sessionID string) error { return scanListPage(opened, sessionID) })
}

const listPageLength = 1000

func scanListPage(source *Tree, afterID string) error {
	count := 0
	err := source.ScanHeads("", afterID, func(string, format.Head) bool {
		count++
		return count < listPageLength
	})
	if err == nil && count != listPageLength {
		return fmt.Errorf("the page after %s has %d sessions, expected %d", afterID, count, listPageLength)
	}
	return err
}

func countPageMisses(b *testing.B, store *IndexStore) float64 {
	var metric dto.Metric
	requireNoError(b, store.pageMisses.Write(&metric))
	return metric.GetCounter().GetValue()
}
