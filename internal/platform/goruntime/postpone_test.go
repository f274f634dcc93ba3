package goruntime

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"
)

func TestCollectionIsPostponedOnlyWhileBusy(t *testing.T) {
	t.Setenv("GOGC", "")
	const size = 16 << 20
	liveData := make([]byte, size)
	defer runtime.KeepAlive(liveData)
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 40))
	runtime.GC()
	var isBusy atomic.Bool
	isBusy.Store(true)
	PostponeCollection(isBusy.Load)
	for readMetric("/gc/gogc:percent") == 100 {
		garbage = make([]byte, size/32)
		time.Sleep(postponementCheckInterval)
	}
	cycleCount := readMetric("/gc/cycles/total:gc-cycles")
	for range 4 * readMetric("/gc/heap/live:bytes") / size {
		garbage = make([]byte, size)
	}
	if actual := readMetric("/gc/cycles/total:gc-cycles") - cycleCount; actual > 0 {
		t.Errorf("%d collections ran while the process was busy", actual)
	}
	isBusy.Store(false)
	waitWhile(isPostponing.Load)
	if percent := readMetric("/gc/gogc:percent"); percent != 100 {
		t.Errorf("the percentage is %d afterwards; expected 100", percent)
	}
}
