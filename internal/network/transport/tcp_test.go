package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"
)

const testTimeout = 20 * time.Second

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type recorder struct {
	messages    chan []byte
	disconnects chan string
}

func newRecorder() *recorder {
	return &recorder{messages: make(chan []byte, 10_000), disconnects: make(chan string, 10_000)}
}

func (r *recorder) HandleMessage(data []byte)       { r.messages <- data }
func (r *recorder) HandleDisconnect(address string) { r.disconnects <- address }

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("received nothing in %v", testTimeout)
	}
	return value
}

type testNode struct {
	*TCP
	*recorder
	address string
}

func startListener(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startNode(t testing.TB, options TCPOptions) testNode {
	if options.Listener == nil {
		options.Listener = startListener(t, "127.0.0.1:0")
	}
	network, err := NewTCP(options)
	requireSuccess(t, err)
	node := testNode{network, newRecorder(), options.Listener.Addr().String()}
	node.SetHandler(Replication, node.recorder)
	t.Cleanup(node.Close)
	return node
}

func requireDelivery(t *testing.T, source, destination testNode, text string) {
	t.Helper()
	source.Send(Replication, destination.address, rawMessage(text))
	if actual := receiveValue(t, destination.messages); string(actual) != text {
		t.Fatalf("received %q, expected %q", actual, text)
	}
}

// newTLSOptions returns options that trust one new self-signed certificate.
func newTLSOptions(t *testing.T) TCPOptions {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireSuccess(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	requireSuccess(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}, RootCAs: pool,
		ClientCAs: pool,
	}
	return TCPOptions{ServerTLS: config, ClientTLS: config}
}

func TestMessagesArriveInOrderOnTheirChannel(t *testing.T) {
	for _, options := range []TCPOptions{{}, newTLSOptions(t)} {
		source, destination, control := startNode(t, options), startNode(t, options), newRecorder()
		destination.SetHandler(Control, control)
		sizes := []int{1, writeSize, 20 << 20, maxRetainedBufferSize}
		for index := range 2000 {
			sizes = append(sizes, 1+index)
		}
		source.Send(Replication, destination.address, make(rawMessage, MaxMessageSize+1))
		source.Send(Control, destination.address, rawMessage("control"))
		for index, size := range sizes {
			source.Send(Replication, destination.address, rawMessage(bytes.Repeat([]byte{byte(index)}, size)))
		}
		for index, size := range sizes {
			actual := receiveValue(t, destination.messages)
			if len(actual) != size || bytes.Count(actual, []byte{byte(index)}) != size {
				t.Fatalf("message %d has %d bytes or wrong content, expected %d bytes", index, len(actual), size)
			}
		}
		if actual := receiveValue(t, control.messages); string(actual) != "control" {
			t.Fatalf("the control channel received %q", actual)
		}
	}
}

func TestPeerShutdownIsReportedAndRestartIsReached(t *testing.T) {
	source, destination := startNode(t, TCPOptions{}), startNode(t, TCPOptions{})
	requireDelivery(t, source, destination, "first")
	destination.Close()
	if address := receiveValue(t, source.disconnects); address != destination.address {
		t.Fatalf("disconnect of %s, expected %s", address, destination.address)
	}
	source.Send(Replication, destination.address, rawMessage("dropped"))
	receiveValue(t, source.disconnects)
	requireDelivery(t, source, startNode(t, TCPOptions{Listener: startListener(t, destination.address)}), "second")
}

func TestIdleConnectionClosesWithoutDisconnect(t *testing.T) {
	source, destination := startNode(t, TCPOptions{IdleTimeout: 20 * time.Millisecond}), startNode(t, TCPOptions{})
	requireDelivery(t, source, destination, "first")
	for senderCount, deadline := 1, time.Now().Add(testTimeout); senderCount > 0; time.Sleep(time.Millisecond) {
		source.mutex.RLock()
		senderCount = len(source.senders[Replication])
		source.mutex.RUnlock()
		if time.Now().After(deadline) {
			t.Fatal("the idle sender remains")
		}
	}
	requireDelivery(t, source, destination, "second")
	if count := len(source.disconnects); count != 0 {
		t.Fatalf("%d disconnects, expected 0", count)
	}
}

func TestStalledPeerIsDisconnected(t *testing.T) {
	for _, completesHandshake := range []bool{false, true} {
		source, listener := startNode(t, TCPOptions{}), startListener(t, "127.0.0.1:0")
		source.Send(Replication, listener.Addr().String(), make(rawMessage, 32<<20))
		socket, err := listener.Accept()
		requireSuccess(t, err)
		if completesHandshake {
			_, err = io.WriteString(socket, "\x02instance")
			requireSuccess(t, err)
		}
		receiveValue(t, source.disconnects)
		socket.Close()
	}
}

func TestQueueIsBounded(t *testing.T) {
	for size, expectedCount := range map[int]int{1: maxQueuedMessages, maxQueuedBytes / 4: 4} {
		var log bytes.Buffer
		options := TCPOptions{Logger: slog.New(slog.NewTextHandler(&log, nil))}
		queue := &sender{dialer: dialer{network: &TCP{options: options, metrics: newMetrics(nil)}}}
		for range 10 * expectedCount {
			queue.enqueue(queuedMessage{size: size})
		}
		if len(queue.queue) != expectedCount {
			t.Errorf("%d queued messages of %d bytes, expected %d", len(queue.queue), size, expectedCount)
		}
		if count := bytes.Count(log.Bytes(), []byte("queue is full")); count != 1 {
			t.Errorf("the overflow was logged %d times, expected once", count)
		}
	}
}

func TestBlockingIsOneWay(t *testing.T) {
	first, second := startNode(t, TCPOptions{}), startNode(t, TCPOptions{})
	requireDelivery(t, first, second, "before")
	first.SetBlockedAddresses([]string{second.address})
	first.Send(Replication, second.address, rawMessage("blocked"))
	requireDelivery(t, second, first, "reverse")
	first.SetBlockedAddresses(nil)
	requireDelivery(t, first, second, "after")
}

func TestClientsShareThePort(t *testing.T) {
	node := startNode(t, TCPOptions{})
	client, err := net.Dial("tcp", node.address)
	requireSuccess(t, err)
	_, err = io.WriteString(client, "PRI * HTTP/2.0")
	requireSuccess(t, errors.Join(err, client.Close()))
	accepted, err := node.ClientListener().Accept()
	requireSuccess(t, err)
	defer accepted.Close()
	if data, err := io.ReadAll(accepted); err != nil || string(data) != "PRI * HTTP/2.0" {
		t.Fatalf("the server read %q and error %v", data, err)
	}
	requireSuccess(t, node.ClientListener().Close())
	if _, err := node.ClientListener().Accept(); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Accept after Close: %v", err)
	}
	requireDelivery(t, node, node, "peer traffic continues")
}

func TestInvalidInputClosesTheConnection(t *testing.T) {
	node := startNode(t, TCPOptions{})
	for _, input := range []string{
		"\xc7XXX", peerMagic + "\x03\x00", peerMagic + "\x01\x00", peerMagic + "\x02\x09",
		peerMagic + "\x02\x00instance\x01\x00\x00\x00crc!x",
	} {
		socket, err := net.Dial("tcp", node.address)
		requireSuccess(t, err)
		_, err = io.WriteString(socket, input)
		requireSuccess(t, errors.Join(err, socket.SetDeadline(time.Now().Add(testTimeout))))
		if _, err := io.ReadAll(socket); errors.Is(err, os.ErrDeadlineExceeded) || len(node.messages) > 0 {
			t.Errorf("input %q: error %v and %d messages, expected a closed connection", input, err, len(node.messages))
		}
		socket.Close()
	}
}

func TestTLSRefusesUntrustedPeers(t *testing.T) {
	trusted, foreign := newTLSOptions(t), newTLSOptions(t)
	destination := startNode(t, trusted)
	for name, config := range map[string]*tls.Config{
		"plain":               nil,
		"no certificate":      {RootCAs: trusted.ClientTLS.RootCAs},
		"foreign certificate": {RootCAs: trusted.ClientTLS.RootCAs, Certificates: foreign.ClientTLS.Certificates},
		"foreign server":      {RootCAs: foreign.ClientTLS.RootCAs, Certificates: trusted.ClientTLS.Certificates},
	} {
		source := startNode(t, TCPOptions{ClientTLS: config})
		source.Send(Replication, destination.address, rawMessage(name))
		receiveValue(t, source.disconnects)
	}
	requireDelivery(t, startNode(t, trusted), destination, "trusted")
}

func TestTwoNodesShareOneConnection(t *testing.T) {
	for _, options := range []TCPOptions{{}, newTLSOptions(t)} {
		first, second := startNode(t, options), startNode(t, options)
		getConnection := func(source, destination testNode) net.Conn {
			requireDelivery(t, source, destination, "message")
			s := source.senders[Replication][destination.address]
			for ; ; time.Sleep(time.Millisecond) {
				s.mutex.Lock()
				if s.isIdle {
					defer s.mutex.Unlock()
					return s.current.connection
				}
				s.mutex.Unlock()
			}
		}
		requireDelivery(t, second, first, "dial")
		deadline := time.Now().Add(testTimeout)
		for getConnection(first, second).LocalAddr().String() != getConnection(second, first).RemoteAddr().String() {
			if time.Now().After(deadline) {
				t.Fatal("each node still writes to its own connection")
			}
		}
		first.Close()
		receiveValue(t, second.disconnects)
	}
}

// Only unacknowledged data reveals that the peer's port is blocked. The peer has the handshake of release 0.4.0.
func TestDialedConnectionIsProbedWhileMessagesUseAnother(t *testing.T) {
	source, listener := startNode(t, TCPOptions{}), startListener(t, "127.0.0.1:0")
	const lowestInstanceID = "\x01\x00\x00\x00\x00\x00\x00\x00"
	const request, reply = peerMagic + "\x02\x00" + lowestInstanceID, "\x02" + lowestInstanceID
	readBytes := func(socket net.Conn, size int) []byte {
		data := make([]byte, size)
		requireSuccess(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		_, err := io.ReadFull(socket, data)
		requireSuccess(t, err)
		return data
	}
	incoming, err := net.Dial("tcp", source.address)
	requireSuccess(t, err)
	defer incoming.Close()
	_, err = io.WriteString(incoming, request)
	requireSuccess(t, err)
	readBytes(incoming, len(reply))
	for isRegistered := false; !isRegistered; time.Sleep(time.Millisecond) {
		_, isRegistered = source.incomingLinks.Load(linkKey{1, Replication})
	}
	source.Send(Replication, listener.Addr().String(), rawMessage("message"))
	dialed, err := listener.Accept()
	requireSuccess(t, err)
	defer dialed.Close()
	readBytes(dialed, len(request))
	_, err = io.WriteString(dialed, reply)
	requireSuccess(t, err)
	readBytes(incoming, frameHeaderSize+len("message"))
	if message, isValid := cutFrame(readBytes(dialed, frameHeaderSize)); !isValid {
		t.Fatalf("the dialed connection has the invalid frame %q, expected a probe", message)
	}
}
