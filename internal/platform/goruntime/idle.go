package goruntime

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// The heap of an idle process grows by idleGCPercent between collections, and at least by minIdleHeapGrowth.
	idleGCPercent     = 25
	minIdleHeapGrowth = 16 << 20
	// An idle process with a live heap below maxIdleHeapSize releases garbage above maxIdleGarbageSize.
	maxIdleHeapSize    = 12 << 20
	maxIdleGarbageSize = 3 << 20
)

// idleCheck is nil unless MinimizeIdleMemory runs.
var idleCheck atomic.Pointer[func() bool]

func isProcessIdle() bool {
	isIdle := idleCheck.Load()
	return isIdle != nil && (*isIdle)()
}

func applyIdleGCPercent() {
	mutex.Lock()
	defer mutex.Unlock()
	setGCPercent(max(idleGCPercent, getGCPercent(minIdleHeapGrowth)))
}

// MinimizeIdleMemory keeps the heap near its live size whenever isIdle returns true, until ctx is canceled.
// The Policy spends memory to keep collections away from commits. Without commits it would only multiply the
// memory of idle connections, whose TLS handshakes allocate several times what they retain.
//
// Only a small heap is released at once. A larger one keeps its pages until the runtime releases them, because
// touching them again would delay the commits after a short pause.
func MinimizeIdleMemory(ctx context.Context, interval time.Duration, isIdle func() bool) {
	idleCheck.Store(&isIdle)
	defer idleCheck.Store(nil)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		liveSize, heapSize := samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()
		if isIdle() && liveSize < maxIdleHeapSize && heapSize > liveSize+maxIdleGarbageSize {
			debug.FreeOSMemory()
		}
	}
}
