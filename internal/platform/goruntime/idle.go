package goruntime

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	maxIdleHeapSize    = 12 << 20
	maxIdleGarbageSize = 3 << 20
)

// ReleaseIdleMemory keeps an idle node with a small heap near its live size until ctx is canceled. A
// larger heap keeps its pages, because touching them again would delay the next commits.
func ReleaseIdleMemory(ctx context.Context, interval time.Duration, isIdle func() bool) {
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
