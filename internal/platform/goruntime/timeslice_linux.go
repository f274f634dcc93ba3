package goruntime

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is the least that Linux accepts.
const timeSlice = 100 * time.Microsecond

// ShortenTimeSlices lets a thread of the process that wakes up preempt another one after timeSlice. By default it waits
// for up to 3 ms behind a thread that flushes or collects garbage, often although another core is idle. The call needs
// no privilege, does not change the process's share of the processors, and has no effect before Linux 6.12.
// See journal/threads-and-collections.md.
func ShortenTimeSlices() error {
	return visitThreads(func(threadID int) error {
		if err := setTimeSlice(threadID); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("set the time slice of thread %d to %v: %w", threadID, timeSlice, err)
		}
		return nil
	})
}

// visitThreads calls change at least once for each thread of the process.
func visitThreads(change func(threadID int) error) error {
	// A thread inherits the settings of its creator, so only a pass that finds no new thread can have missed none.
	for changedIDs := map[int]bool{}; ; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		previousCount := len(changedIDs)
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // The kernel names each entry by a number.
			if err := change(threadID); err != nil {
				return err
			}
			changedIDs[threadID] = true
		}
		if len(changedIDs) == previousCount {
			return nil
		}
	}
}

// setTimeSlice keeps the policy and the priority that an operator has chosen.
func setTimeSlice(threadID int) error {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return err
	}
	attributes.Runtime = uint64(timeSlice)
	return unix.SchedSetAttr(threadID, attributes, 0)
}
