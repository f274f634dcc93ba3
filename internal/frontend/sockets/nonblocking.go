package sockets

import (
	"errors"
	"syscall"
	"time"
)

// NonblockingWriter lets a shared task write to a Connection through layers that cannot continue a partial write, such
// as TLS. Its methods and the connection's Write must not run concurrently.
type NonblockingWriter struct {
	connection *Connection
	socket     syscall.RawConn
	// unwritten has what the socket has not taken. writeOnce, which is created once, moves it there.
	unwritten []byte
	writeOnce func(descriptor uintptr) bool
	err       error
}

// NewNonblockingWriter requires that c is a socket.
func NewNonblockingWriter(c *Connection) (*NonblockingWriter, error) {
	socket, err := c.Conn.(syscall.Conn).SyscallConn()
	w := &NonblockingWriter{connection: c, socket: socket}
	w.writeOnce = func(descriptor uintptr) bool {
		size, err := syscall.Write(int(descriptor), w.unwritten)
		if err == nil {
			w.unwritten = w.unwritten[size:]
		} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
			w.err = err
		}
		return true
	}
	return w, err
}

// Start keeps the connection's Write from blocking until Stop.
func (w *NonblockingWriter) Start() error {
	w.connection.nonblocking.Store(w)
	return w.connection.SetWriteDeadline(time.Time{})
}

// IsBlocked reports whether the socket has refused bytes.
func (w *NonblockingWriter) IsBlocked() bool { return len(w.unwritten) > 0 }

// Stop writes the refused bytes, for which the client has timeout.
func (w *NonblockingWriter) Stop(timeout time.Duration) error {
	c, unwritten := w.connection, w.unwritten
	c.nonblocking.Store(nil)
	w.unwritten = nil
	if err := c.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := c.Write(unwritten)
	return err
}

func (w *NonblockingWriter) write(data []byte) (int, error) {
	if w.IsBlocked() {
		w.unwritten = append(w.unwritten, data...)
		return len(data), nil
	}
	w.unwritten = data
	err := w.socket.Write(w.writeOnce)
	w.unwritten = append([]byte(nil), w.unwritten...) // The caller reuses data.
	return len(data), errors.Join(err, w.err)
}
