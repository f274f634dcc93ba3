// Package heaptuning keeps page faults off the commit path: it backs a growing heap with huge pages, and
// maps them before the runtime allocates from them. journal/commit-latency.md has the gain of each measure.
package heaptuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minHeapSize keeps an idle process on small pages, which waste less memory.
	minHeapSize = 48 << 20
	// collectionInterval keeps the commits that meet a mark phase of 10 ms far below 1%.
	collectionInterval = 8 * time.Second
	// minPrefaultRate is in bytes per second.
	minPrefaultRate = 32 << 20
)

var getRegion = sync.OnceValue(adviseRegion)

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// minGCPercent is 0 until SpaceCollections is called.
var minGCPercent atomic.Int64

// SpaceCollections lets the heap grow for collectionInterval between collections, or by percent if that
// is more. The memory limit bounds both.
func SpaceCollections(percent int) {
	minGCPercent.Store(int64(percent))
	debug.SetGCPercent(percent)
}

// Start adjusts the heap after each garbage collection. It prefaults a heap of at least minHeapSize up to
// the size at which the next collection starts, at twice the allocation rate.
func Start() {
	startTime, startSize := time.Now(), readMetric("/gc/heap/allocs:bytes")
	adjustHeap := func() {
		defer Start()
		elapsed := time.Since(startTime)
		allocationRate := float64(readMetric("/gc/heap/allocs:bytes")-startSize) / elapsed.Seconds()
		if minPercent := minGCPercent.Load(); minPercent > 0 {
			// The interval grows in steps, so that a short burst of allocations maps little memory.
			interval := min(3*elapsed, collectionInterval)
			// The runtime scales its minimum heap of 4 MiB by the same percentage.
			growth := allocationRate * interval.Seconds() / float64(max(4<<20, readMetric("/gc/heap/live:bytes")))
			debug.SetGCPercent(int(max(minPercent, int64(100*growth))))
		}
		if goal := readMetric("/gc/heap/goal:bytes"); goal >= minHeapSize {
			getRegion().prefault(goal, max(2*allocationRate, minPrefaultRate))
		}
	}
	runtime.AddCleanup(new([64]byte), func(struct{}) { go adjustHeap() }, struct{}{})
}
