package poller

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// errWouldBlock is a temporary net.Error, after which crypto/tls resumes a partial record.
var errWouldBlock error = unix.EAGAIN

var outputPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// socket is a net.Conn on a nonblocking descriptor that the Go runtime does not know. Otherwise each
// packet would also wake the runtime's poller.
type socket struct {
	// Conn is closed, and only supplies the addresses.
	net.Conn
	descriptor int
	// A deadline applies to the calls that start after it is set.
	readDeadline, writeDeadline time.Time
	// With isPolling, Read returns errWouldBlock instead of waiting or exceeding remainingCallCount.
	isPolling          bool
	remainingCallCount int
	// With isBuffered, Write only appends to output, because crypto/tls cannot resume a write.
	isBuffered bool

	// unread belongs to the reader, which resets it whenever it finds no input.
	unread unreadInput
	// waitFile, if set, serves the reader's waits, which otherwise duplicate the descriptor each time.
	waitFile *os.File

	outputMutex sync.Mutex // guards output, which a TLS read can also append to
	output      *bytes.Buffer

	mutex    sync.RWMutex // guards isClosed, and keeps descriptor open during a system call
	isClosed bool
}

func newSocket(source net.Conn) (*socket, error) {
	defer source.Close()
	systemSocket, isSocket := source.(syscall.Conn)
	if !isSocket {
		return nil, fmt.Errorf("connection type %T is not a socket", source)
	}
	rawSocket, err := systemSocket.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: source}
	controlError := rawSocket.Control(func(descriptor uintptr) {
		s.descriptor, err = duplicateDescriptor(int(descriptor), nil)
	})
	return s, cmp.Or(controlError, err)
}

func duplicateDescriptor(descriptor int, _ []byte) (int, error) {
	return unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
}

// transfer makes a nonblocking system call on the descriptor, unless it is closed.
func (s *socket) transfer(call func(descriptor int, buffer []byte) (int, error), buffer []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	result, err := call(s.descriptor, buffer)
	return max(0, result), err
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.isPolling && s.remainingCallCount == 0 {
		return 0, errWouldBlock
	}
	s.remainingCallCount--
	for {
		size, err := s.transfer(readDescriptor, buffer)
		s.unread.readSize += int64(size)
		if size == 0 && err == nil && len(buffer) > 0 {
			return 0, io.EOF
		}
		if s.isPolling || !errors.Is(err, errWouldBlock) {
			return size, err
		}
		s.unread = unreadInput{}
		if err := s.waitUntilReady(unix.POLLIN, s.readDeadline); err != nil {
			return 0, err
		}
	}
}

// getUnreadSize returns the number of bytes in the receive buffer, or 0 after an error.
func (s *socket) getUnreadSize() int {
	query := func(descriptor int, _ []byte) (int, error) { return unix.IoctlGetInt(descriptor, unreadSizeRequest) }
	size, _ := s.transfer(query, nil)
	return size
}

func (s *socket) Write(data []byte) (writtenSize int, err error) {
	if s.isBuffered {
		s.appendOutput(data)
		return len(data), nil
	}
	for writtenSize < len(data) && err == nil {
		var size int
		size, err = s.transfer(writeDescriptor, data[writtenSize:])
		writtenSize += size
		if errors.Is(err, errWouldBlock) {
			err = s.waitUntilReady(unix.POLLOUT, s.writeDeadline)
		}
	}
	return writtenSize, err
}

func (s *socket) appendOutput(data []byte) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = outputPool.Get().(*bytes.Buffer)
	}
	s.output.Write(data)
}

// writeOutput returns errWouldBlock if a part of output remains.
func (s *socket) writeOutput() error {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		return nil
	}
	size, err := s.transfer(writeDescriptor, s.output.Bytes())
	s.output.Next(size)
	if s.output.Len() > 0 {
		return cmp.Or(err, errWouldBlock)
	}
	outputPool.Put(s.output)
	s.output = nil
	return nil
}

func (s *socket) flush() error {
	for {
		if err := s.writeOutput(); !errors.Is(err, errWouldBlock) {
			return err
		}
		if err := s.waitUntilReady(unix.POLLOUT, s.writeDeadline); err != nil {
			return err
		}
	}
}

func (s *socket) SetDeadline(deadline time.Time) error {
	s.readDeadline, s.writeDeadline = deadline, deadline
	return nil
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}

func (s *socket) closeLocked() error {
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	// This wakes the goroutines that wait on duplicates. It fails if the peer has reset the connection.
	_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
	return unix.Close(s.descriptor)
}
