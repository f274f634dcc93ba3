package daemon

import (
	"runtime"
)

// sleepingProcessorCount is the number of Go processors beyond the cores. The event loop, the intake
// and the WAL's writers keep theirs while they sleep briefly in the kernel.
const sleepingProcessorCount = 4

// configureProcessors returns the number of cores that the node may use.
func configureProcessors() (coreCount int) {
	coreCount = runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(coreCount + sleepingProcessorCount)
	return coreCount
}
