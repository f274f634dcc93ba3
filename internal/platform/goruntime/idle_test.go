package goruntime

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

var garbage []byte

func TestOnlyAnIdleNodeReleasesItsGarbage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, isIdle := range []bool{false, true} {
		runtime.GC()
		garbage = make([]byte, 2*maxIdleGarbageSize)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		garbage = nil
		ctx, cancel := context.WithCancel(t.Context())
		MinimizeIdleMemory(ctx, time.Millisecond, func() bool { cancel(); return isIdle })
		runtime.ReadMemStats(&after)
		if isReleased := after.NumForcedGC > before.NumForcedGC; isReleased != isIdle {
			t.Errorf("isIdle is %v, and the heap went from %d to %d bytes", isIdle, before.HeapAlloc, after.HeapAlloc)
		}
	}
}

func TestHeapGrowsOnlyWhileTheProcessIsBusy(t *testing.T) {
	t.Setenv("GOGC", "")
	ApplyPolicy(Policy{GCPercent: 200})
	defer ApplyPolicy(Policy{})
	defer idleCheck.Store(nil)
	garbage = make([]byte, 4*minIdleHeapGrowth)
	runtime.GC()
	defer runtime.GC()
	defer func() { garbage = nil }()
	for isIdle, expected := range map[bool]uint64{true: idleGCPercent, false: 200} {
		idleCheck.Store(new(func() bool { return isIdle }))
		adjustHeap(1<<40, time.Second)
		if percent := readMetric("/gc/gogc:percent"); percent != expected {
			t.Errorf("isIdle is %v and the GC percentage is %d, expected %d", isIdle, percent, expected)
		}
	}
}
