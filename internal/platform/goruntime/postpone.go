package goruntime

import (
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const postponementCheckInterval = 10 * time.Millisecond

var isPostponing atomic.Bool

// PostponeCollection starts no garbage collection until isBusy returns false, unless the heap reaches the memory limit.
// A mark phase takes all idle processors, so the requests of a burst would queue behind it, and long after its end.
// It does not block.
func PostponeCollection(isBusy func() bool) {
	if os.Getenv("GOGC") != "" || !isPostponing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer isPostponing.Store(false)
		// Each change of the percentage stops all goroutines briefly, so it is made only if a collection is near.
		waitWhile(func() bool { return isBusy() && !isCollectionNear() })
		mutex.Lock()
		defer mutex.Unlock()
		if isBusy() {
			defer debug.SetGCPercent(debug.SetGCPercent(-1))
			waitWhile(isBusy)
		}
	}()
}

func waitWhile(condition func() bool) {
	for condition() {
		time.Sleep(postponementCheckInterval)
	}
}

// isCollectionNear reports whether the heap has used 65% of its growth. The runtime starts a collection at 70% to 95%.
func isCollectionNear() bool {
	liveSize, goal := readMetric("/gc/heap/live:bytes"), readMetric("/gc/heap/goal:bytes")
	return 100*readMetric("/memory/classes/heap/objects:bytes") >= 35*liveSize+65*goal
}
