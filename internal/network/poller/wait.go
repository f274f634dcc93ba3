package poller

import (
	"cmp"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/qcommit/qcommit/internal/network/portshare"
)

// A wait without a wait file checks its socket after an eighth of its duration, within these bounds.
const minCheckInterval, maxCheckInterval = 200 * time.Microsecond, time.Second

// waitFiles bounds the open wait files, so that stalled connections cannot take the descriptors of the WAL.
var waitFiles = semaphore.NewWeighted(int64(portshare.GetDuplicateLimit()))

// openWaitFile returns a duplicate of the descriptor, on which the Go runtime's poller can wait.
func (s *socket) openWaitFile() (*os.File, error) {
	duplicate, err := s.transfer(duplicateDescriptor, nil)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), "socket"), nil
}

// acquireWaitFile returns nil if no descriptor is available, or s is closed.
func (s *socket) acquireWaitFile() *os.File {
	if !waitFiles.TryAcquire(1) {
		return nil
	}
	file, err := s.openWaitFile()
	if err != nil {
		waitFiles.Release(1)
	}
	return file
}

// releaseWaitFile ignores nil.
func releaseWaitFile(file *os.File) {
	if file != nil {
		file.Close()
		waitFiles.Release(1)
	}
}

// waitUntilReady blocks until event, which is POLLIN or POLLOUT.
func (s *socket) waitUntilReady(event int16, deadline time.Time) error {
	if event == unix.POLLIN && s.waitFile != nil {
		return waitForEvent(s.waitFile, event, deadline)
	}
	file := s.acquireWaitFile()
	if file == nil {
		return s.checkUntilReady(event, deadline)
	}
	defer releaseWaitFile(file)
	return waitForEvent(file, event, deadline)
}

// hasInput does not block. After an error it returns false, and the next wait reports the error.
func (s *socket) hasInput() bool {
	check := func(descriptor int, _ []byte) (int, error) { return pollDescriptor(descriptor, unix.POLLIN) }
	readyCount, _ := s.transfer(check, nil)
	return readyCount > 0
}

func (s *socket) checkUntilReady(event int16, deadline time.Time) error {
	check := func(descriptor int, _ []byte) (int, error) { return pollDescriptor(descriptor, event) }
	for startTime := time.Now(); deadline.IsZero() || time.Now().Before(deadline); {
		if readyCount, err := s.transfer(check, nil); readyCount > 0 || err != nil {
			return err
		}
		time.Sleep(min(max(time.Since(startTime)/8, minCheckInterval), maxCheckInterval))
	}
	return os.ErrDeadlineExceeded
}

func waitForEvent(file *os.File, event int16, deadline time.Time) error {
	rawSocket, err := file.SyscallConn()
	if err = cmp.Or(err, file.SetDeadline(deadline)); err != nil {
		return err
	}
	isReady := func(descriptor uintptr) bool {
		readyCount, err := pollDescriptor(int(descriptor), event)
		return readyCount > 0 || err != nil
	}
	if event == unix.POLLIN {
		return rawSocket.Read(isReady)
	}
	return rawSocket.Write(isReady)
}

// pollDescriptor does not block.
func pollDescriptor(descriptor int, event int16) (readyCount int, err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: event}}, 0)
	}
	return readyCount, err
}
