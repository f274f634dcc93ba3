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
	// minRuntimeHeapSize is the runtime's minimum heap, which it scales by the GC percentage like a live heap.
	minRuntimeHeapSize = 4 << 20
	// Beyond the prefaulted memory, the heap grows by unmappedGCPercent, and at least by unmappedGrowthSize. A
	// collection takes about 30 ms of CPU time, and so does the first use of 10 MiB in a new VM.
	unmappedGCPercent  = 40
	unmappedGrowthSize = 32 << 20
)

var getRegion = sync.OnceValue(adviseRegion)

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// StartHeapTuning applies the policy again after each garbage collection. To keep page faults off the commit
// path, a heap of at least minHeapSize is prefaulted with huge pages in the background, and grows little beyond the
// prefaulted memory. MinimizeIdleMemory suspends both.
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
}

// updateGCPercent takes the allocated bytes per second and the duration of the last collection cycle.
func updateGCPercent(allocationRate float64, elapsed time.Duration) {
	mutex.Lock()
	defer mutex.Unlock()
	liveSize := int64(readMetric("/gc/heap/live:bytes"))
	policy := currentPolicy
	extraHeapSize = max(getExtraHeapSize(), extraHeapSize-extraHeapSize/8)
	policy.MaxHeapSize += extraHeapSize
	setMemoryLimit(policy.fitLiveHeap(liveSize).GetHeapLimit(currentCgroupLimit) + policy.BallastSize)
	// The interval grows in steps, so that a short burst of allocations maps little memory.
	interval := min(3*elapsed, currentPolicy.CollectionInterval)
	percent := max(defaultGCPercent, currentPolicy.GCPercent, getGCPercent(allocationRate*interval.Seconds()))
	// The goal stays below the limit, unless that would take half of the room above the live heap.
	limit := float64(readMetric("/gc/gomemlimit:bytes"))
	if maxGrowth := limit*maxGoalPercent/100 - float64(liveSize); 2*maxGrowth > limit-float64(liveSize) {
		percent = min(percent, getGCPercent(maxGrowth))
	}
	goal := min(float64(liveSize)+float64(percent)*float64(max(minRuntimeHeapSize, liveSize))/100, limit)
	if goal >= minHeapSize {
		mappedGrowth := float64(getRegion().requestPrefault(uint64(goal))) - float64(liveSize)
		percent = min(percent, max(unmappedGCPercent, getGCPercent(max(unmappedGrowthSize, mappedGrowth))))
	}
	setGCPercent(percent)
}

// getGCPercent returns the percentage at which the heap grows by growthSize bytes before the next collection.
func getGCPercent(growthSize float64) int {
	return int(100 * growthSize / float64(max(minRuntimeHeapSize, readMetric("/gc/heap/live:bytes"))))
}
