package portshare

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"
)

func TestSilentConnectionsYieldToNewOnes(t *testing.T) {
	source, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := NewListener(source)
	listener.pending.slots = make(chan struct{}, 4)
	go listener.Run(t.Context(), 'x', func(_ context.Context, socket net.Conn) {
		defer socket.Close()
		_, _ = io.CopyN(socket, socket, 1)
	}, slog.New(slog.DiscardHandler))
	var sockets []net.Conn
	for range 10 {
		socket, err := net.Dial("tcp", source.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		_ = socket.SetDeadline(time.Now().Add(firstByteTimeout * 9 / 10))
		sockets = append(sockets, socket)
	}
	buffer := []byte{'x'}
	for index, socket := range sockets[:6] {
		if _, err := socket.Read(buffer); !errors.Is(err, io.EOF) {
			t.Fatalf("connection %d got %v, expected EOF", index, err)
		}
	}
	for _, socket := range sockets[6:] {
		_, _ = socket.Write(buffer)
		if _, err := socket.Read(buffer); err != nil {
			t.Fatalf("one of the newest connections got %v", err)
		}
	}
}

func TestConnectionsStayBoundedAfterTheirFirstByte(t *testing.T) {
	for name, firstByte := range map[string]string{"in a handshake": "x", "waiting for Accept": "y"} {
		t.Run(name, func(t *testing.T) {
			const limit, connectionCount = 4, 10
			source, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			listener := NewListener(source)
			listener.pending.slots = make(chan struct{}, limit)
			go listener.Run(t.Context(), 'x', func(ctx context.Context, socket net.Conn) {
				<-ctx.Done()
				socket.Close()
			}, slog.New(slog.DiscardHandler))
			var sockets []net.Conn
			for range connectionCount {
				socket, err := net.Dial("tcp", source.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer socket.Close()
				_ = socket.SetDeadline(time.Now().Add(firstByteTimeout * 9 / 10))
				_, _ = io.WriteString(socket, firstByte)
				sockets = append(sockets, socket)
			}
			for index, socket := range sockets[:connectionCount-limit] {
				if _, err := socket.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
					t.Fatalf("connection %d got %v, expected EOF or a reset", index, err)
				}
			}
		})
	}
}
