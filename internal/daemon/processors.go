package daemon

import "runtime"

const (
	// coresPerIntake gives the number of goroutines that poll client connections.
	coresPerIntake = 4
	// A node with at least minCoreCount cores has diskProcessorCount Go processors for its WAL. On a smaller
	// one they would compete with the kernel's work.
	diskProcessorCount, minCoreCount = 2, 4
)

// configureProcessors adds a Go processor for each goroutine that spends its time in short system calls,
// during which it keeps its processor: the intakes, the event loop and the WAL's writers.
func configureProcessors() (intakeCount int) {
	coreCount := runtime.GOMAXPROCS(0)
	intakeCount = max(1, coreCount/coresPerIntake)
	processorCount := coreCount + intakeCount + 1
	if coreCount >= minCoreCount {
		processorCount += diskProcessorCount
	}
	runtime.GOMAXPROCS(processorCount)
	return intakeCount
}
