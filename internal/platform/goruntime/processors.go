package goruntime

import (
	"runtime"
)

// sleepingProcessorCount is the number of Go processors beyond the cores. The event loop, the request poller
// and the WAL's writers keep theirs while they sleep briefly in the kernel.
const sleepingProcessorCount = 4

// ReserveProcessors adds processors for a node's sleeping threads, and returns the number of cores that
// the process may use.
func ReserveProcessors() (coreCount int) {
	coreCount = runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(coreCount + sleepingProcessorCount)
	return coreCount
}
