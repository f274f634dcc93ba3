package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/platform/heaptuning"
)

const (
	// workingMemory is the allowance for memtables, requests and garbage. The buffers of uploads, about
	// 150 MiB, are outside the heap.
	workingMemory = 750 << 20
	// bufferBytesPerIndexByte gives the memtables of a buffer beyond the default size.
	bufferBytesPerIndexByte = 8
	// gcPercent makes collections rare while the heap is far below the memory limit.
	gcPercent = 200

	releaseInterval    = 5 * time.Second
	maxIdleHeapSize    = 12 << 20
	maxIdleGarbageSize = 3 << 20
)

// configureGarbageCollector sets the defaults that GOGC and GOMEMLIMIT override.
func configureGarbageCollector(settings node.Settings) {
	if os.Getenv("GOGC") == "" {
		heaptuning.SpaceCollections(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		extraBufferSize := max(0, settings.BufferLimit-node.GetDefaultSettings().BufferLimit)
		heapCacheSize := settings.MemoryCacheSize - settings.GetObjectCacheSize()
		debug.SetMemoryLimit(heapCacheSize + workingMemory + extraBufferSize/bufferBytesPerIndexByte)
	}
}

// releaseIdleMemory keeps an idle node with a small heap near its live size until ctx is canceled. A
// larger heap keeps its pages, because touching them again would delay the next commits.
func releaseIdleMemory(ctx context.Context, interval time.Duration, isIdle func() bool) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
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
