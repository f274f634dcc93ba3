//go:build !portablepoller

package poller

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A selector is busy if its last windowWaitCount waits took at most maxBusyWindow.
const windowWaitCount, maxBusyWindow = 32, 200 * time.Millisecond

// yieldInterval is below the 10 ms after which the Go runtime preempts a goroutine.
const yieldInterval = 6 * time.Millisecond

// selector waits for input with level-triggered epoll.
type selector struct {
	epollDescriptor, wakeDescriptor int
	events                          [1024]unix.EpollEvent
	descriptors                     []int
	// waitCount counts the waits since windowStart.
	waitCount   int
	windowStart time.Time
	isBusy      bool
	yieldTime   time.Time
	// waitFile is nil, or a duplicate of epollDescriptor that the runtime polls.
	waitFile *os.File
}

func newSelector() (*selector, error) {
	s := new(selector)
	var err error
	// The descriptors live as long as s, so that a late wake cannot write to a reused number.
	closeDescriptor := func(descriptor int) { unix.Close(descriptor) }
	s.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	runtime.AddCleanup(s, closeDescriptor, s.epollDescriptor)
	s.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	runtime.AddCleanup(s, closeDescriptor, s.wakeDescriptor)
	return s, cmp.Or(unix.SetNonblock(s.epollDescriptor, true), s.add(&socket{descriptor: s.wakeDescriptor}))
}

func (s *selector) add(added *socket) error {
	event := &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(added.descriptor)}
	return os.NewSyscallError("epoll_ctl",
		unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_ADD, added.descriptor, event))
}

func (s *selector) remove(removed *socket) {
	// This fails only for a descriptor that was not added.
	_ = unix.EpollCtl(s.epollDescriptor, unix.EPOLL_CTL_DEL, removed.descriptor, nil)
}

func (s *selector) wake() {
	// A full counter wakes too.
	_, _ = callNonblocking(unix.SYS_WRITE, s.wakeDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	runtime.KeepAlive(s)
}

func (s *selector) consumeWake() {
	_, _ = callNonblocking(unix.SYS_READ, s.wakeDescriptor, make([]byte, 8))
}

// waitForInput returns the descriptors that have input. It returns early after wake or a signal.
func (s *selector) waitForInput(timeout time.Duration) []int {
	s.countWait()
	s.yieldIfDue()
	yieldWhileMarking()
	// After a blocking system call the runtime's monitor thread wakes about 50 times, which would double the
	// CPU time of an idle node. So only a busy selector sleeps in the kernel instead of in the runtime.
	if !s.isBusy && timeout > 0 {
		err := s.waitInRuntime(time.Now().Add(timeout))
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			timeout = 0
		}
	}
	count, _ := unix.EpollWait(s.epollDescriptor, s.events[:], int((timeout+time.Millisecond-1)/time.Millisecond))
	s.descriptors = s.descriptors[:0]
	for _, event := range s.events[:max(0, count)] {
		if int(event.Fd) == s.wakeDescriptor {
			s.consumeWake()
		} else {
			s.descriptors = append(s.descriptors, int(event.Fd))
		}
	}
	return s.descriptors
}

func (s *selector) countWait() {
	s.waitCount++
	if s.waitCount == windowWaitCount {
		s.isBusy = time.Since(s.windowStart) <= maxBusyWindow
		s.waitCount, s.windowStart = 0, time.Now()
	}
	if s.isBusy && s.waitFile != nil {
		s.waitFile.Close() // Every packet would also wake the runtime's poller.
		s.waitFile = nil
	}
}

// waitInRuntime blocks until input arrives. It leaves waitFile open, because the kernel visits every connection
// of an epoll instance when that is added to another one. The file is exempt from waitFiles, because a delay would
// affect all connections.
func (s *selector) waitInRuntime(deadline time.Time) (err error) {
	if s.waitFile == nil {
		s.waitFile, err = (&socket{descriptor: s.epollDescriptor}).openWaitFile()
	}
	if err != nil {
		return err
	}
	return waitForEvent(s.waitFile, unix.POLLIN, deadline)
}

// yieldIfDue passes through the Go scheduler, to which a goroutine that sleeps only in the kernel appears to run
// without pause. The runtime's monitor thread would take away its processor every 10 ms, and wake about 50 times
// after each of those, which is a quarter of a busy node's context switches.
func (s *selector) yieldIfDue() {
	if s.isBusy && time.Since(s.yieldTime) >= yieldInterval {
		runtime.Gosched()
		s.yieldTime = time.Now()
	}
}

// requestYield makes the next wait yield first. A goroutine that the caller has woken then runs on this thread at once.
// Otherwise another thread has to wake up and steal it, which takes 0.1 ms on a virtual machine.
func (s *selector) requestYield() { s.yieldTime = time.Time{} }

// waitForWake returns after timeout, wake or a signal.
func (s *selector) waitForWake(timeout time.Duration) {
	yieldWhileMarking()
	descriptors := []unix.PollFd{{Fd: int32(s.wakeDescriptor), Events: unix.POLLIN}}
	if count, _ := unix.Ppoll(descriptors, new(unix.NsecToTimespec(int64(timeout))), nil); count > 0 {
		s.consumeWake()
	}
}

// readDescriptor and writeDescriptor use the socket calls, which bypass the kernel's file layer.
func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return callNonblocking(unix.SYS_RECVFROM, descriptor, buffer)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return callNonblocking(unix.SYS_SENDTO, descriptor, data)
}

// callNonblocking keeps the goroutine's processor, which the runtime would hand over after 20 us.
func callNonblocking(number uintptr, descriptor int, buffer []byte) (int, error) {
	size, _, errno := unix.RawSyscall6(
		number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
