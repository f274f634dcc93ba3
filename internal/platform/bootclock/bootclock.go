// Package bootclock relates a process's monotonic time to the kernel's, which continues across restarts of the process.
package bootclock

import (
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// Clock describes the kernel's monotonic clock. The zero value means that it is unknown.
type Clock struct {
	// ID is equal in two processes only if their readings are comparable.
	ID uint64
	// Offset is the kernel's time minus sched.Runtime.Elapsed.
	Offset time.Duration
}

// ReadSystemClock returns the zero value on a system without Linux's boot ID.
func ReadSystemClock(runtime sched.Runtime) Clock {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without time namespaces has no offsets.
	var now unix.Timespec
	if err != nil || len(bootID) == 0 || unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) != nil {
		return Clock{}
	}
	return Clock{Offset: time.Duration(now.Nano()) - runtime.Elapsed(), ID: xxhash.Sum64(append(bootID, offsets...))}
}
