package daemon

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is the shortest that Linux permits.
const timeSlice = 100 * time.Microsecond

// shortenTimeSlices lets a waking thread, such as the event loop's, preempt one that flushes or collects
// garbage, instead of waiting 3 ms for it. New threads inherit the slice. Linux before 6.12 ignores it.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(threadID, attributes, 0) // Without it, the node is only slower.
		}
	}
}
