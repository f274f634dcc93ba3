package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/network/poller"
)

var errHandshakeEvicted = errors.New("the handshake was incomplete at the limit of pending connections")

// link is one established connection. It implements poller.Handler.
type link struct {
	network    *TCP
	connection *poller.Conn
	key        linkKey
	reader     frameReader
	// isMisdirected is true if the accepting node does not advertise the dialed address. That address is then an alias,
	// such as a seed's, or its resolution is stale.
	isMisdirected bool
	// ctx ends with the connection, and has the reason as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// writer is the only sender that may write to an incoming link.
	writer atomic.Pointer[sender]
}

// linkKey has the peer's TCP.instanceID.
type linkKey struct {
	instanceID uint64
	channel    Channel
}

func (t *TCP) newLink(socket net.Conn) (*link, error) {
	if err := configureSocket(socket); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	connection, err := poller.NewConn(socket)
	if err != nil {
		return nil, err
	}
	l := &link{network: t, connection: connection}
	l.ctx, l.cancel = context.WithCancelCause(t.ctx)
	context.AfterFunc(l.ctx, func() { connection.Close() })
	return l, nil
}

func (t *TCP) acceptLink(ctx context.Context, socket net.Conn) {
	l, err := t.newLink(socket)
	if err != nil {
		t.logIncomingFailure(socket, err)
		return
	}
	stopClosing := context.AfterFunc(ctx, func() { l.cancel(errHandshakeEvicted) })
	err = l.receiveHandshake()
	if !stopClosing() {
		err = errHandshakeEvicted
	}
	if err == nil {
		if !l.isMisdirected {
			t.incomingLinks.Store(l.key, l)
		}
		err = t.pollers[l.key.channel].Add(l.connection, l)
	}
	if err != nil {
		l.cancel(err)
		l.connection.Close() // The listener counts the descriptor only until this function returns.
	}
	context.AfterFunc(l.ctx, func() {
		t.incomingLinks.CompareAndDelete(l.key, l)
		t.logIncomingFailure(socket, context.Cause(l.ctx))
	})
}

func (t *TCP) logIncomingFailure(socket net.Conn, err error) {
	if !errors.Is(err, io.EOF) && t.ctx.Err() == nil {
		t.failureLogLimiter.Do(func() {
			t.options.Logger.Info("incoming peer connection failed",
				"remote_address", socket.RemoteAddr().String(), "error", err)
		})
	}
}

// HandleInput implements poller.Handler.
func (l *link) HandleInput(input []byte) int {
	rest := input
	for {
		message, isValid := cutFrame(rest)
		if !isValid {
			return len(input) - len(rest)
		}
		l.deliverMessage(bytes.Clone(message))
		rest = rest[frameHeaderSize+len(message):]
	}
}

// ReceiveMessage implements poller.Handler.
func (l *link) ReceiveMessage(source io.Reader) error {
	l.reader.source = source
	message, err := l.reader.readMessage()
	if err == nil {
		l.deliverMessage(message)
	}
	return err
}

// HandleClose implements poller.Handler.
func (l *link) HandleClose(err error) { l.cancel(err) }

func (l *link) deliverMessage(message []byte) {
	l.network.metrics.receivedBytes.Add(float64(frameHeaderSize + len(message)))
	if handler := l.network.getHandler(l.key.channel); handler != nil && len(message) > 0 {
		handler.HandleMessage(message)
	}
}

// write sends what an earlier TryWrite has left, and then data.
func (l *link) write(data []byte) error {
	err := cmp.Or(l.connection.SetWriteDeadline(time.Now().Add(progressTimeout)), l.connection.Flush())
	for chunk := range slices.Chunk(data, maxRetainedBufferSize) {
		if err = cmp.Or(err, l.connection.SetWriteDeadline(time.Now().Add(progressTimeout))); err == nil {
			_, err = l.connection.Write(chunk)
		}
	}
	if err != nil {
		l.cancel(err)
	}
	return err
}
