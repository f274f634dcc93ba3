package grpc

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/frontend/sockets"
)

// maxInputPerWrite is what a gRPC connection reads during one write before it waits for that write.
const maxInputPerWrite = 64 << 10

// boundedListener wraps each *sockets.Connection of its Listener in a boundedConnection.
type boundedListener struct {
	net.Listener
	stallTimeout time.Duration
}

// Accept implements net.Listener.
func (l boundedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &boundedConnection{Connection: connection.(*sockets.Connection), stallTimeout: l.stallTimeout}, nil
}

// boundedConnection bounds what gRPC buffers while its writer is blocked. Only that writer frees the input and the
// responses of calls that have ended, and no handler accounts for such input.
type boundedConnection struct {
	*sockets.Connection
	stallTimeout time.Duration
	// During a Write, writeMutex is locked and isWriting is set.
	writeMutex sync.Mutex
	isWriting  atomic.Bool
	// inputSize counts the bytes read during the current Write.
	inputSize atomic.Int64
	// hasHealthCall is set while a health call runs that Limiter.ControlCalls does not count.
	hasHealthCall atomic.Bool
}

// connectionAddress carries a connection to a gRPC handler, which gets only its addresses.
type connectionAddress struct {
	net.Addr
	connection *boundedConnection
}

// RemoteAddr implements net.Conn.
func (c *boundedConnection) RemoteAddr() net.Addr {
	return connectionAddress{Addr: c.Conn.RemoteAddr(), connection: c}
}

// Read implements net.Conn.
func (c *boundedConnection) Read(buffer []byte) (int, error) {
	if c.inputSize.Load() >= maxInputPerWrite {
		c.writeMutex.Lock()
		c.inputSize.Store(0)
		c.writeMutex.Unlock()
	}
	size, err := c.Connection.Read(buffer)
	if c.isWriting.Load() {
		c.inputSize.Add(int64(size))
	}
	return size, err
}

// Write implements net.Conn. It closes the connection of a client that does not read.
func (c *boundedConnection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.inputSize.Store(0)
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	defer time.AfterFunc(c.stallTimeout, c.CloseStalled).Stop()
	return c.Connection.Write(data)
}
