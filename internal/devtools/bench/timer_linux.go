package bench

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timer of the Go runtime, which checks those between any two goroutines and runs the woken
// one first. A goroutine that waits for a descriptor would instead queue behind a whole round of responses.
//
// An idle runtime rounds its sleep up to a millisecond, which would add to every latency. So a timerfd, which is in the
// runtime's poller but never read, ends that sleep.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// Sleep blocks for a positive duration.
func (t *preciseTimer) Sleep(duration time.Duration) error {
	endTime, setting := time.Now().Add(duration), unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	// A raw system call does not wake the runtime's monitor thread.
	_, _, errno := unix.RawSyscall6(
		unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("timerfd_settime", errno)
	}
	time.Sleep(time.Until(endTime))
	return nil
}

// Close releases the timer.
func (t *preciseTimer) Close() error { return t.file.Close() }
