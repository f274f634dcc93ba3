// Package cpuusage measures how much of the CPU time that is available to this process it uses.
package cpuusage

import (
	"time"

	"golang.org/x/sys/unix"
)

// minUsedSeconds is the CPU time that ends a period. Reading the times of all processors twice per second would be
// 6% of an idle node's work.
const minUsedSeconds = 0.05

// Meter belongs to one task.
type Meter struct {
	coreCount int
	last      sample
}

// sample holds cumulative seconds.
type sample struct {
	time time.Time
	used float64
	// idle has an element for each processor on which the process may run.
	idle map[int64]float64
}

// NewMeter starts the first period of a process whose quota is coreCount cores.
func NewMeter(coreCount int) *Meter {
	m := &Meter{coreCount: coreCount}
	m.endPeriod()
	return m
}

// MeasureUtilization returns the used fraction of the CPU time that the process could have had since the last call,
// or 0 if that is unknown. After less than minUsedSeconds, it returns the fraction of the quota, and the period
// continues.
//
// The kernel and the hypervisor do not charge the process for all the work that its packets cause. Other work on
// its processors therefore counts as its own, up to the same amount again. The rest was not available to it.
func (m *Meter) MeasureUtilization() float64 {
	if used := readUsedSeconds() - m.last.used; used < minUsedSeconds {
		return used / (float64(m.coreCount) * time.Since(m.last.time).Seconds())
	}
	return m.endPeriod()
}

func readUsedSeconds() float64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func (m *Meter) endPeriod() (utilization float64) {
	current, err := readSample()
	if err != nil {
		return 0
	}
	previous := m.last
	m.last = current
	return getUtilization(previous, current, m.coreCount)
}

func getUtilization(previous, current sample, coreCount int) float64 {
	used, idle := current.used-previous.used, 0.0
	if used <= 0 {
		return 0
	}
	for processor, seconds := range previous.idle {
		idle += max(0, current.idle[processor]-seconds)
	}
	period := current.time.Sub(previous.time).Seconds()
	busy := float64(len(current.idle))*period - idle
	caused := min(max(busy, used), 2*used)
	return min(1, max(caused/(caused+idle), used/(float64(coreCount)*period)))
}
