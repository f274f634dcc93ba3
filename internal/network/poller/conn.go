package poller

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// encryptionSize bounds the TLS records that a blocking write holds in memory.
	encryptionSize = 256 << 10
	// A connection keeps its goroutine while it receives busyBulkCount times Options.BulkSize in each busyWindow.
	busyWindow    = 10 * time.Millisecond
	busyBulkCount = 4
)

// Handler receives the messages of one connection. No two of its methods run at once.
type Handler interface {
	// HandleInput handles whole messages at the start of input without blocking, and returns their
	// size. It must not retain input.
	HandleInput(input []byte) int
	// ReceiveMessage reads and handles one message that HandleInput left. It may block.
	ReceiveMessage(source io.Reader) error
	// HandleClose is the last call, after the input has ended or ReceiveMessage has failed. It must not
	// block. The handler closes the connection once it has nothing more to write.
	HandleClose(err error)
}

// Conn is a TCP connection, optionally with TLS, that the Go runtime does not poll. It is an ordinary
// net.Conn until Poller.Add takes its input. Only one goroutine writes at a time.
type Conn struct {
	// Conn is socket, or a *tls.Conn on it.
	net.Conn
	socket  *socket
	poller  *Poller
	handler Handler
	// These fields pass from poll to receiveRemainder.
	needsGoroutine bool
	remainder      []byte
	readError      error
	// pause is the argument of the last PauseInput.
	pause time.Duration
	// isPaused is set from the start of a pause to the end of the pass that follows it.
	isPaused bool
}

// NewConn takes over the socket of source, and closes source also after an error.
func NewConn(source net.Conn) (*Conn, error) {
	socket, err := newSocket(source)
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: socket, socket: socket}, nil
}

// StartTLS performs a handshake. newTLSConn is tls.Client or tls.Server.
func (c *Conn) StartTLS(
	newTLSConn func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) (*tls.ConnectionState, error) {
	secured := newTLSConn(c.socket, config)
	if err := secured.Handshake(); err != nil {
		return nil, err
	}
	c.Conn = secured
	c.socket.isBuffered = true
	return new(secured.ConnectionState()), nil
}

// TryWrite writes data without blocking. If it returns false, it has kept a copy of the unwritten part,
// and the caller must call Flush, which also reports any error.
func (c *Conn) TryWrite(data []byte) bool {
	if c.socket.isBuffered {
		if _, err := c.Conn.Write(data); err != nil {
			c.Close()
		}
		return c.socket.writeOutput() == nil
	}
	size, _ := c.socket.transfer(writeDescriptor, data)
	if size < len(data) {
		c.socket.appendOutput(data[size:])
	}
	return size == len(data)
}

// Flush blocks until the socket has taken all written data.
func (c *Conn) Flush() error { return c.socket.flush() }

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, encryptionSize) {
		if _, err = c.Conn.Write(chunk); err == nil {
			err = c.Flush()
		}
		if err != nil {
			break
		}
		writtenSize += len(chunk)
	}
	return writtenSize, err
}

// Close implements net.Conn. It never blocks, and so sends no TLS alert.
func (c *Conn) Close() error {
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	if c.poller != nil && c.poller.unregister(c) {
		c.poller.Post(func() { c.handler.HandleClose(net.ErrClosed) })
	}
	return c.socket.closeLocked()
}

// PauseInput, called from HandleInput, leaves further input in the socket for duration. It has no effect on a
// connection whose input is large enough for a goroutine.
func (c *Conn) PauseInput(duration time.Duration) { c.pause = duration }

// GetInputLag, called from ReceiveMessage, returns a lower bound of the time for which the message has been unread.
func (c *Conn) GetInputLag() time.Duration { return c.socket.unread.messageAge }

func (c *Conn) receiveMessage(source *prefixedReader) error {
	c.socket.unread.addMessage(time.Now(), len(source.prefix) > 0, c.socket.getUnreadSize)
	return c.handler.ReceiveMessage(source)
}

func (c *Conn) resumeInput() {
	if err := c.poller.register(c); err != nil {
		c.handler.HandleClose(err)
	}
}

// readAvailable reads into buffer without blocking, with at most callCount system calls.
func (c *Conn) readAvailable(buffer []byte, callCount int) (input []byte, err error) {
	c.socket.isPolling, c.socket.remainingCallCount = true, callCount
	size := 0
	for size < len(buffer) && err == nil {
		var count int
		count, err = c.Read(buffer[size:])
		size += count
	}
	c.socket.isPolling = false
	if errors.Is(err, errWouldBlock) {
		err = nil
	}
	return buffer[:size], err
}

// poll handles the available input, sets needsGoroutine, and returns the size of the input.
func (c *Conn) poll(buffer []byte) int {
	var input []byte
	input, c.readError = c.readAvailable(buffer, 1)
	size := c.handler.HandleInput(input)
	if size < len(input) {
		c.remainder = bytes.Clone(input[size:])
	}
	if len(input) == 0 {
		c.pause = 0 // The selector reports the next input sooner than another pause would end.
	}
	// This includes a full buffer, after which TLS may hold input that the socket no longer signals.
	c.needsGoroutine = c.remainder != nil || c.readError != nil || len(input) >= c.poller.options.BulkSize
	return len(input)
}

func (c *Conn) receiveRemainder() {
	remainder, err := c.remainder, c.readError
	c.remainder = nil
	if len(remainder) > 0 || err == nil {
		err = c.receiveWhileBusy(remainder)
	}
	if err != nil {
		c.handler.HandleClose(err)
	}
}

// receiveWhileBusy receives the messages that start in prefix, and further ones while they keep a
// goroutine busy. It then registers c.
func (c *Conn) receiveWhileBusy(prefix []byte) (err error) {
	c.socket.waitFile = c.socket.acquireWaitFile()
	c.socket.unread = unreadInput{}
	source := &prefixedReader{prefix: prefix, rest: c}
	for isBusy := true; isBusy && err == nil; source.size = 0 {
		err = c.receiveUntil(source, time.Now().Add(busyWindow))
		// On a busy processor, a window can end with little input received and much unread.
		isBusy = source.size >= busyBulkCount*c.poller.options.BulkSize || !c.socket.unread.isEmpty()
	}
	releaseWaitFile(c.socket.waitFile)
	c.socket.waitFile = nil
	if err != nil {
		return err
	}
	return c.poller.register(c)
}

func (c *Conn) receiveUntil(source *prefixedReader, deadline time.Time) error {
	for {
		if err := c.receiveBuffered(source); err != nil || time.Now().After(deadline) {
			return err
		}
		if !c.socket.hasInput() {
			c.socket.unread = unreadInput{}
			if c.socket.waitUntilReady(unix.POLLIN, deadline) != nil {
				return nil
			}
		}
		if err := c.receiveMessage(source); err != nil {
			return err
		}
	}
}

// receiveBuffered receives the messages that start in the prefix of source or in the buffers of TLS.
func (c *Conn) receiveBuffered(source *prefixedReader) (err error) {
	for err == nil {
		if len(source.prefix) == 0 {
			source.prefix, err = c.readAvailable(source.firstByte[:], 0)
		}
		if len(source.prefix) == 0 {
			break
		}
		err = c.receiveMessage(source)
	}
	return err
}

// prefixedReader is an io.MultiReader that shows what is left of its first part.
type prefixedReader struct {
	prefix    []byte
	firstByte [1]byte
	rest      io.Reader
	// size counts the returned bytes.
	size int
}

func (r *prefixedReader) Read(buffer []byte) (size int, err error) {
	if len(r.prefix) == 0 {
		size, err = r.rest.Read(buffer)
	} else {
		size = copy(buffer, r.prefix)
		r.prefix = r.prefix[size:]
	}
	r.size += size
	return size, err
}
