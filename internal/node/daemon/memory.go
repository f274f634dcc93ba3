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
		OffHeapSize:        o.GetObjectCacheSize() + uploadMemory + min(o.GetDiskCacheIndexSize(), o.SpareMemorySize),
	}
}
