package grpc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newTestPool(t *testing.T, limit int) *sockets.Pool {
	pipeline := frontend.New(frontend.Options{
		Runtime: sched.NewSystemRuntime(), GetRoutes: func() *pb.Routes { return nil },
		Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(func() { pipeline.Close(context.Background()) })
	return sockets.NewPool(pipeline, limit, nil)
}

func TestBlockedWriteStopsInputAndThenClosesTheConnection(t *testing.T) {
	set := newTestPool(t, 2).AddSet(report.ProtocolGRPC, 2)
	local, remote := net.Pipe()
	connection := &boundedConnection{Connection: set.Track(local), stallTimeout: time.Hour}
	defer connection.Close()
	go func() { _, _ = connection.Write([]byte{0}) }()
	for !connection.isWriting.Load() {
		time.Sleep(time.Millisecond)
	}
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	if err := remote.SetWriteDeadline(time.Now().Add(200 * time.Millisecond)); err != nil {
		t.Fatal(err)
	}
	if size, err := remote.Write(make([]byte, 4*maxInputPerWrite)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the client wrote %d bytes with error %v; expected a timeout", size, err)
	}

	local, _ = net.Pipe()
	expiring := &boundedConnection{Connection: set.Track(local), stallTimeout: time.Millisecond}
	if _, err := expiring.Write([]byte{0}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the blocked write returned %v; expected a closed connection", err)
	}
}

// expiredStream queues each message without writing it. Its context has ended.
type expiredStream struct{ grpc.ServerStream }

func (expiredStream) SendMsg(any) error { return nil }

func (expiredStream) Context() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 0)
	defer cancel()
	return ctx
}

func TestExpiryOfAQueuedResponseIsNoRefusal(t *testing.T) {
	set := newTestPool(t, 1).AddSet(report.ProtocolGRPC, 1)
	local, _ := net.Pipe()
	connection := &boundedConnection{Connection: set.Track(local)}
	defer connection.Close()
	call := &serverCall{ServerStream: expiredStream{}, connection: connection, stallTimeout: time.Hour}
	if err := call.send(&pb.CommitResponse{Version: 1}); err != nil {
		t.Errorf("a successful commit ends with %v", ConvertError(err))
	}
}
