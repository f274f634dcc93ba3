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
		ReleaseIdleMemory(ctx, time.Millisecond, func() bool { cancel(); return isIdle })
		runtime.ReadMemStats(&after)
		if isReleased := after.NumForcedGC > before.NumForcedGC; isReleased != isIdle {
			t.Errorf("isIdle is %v, and the heap went from %d to %d bytes", isIdle, before.HeapAlloc, after.HeapAlloc)
		}
	}
}
