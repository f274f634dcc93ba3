package goruntime

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

var (
	affinityMutex sync.Mutex // guards originalAffinity and the affinity of the threads
	// originalAffinity is nil unless a core is reserved.
	originalAffinity *unix.CPUSet
)

// GetThreadID returns the ID of the calling thread, for ReserveCore.
func GetThreadID() int { return unix.Gettid() }

// GetAffinity returns the processors on which the process may run, including a reserved one.
func GetAffinity() (unix.CPUSet, error) {
	affinityMutex.Lock()
	defer affinityMutex.Unlock()
	return getAffinityLocked()
}

func getAffinityLocked() (affinity unix.CPUSet, err error) {
	if originalAffinity != nil {
		return *originalAffinity, nil
	}
	err = unix.SchedGetaffinity(os.Getpid(), &affinity)
	return affinity, os.NewSyscallError("sched_getaffinity", err)
}

// ReserveCore confines the thread with threadID to the last processor of the process, and all other threads to the
// other processors. That thread must be locked to its goroutine, because the Go runtime would otherwise clone it for
// new threads. ReleaseCore must also follow an error.
func ReserveCore(threadID int) error {
	affinityMutex.Lock()
	defer affinityMutex.Unlock()
	affinity, err := getAffinityLocked()
	if err != nil {
		return err
	}
	originalAffinity = &affinity
	reserved, shared := divideAffinity(affinity)
	return visitThreads(func(id int) error {
		if id == threadID {
			return setAffinity(id, reserved)
		}
		return setAffinity(id, shared)
	})
}

// ReleaseCore undoes ReserveCore. It does nothing if no core is reserved.
func ReleaseCore() error {
	affinityMutex.Lock()
	defer affinityMutex.Unlock()
	if originalAffinity == nil {
		return nil
	}
	affinity := *originalAffinity
	originalAffinity = nil
	return visitThreads(func(id int) error { return setAffinity(id, affinity) })
}

func divideAffinity(affinity unix.CPUSet) (last, others unix.CPUSet) {
	for processor := 0; affinity.Count() > 1; processor++ {
		if affinity.IsSet(processor) {
			affinity.Clear(processor)
			others.Set(processor)
		}
	}
	return affinity, others
}

// setAffinity ignores a thread that has ended.
func setAffinity(threadID int, affinity unix.CPUSet) error {
	if err := unix.SchedSetaffinity(threadID, &affinity); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("confine thread %d to %d processors: %w", threadID, affinity.Count(), err)
	}
	return nil
}
