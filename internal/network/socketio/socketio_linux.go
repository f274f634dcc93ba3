//go:build !race

package socketio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxTransferSize keeps a call that the runtime cannot interrupt below about 50 us.
const maxTransferSize = 64 << 10

// Wrap returns a connection that behaves like socket.
func Wrap(socket *net.TCPConn) net.Conn {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return socket // It is closed, which its first use reports.
	}
	c := &connection{TCPConn: socket, rawSocket: rawSocket}
	c.input.number, c.output.number = unix.SYS_RECVFROM, unix.SYS_SENDTO
	c.input.attempt, c.output.attempt = c.input.tryTransfer, c.output.tryTransfer
	return c
}

type connection struct {
	*net.TCPConn
	rawSocket     syscall.RawConn
	input, output direction
}

// direction has the arguments and the results of a transfer in fields, because a closure would be allocated.
type direction struct {
	number uintptr
	// attempt is tryTransfer.
	attempt func(descriptor uintptr) bool

	mutex  sync.Mutex // guards the fields below
	buffer []byte
	size   int
	errno  unix.Errno
}

// tryTransfer returns false if the socket is not ready.
func (d *direction) tryTransfer(descriptor uintptr) bool {
	size, _, errno := unix.RawSyscall6(d.number, descriptor, uintptr(unsafe.Pointer(&d.buffer[0])),
		uintptr(len(d.buffer)), unix.MSG_NOSIGNAL, 0, 0)
	d.size, d.errno = int(size), errno
	return errno != unix.EAGAIN
}

// transferLocked moves at least one byte of buffer, or none at the end of the input. wait is a method of the socket.
func (c *connection) transferLocked(
	d *direction, operation string, wait func(syscall.RawConn, func(uintptr) bool) error, buffer []byte,
) (int, error) {
	d.buffer = buffer
	err := wait(c.rawSocket, d.attempt)
	d.buffer = nil
	if err != nil {
		return 0, err
	}
	if d.errno != 0 {
		return 0, &net.OpError{
			Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(),
			Err: os.NewSyscallError(operation, d.errno),
		}
	}
	return d.size, nil
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxTransferSize {
		return c.TCPConn.Read(buffer)
	}
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	size, err := c.transferLocked(&c.input, "read", syscall.RawConn.Read, buffer)
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

// Write implements net.Conn.
func (c *connection) Write(data []byte) (writtenSize int, err error) {
	c.output.mutex.Lock()
	defer c.output.mutex.Unlock()
	if len(data) > maxTransferSize {
		return c.TCPConn.Write(data)
	}
	for size := 0; writtenSize < len(data) && err == nil; writtenSize += size {
		size, err = c.transferLocked(&c.output, "write", syscall.RawConn.Write, data[writtenSize:])
	}
	return writtenSize, err
}
