// Package heaptuning keeps page faults off the commit path: it backs a growing heap with huge pages, and
// maps them before the runtime allocates from them. journal/commit-latency.md has the gain of each measure.
package heaptuning

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// minHeapSize keeps an idle process on small pages, which waste less memory.
	minHeapSize = 16 << 20
	// minPrefaultRate is in bytes per second.
	minPrefaultRate = 32 << 20
)

var getRegion = sync.OnceValue(adviseRegion)

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// Start prefaults the heap after each garbage collection that leaves at least minHeapSize, up to the size
// at which the next collection starts, and at twice the allocation rate.
func Start() {
	startTime, startSize := time.Now(), readMetric("/gc/heap/allocs:bytes")
	prefaultHeap := func() {
		defer Start()
		if readMetric("/gc/heap/live:bytes") >= minHeapSize {
			allocationRate := float64(readMetric("/gc/heap/allocs:bytes")-startSize) / time.Since(startTime).Seconds()
			getRegion().prefault(readMetric("/gc/heap/goal:bytes"), max(2*allocationRate, minPrefaultRate))
		}
	}
	runtime.AddCleanup(new([64]byte), func(struct{}) { go prefaultHeap() }, struct{}{})
}
