package poller

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	// messageSize divides neither a TLS record nor readSize.
	messageSize = 1000
	testTimeout = time.Minute
)

// sequenceHandler requires messages that start with consecutive numbers, and calls that never overlap.
// It pauses its connection after half of the inputs.
type sequenceHandler struct {
	t                        *testing.T
	connection               *Conn
	isRunning                atomic.Bool
	messageCount, closeCount atomic.Int64
}

func (h *sequenceHandler) startCall() (endCall func()) {
	if h.isRunning.Swap(true) || h.closeCount.Load() > 0 {
		h.t.Error("a call of the handler overlaps another, or follows HandleClose")
	}
	return func() { h.isRunning.Store(false) }
}

func (h *sequenceHandler) checkMessage(message []byte) {
	expected := h.messageCount.Add(1) - 1
	if actual := int64(binary.LittleEndian.Uint64(message)); actual != expected {
		h.t.Errorf("received message %d, expected %d", actual, expected)
	}
}

func (h *sequenceHandler) HandleInput(input []byte) int {
	defer h.startCall()()
	h.connection.PauseInput(rand.N[time.Duration](2) * time.Millisecond)
	size := len(input) - len(input)%messageSize
	for message := range slices.Chunk(input[:size], messageSize) {
		h.checkMessage(message)
	}
	return size
}

func (h *sequenceHandler) ReceiveMessage(source io.Reader) error {
	defer h.startCall()()
	message := make([]byte, messageSize)
	_, err := io.ReadFull(source, message)
	if err == nil {
		h.checkMessage(message)
	}
	return err
}

func (h *sequenceHandler) HandleClose(error) {
	defer h.startCall()()
	h.connection.Close()
	h.closeCount.Add(1)
}

func encodeMessages(count int) []byte {
	data := make([]byte, count*messageSize)
	for index := range count {
		binary.LittleEndian.PutUint64(data[index*messageSize:], uint64(index))
	}
	return data
}

type fixture struct {
	t                    *testing.T
	poller               *Poller
	listener             net.Listener
	serverTLS, clientTLS *tls.Config
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func startFixture(t *testing.T) *fixture {
	p, err := New(Options{BulkSize: 32 << 10, MaxHelperCount: 2})
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context()) })
	t.Cleanup(running.Wait)
	t.Cleanup(func() { listener.Close() })
	return &fixture{t: t, poller: p, listener: listener}
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("plain", func(t *testing.T) { test(t, startFixture(t)) })
	t.Run("TLS", func(t *testing.T) {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		f := startFixture(t)
		f.serverTLS = certificateSource.TLS
		f.clientTLS = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
		f.clientTLS.ServerName = "127.0.0.1"
		test(t, f)
	})
}

func (f *fixture) connect() (peer net.Conn, handler *sequenceHandler) {
	socket, err := net.Dial("tcp", f.listener.Addr().String())
	requireNoError(f.t, err)
	f.t.Cleanup(func() { socket.Close() })
	accepted, err := f.listener.Accept()
	requireNoError(f.t, err)
	connection, err := NewConn(accepted)
	requireNoError(f.t, err)
	peer = socket
	if f.serverTLS != nil {
		secured := tls.Client(socket, f.clientTLS)
		go func() { _ = secured.Handshake() }() // StartTLS reports a failure.
		_, err = connection.StartTLS(tls.Server, f.serverTLS)
		requireNoError(f.t, err)
		peer = secured
	}
	handler = &sequenceHandler{t: f.t, connection: connection}
	requireNoError(f.t, f.poller.Add(connection, handler))
	return peer, handler
}

func writeInRandomParts(peer net.Conn, data []byte) {
	for len(data) > 0 {
		size := min(len(data), 1+rand.N(1<<rand.N(20)))
		if _, err := peer.Write(data[:size]); err != nil {
			return
		}
		data = data[size:]
		time.Sleep(rand.N(2 * busyWindow))
	}
}

// The peers stay connected, so only the input itself can wake the poller.
func TestEveryMessageArrivesInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		const messageCount = 400
		var handlers []*sequenceHandler
		for range 3 * connectionsPerGoroutine {
			peer, handler := f.connect()
			handlers = append(handlers, handler)
			go writeInRandomParts(peer, encodeMessages(messageCount))
		}
		for _, handler := range handlers {
			waitUntil(t, "all messages have arrived", func() bool {
				return handler.messageCount.Load() == messageCount
			})
		}
	})
}

func TestCloseAtAnyPointCallsHandleCloseOnce(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		var handlers []*sequenceHandler
		for index := range 100 {
			peer, handler := f.connect()
			handlers = append(handlers, handler)
			go writeInRandomParts(peer, encodeMessages(rand.N(200)))
			closer := []io.Closer{peer, handler.connection}[index%2]
			time.AfterFunc(rand.N(50*time.Millisecond), func() { closer.Close() })
		}
		for _, handler := range handlers {
			waitUntil(t, "HandleClose has run", func() bool { return handler.closeCount.Load() == 1 })
		}
		f.poller.mutex.Lock()
		defer f.poller.mutex.Unlock()
		if count := len(f.poller.connections); count > 0 {
			t.Errorf("%d closed connections are registered", count)
		}
	})
}

func TestFlushCompletesTryWrite(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		peer, handler := f.connect()
		connection := handler.connection
		var expected []byte
		for isWritten := true; isWritten; {
			data := encodeMessages(1 + rand.N(60))
			expected = append(expected, data...)
			isWritten = connection.TryWrite(data)
			clear(data)
		}
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			if err := errors.Join(connection.Flush(), connection.Close()); err != nil {
				t.Error(err)
			}
		})
		if actual, _ := io.ReadAll(peer); !bytes.Equal(actual, expected) {
			t.Errorf("the %d received bytes differ from the %d written ones", len(actual), len(expected))
		}
	})
}

func TestBlockedWriteEndsAtDeadlineAndAtClose(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		_, handler := f.connect()
		connection, data := handler.connection, make([]byte, 64<<20)
		requireNoError(t, connection.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
		if _, err := connection.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("Write returned %v, expected a timeout", err)
		}
		requireNoError(t, connection.SetWriteDeadline(time.Now().Add(testTimeout)))
		time.AfterFunc(20*time.Millisecond, func() { connection.Close() })
		if _, err := connection.Write(data); !errors.Is(err, net.ErrClosed) {
			t.Errorf("Write returned %v, expected net.ErrClosed", err)
		}
	})
}

func TestNoNotificationIsLost(t *testing.T) {
	p, err := New(Options{})
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for index := range 5000 {
		go p.Notify()
		if !p.Wait(ctx, -1) || ctx.Err() != nil {
			t.Fatalf("notification %d was lost", index)
		}
	}
	if p.Wait(ctx, time.Millisecond) {
		t.Error("Wait returned true without a notification")
	}
}
