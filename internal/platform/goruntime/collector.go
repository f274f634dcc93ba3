package goruntime

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// minHeapSize keeps an idle process on small pages, which waste less memory.
	minHeapSize = 48 << 20
	// minPrefaultRate is in bytes per second.
	minPrefaultRate = 32 << 20
)

var getRegion = sync.OnceValue(adviseRegion)

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// StartHeapTuning applies the policy again after each garbage collection. To keep page faults off the commit
// path, it also prefaults a heap of at least minHeapSize with huge pages, up to the size at which the next
// collection starts and at twice the allocation rate. MinimizeIdleMemory suspends both.
func StartHeapTuning() {
	startTime, startSize := time.Now(), readMetric("/gc/heap/allocs:bytes")
	finishCycle := func() {
		defer StartHeapTuning()
		elapsed := time.Since(startTime)
		adjustHeap(float64(readMetric("/gc/heap/allocs:bytes")-startSize)/elapsed.Seconds(), elapsed)
	}
	runtime.AddCleanup(new([64]byte), func(struct{}) { go finishCycle() }, struct{}{})
}

func adjustHeap(allocationRate float64, elapsed time.Duration) {
	if isProcessIdle() {
		applyIdleGCPercent()
		getRegion().restartPrefault()
		return
	}
	updateGCPercent(allocationRate, elapsed)
	if goal := readMetric("/gc/heap/goal:bytes"); goal >= minHeapSize {
		getRegion().prefault(goal, max(2*allocationRate, minPrefaultRate))
	}
}

// updateGCPercent takes the allocated bytes per second and the duration of the last collection cycle.
func updateGCPercent(allocationRate float64, elapsed time.Duration) {
	mutex.Lock()
	defer mutex.Unlock()
	liveSize := int64(readMetric("/gc/heap/live:bytes"))
	setMemoryLimit(currentPolicy.fitLiveHeap(liveSize).GetHeapLimit(currentCgroupLimit) + currentPolicy.BallastSize)
	// The interval grows in steps, so that a short burst of allocations maps little memory.
	interval := min(3*elapsed, currentPolicy.CollectionInterval)
	percent := max(defaultGCPercent, currentPolicy.GCPercent, getGCPercent(allocationRate*interval.Seconds()))
	// The goal stays below the limit, unless that would take half of the room above the live heap.
	limit := float64(readMetric("/gc/gomemlimit:bytes"))
	if maxGrowth := limit*maxGoalPercent/100 - float64(liveSize); 2*maxGrowth > limit-float64(liveSize) {
		percent = min(percent, getGCPercent(maxGrowth))
	}
	setGCPercent(percent)
}

// getGCPercent returns the percentage at which the heap grows by growthSize bytes before the next collection.
func getGCPercent(growthSize float64) int {
	// The runtime scales its minimum heap of 4 MiB by the same percentage.
	return int(100 * growthSize / float64(max(4<<20, readMetric("/gc/heap/live:bytes"))))
}
