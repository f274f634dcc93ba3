// Package portshare divides the connections of one port between two protocols, by their first byte.
package portshare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	firstByteTimeout = 10 * time.Second
	acceptBackoff    = 50 * time.Millisecond
)

// Listener returns the connections that Run does not divert. Its Close leaves Run running.
type Listener struct {
	source  net.Listener
	ctx     context.Context
	cancel  context.CancelFunc
	sockets chan net.Conn
	pending pendingSet
}

// NewListener returns a Listener that has connections while Run runs.
func NewListener(source net.Listener) *Listener {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Listener{source: source, ctx: ctx, cancel: cancel, sockets: make(chan net.Conn)}
	l.pending.slots = make(chan struct{}, min(maxPendingCount, getDescriptorLimit()/32))
	return l
}

// DivertFunction takes ownership of socket. It returns once socket is closed, authenticated as a peer, or counted by
// another limit. If it waits for the remote side, it closes socket when ctx ends.
type DivertFunction func(ctx context.Context, socket net.Conn)

// Run passes each connection that starts with firstByte to divert, on a goroutine of its own. When ctx
// ends or the source is closed, it closes both listeners and waits for those goroutines.
func (l *Listener) Run(ctx context.Context, firstByte byte, divert DivertFunction, logger *slog.Logger) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer l.cancel()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { l.source.Close() })
	defer l.source.Close()
	tasks.Go(GrowDescriptorTable)
	for {
		socket, err := l.source.Accept()
		switch {
		case err == nil:
			pendingContext, evict := context.WithTimeout(ctx, firstByteTimeout)
			removePending := l.pending.add(evict)
			tasks.Go(func() {
				defer evict()
				defer removePending()
				l.dispatchConnection(pendingContext, socket, firstByte, divert)
			})
		case errors.Is(err, net.ErrClosed):
			return
		default:
			logger.Warn("accept failed", "error", err)
			time.Sleep(acceptBackoff)
		}
	}
}

func (l *Listener) dispatchConnection(ctx context.Context, socket net.Conn, divertedByte byte, divert DivertFunction) {
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	firstByte, err := peekFirstByte(socket)
	if !stopClosing() || err != nil {
		socket.Close()
		return
	}
	if firstByte == divertedByte {
		divert(ctx, socket)
		return
	}
	select {
	case l.sockets <- socket:
	case <-l.ctx.Done():
		socket.Close()
	case <-ctx.Done():
		socket.Close()
	}
}

// peekFirstByte does not consume the byte, so that gRPC receives a *net.TCPConn without a wrapper.
func peekFirstByte(socket net.Conn) (byte, error) {
	systemSocket, isSupported := socket.(syscall.Conn)
	if !isSupported {
		return 0, fmt.Errorf("connection type %T is not a socket", socket)
	}
	rawSocket, err := systemSocket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var buffer [1]byte
	var size int
	var peekError error
	err = rawSocket.Read(func(descriptor uintptr) bool {
		size, _, peekError = unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK)
		return !errors.Is(peekError, unix.EAGAIN)
	})
	if err != nil || size <= 0 {
		return 0, cmp.Or(err, peekError, io.EOF)
	}
	return buffer[0], nil
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.cancel()
	return nil
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.source.Addr() }
