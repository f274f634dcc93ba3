package daemon

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/goruntime"
)

const (
	// workingMemory is the allowance for memtables, requests and garbage.
	workingMemory = 750 << 20
	// uploadMemory is the allowance for the buffers of uploads, which are outside the heap.
	uploadMemory = 150 << 20
	// overloadMemory is the allowance for the requests and responses of an overload.
	overloadMemory = 700 << 20

	// workingMemory keeps the collections about 8 s apart up to baseWriteRate writes per second. Each further one
	// adds heapPerWriteRate, which is its garbage of 8 s, up to maxExtraHeapSize. A node with a backlog accepts
	// 3 s, which workingMemory gives up to backlogWriteRate, so that an outage of the store needs little memory.
	baseWriteRate    = 4_000
	backlogWriteRate = 16_000
	heapPerWriteRate = 76 << 10
	maxExtraHeapSize = 1536 << 20

	releaseInterval = 5 * time.Second
)

// planMemory returns the runtime policy of a node whose cgroup allows cgroupLimit bytes. It lowers the memory
// cache to a third of that, because no garbage collection can shrink a cache. It also sets SpareMemorySize, for
// a machine with systemSize bytes.
func (o *Options) planMemory(cgroupLimit, systemSize int64) goruntime.Policy {
	if maxCacheSize := cgroupLimit / 3; o.MemoryCacheSize > maxCacheSize {
		o.Logger.Warn("lowered --memory-cache to a third of the cgroup's memory limit",
			"requested_bytes", o.MemoryCacheSize, "used_bytes", maxCacheSize)
		o.MemoryCacheSize = maxCacheSize
	}
	// A tenth remains for the binary, the sockets and the page cache.
	usableSize := min(cgroupLimit, systemSize) / 10 * 9
	o.SpareMemorySize = max(0, usableSize-o.MemoryCacheSize-workingMemory-uploadMemory-overloadMemory)
	heapCacheSize := o.MemoryCacheSize - o.GetObjectCacheSize()
	return goruntime.Policy{
		GCPercent: 200,
		// This keeps the commits that meet a mark phase of 10 ms far below 1%.
		CollectionInterval: 8 * time.Second,
		MaxHeapSize:        heapCacheSize + workingMemory,
		OffHeapSize: o.GetObjectCacheSize() + o.getMaxExtraCacheSize() + uploadMemory +
			min(o.GetDiskCacheIndexSize(), o.SpareMemorySize),
	}
}

// getExtraHeapSize returns the spare memory that the heap may take at writeRate writes per second. Each collection
// delays the requests of about 20 ms. The size follows neither the allocated bytes nor the reads, so that a flood of
// large requests cannot enlarge a node: thousands of large reads can arrive within a second.
// See journal/cpu-per-commit.md.
func (o *Options) getExtraHeapSize(writeRate float64, hasBacklog bool) int64 {
	excessRate := writeRate - baseWriteRate
	if hasBacklog {
		excessRate = writeRate - backlogWriteRate
	}
	return min(int64(max(0, excessRate))*heapPerWriteRate, o.SpareMemorySize/4, maxExtraHeapSize)
}
