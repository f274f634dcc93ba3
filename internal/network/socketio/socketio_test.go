package socketio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

func connectPair(t *testing.T) (client net.Conn, server *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err == nil {
		server, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		socket.Close()
		server.Close()
	})
	return Wrap(socket), server
}

func TestTransfersBeyondTheSocketBuffersArriveWhole(t *testing.T) {
	client, server := connectPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		defer client.Close()
		for chunk := range slices.Chunk(expected, 100_000) {
			for part := range slices.Chunk(chunk, 30_000+int(chunk[0])*300) {
				if size, err := client.Write(part); size != len(part) || err != nil {
					t.Errorf("Write of %d bytes = %d, %v", len(part), size, err)
				}
			}
		}
	}()
	if actual, err := io.ReadAll(Wrap(server)); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("received %d bytes with error %v; expected the %d written ones", len(actual), err, len(expected))
	}
}

func TestErrorsAreThoseOfASocket(t *testing.T) {
	client, server := connectPair(t)
	buffer := make([]byte, 1)
	_ = client.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := client.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error after the deadline = %v", err)
	}
	_ = client.SetReadDeadline(time.Time{})
	_ = server.SetLinger(0)
	server.Close()
	if _, err := client.Read(buffer); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("error of a read after a reset = %v", err)
	}
	if size, err := client.Write(buffer); size != 0 || !errors.Is(err, syscall.EPIPE) {
		t.Errorf("Write after a reset = %d, %v", size, err)
	}
	client.Close()
	if _, err := client.Read(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error after Close = %v", err)
	}
}
