package goruntime

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

// sleepingProcessorCount is the number of Go processors beyond the cores. The event loop, the request poller
// and the WAL's writers keep theirs while they sleep briefly in the kernel.
const sleepingProcessorCount = 4

// reservedCoreCount is the result of ReserveProcessors, or 0.
var reservedCoreCount atomic.Int64

func getCoreCount() int { return cmp.Or(int(reservedCoreCount.Load()), runtime.NumCPU()) }

// ReserveProcessors adds processors for a node's sleeping threads, and returns the number of cores that
// the process may use.
func ReserveProcessors() (coreCount int) {
	coreCount = runtime.GOMAXPROCS(0)
	reservedCoreCount.Store(int64(coreCount))
	runtime.GOMAXPROCS(coreCount + sleepingProcessorCount)
	return coreCount
}
