package server

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// startCall sends only the headers of a call.
func startCall(t *testing.T, connection *grpc.ClientConn, method string) grpc.ClientStream {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	t.Cleanup(cancel)
	call, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	requireNoError(t, err)
	return call
}

func TestAdminCallIsRefusedBeforeItsRequest(t *testing.T) {
	f := startSecuredFixture(t)
	for name, expected := range map[string]pb.ErrorCode{
		"missing": pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "writer": pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
	} {
		call := startCall(t, f.dial(f.tokens[name]), pb.Admin_Split_FullMethodName)
		expectGRPCError(t, call.RecvMsg(new(pb.SplitResponse)), expected)
	}
}

func TestHealthCallsAreBounded(t *testing.T) {
	f := startSecuredFixture(t)
	watchHealth := func(connection *grpc.ClientConn, service string) error {
		request := &health.HealthCheckRequest{Service: service}
		watch, err := health.NewHealthClient(connection).Watch(t.Context(), request)
		if err == nil {
			_, err = watch.Recv()
		}
		return err
	}
	connection := f.dial("")
	expectGRPCError(t, watchHealth(connection, strings.Repeat("x", 100_000)), pb.ErrorCode_ERROR_CODE_TOO_LARGE)
	var err error
	for count := 0; err == nil && count < maxConnectionStreams-1; count++ {
		err = watchHealth(connection, "")
	}
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	requireNoError(t, watchHealth(f.dial(""), ""))
	_, err = pb.NewAdminClient(f.dial(f.tokens["operator"])).Split(t.Context(), &pb.SplitRequest{})
	requireNoError(t, err)
}

func TestInputAfterUnaryRequestIsRefused(t *testing.T) {
	f := startFixture(t, Options{})
	for method, request := range map[string]any{
		pb.Sessions_Read_FullMethodName:    &pb.ReadRequest{SessionId: "a", AfterVersion: new(uint64), WaitMs: 1},
		pb.Sessions_Commit_FullMethodName:  newCommit(0, "b", make([]byte, 2*headSize)).Commit,
		health.Health_Watch_FullMethodName: &health.HealthCheckRequest{},
	} {
		call := startCall(t, f.dial(""), method)
		requireNoError(t, call.SendMsg(request))
		requireNoError(t, call.SendMsg(request))
		expectGRPCError(t, call.RecvMsg(new(pb.SplitResponse)), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	}
	f.waitUntilReleased(t)
}

// stalledReader is a connection that stops reading after remainingSize bytes, until ctx ends.
type stalledReader struct {
	net.Conn
	ctx           context.Context
	remainingSize atomic.Int64
}

func (r *stalledReader) Read(buffer []byte) (int, error) {
	if r.remainingSize.Load() <= 0 {
		<-r.ctx.Done()
		return 0, io.EOF
	}
	size, err := r.Conn.Read(buffer)
	r.remainingSize.Add(-int64(size))
	return size, err
}

// dialStalled returns a client that stops reading during its first response of messageSize bytes.
func (f *fixture) dialStalled(messageSize int, windowSize int32) (pb.SessionsClient, *stalledReader) {
	page := &pb.ReadResponse{Messages: [][]byte{make([]byte, messageSize)}}
	f.backend.update(func() { f.backend.sessions["a"] = page })
	socket, err := net.Dial("tcp", f.grpcAddress)
	requireNoError(f.t, err)
	reader := &stalledReader{Conn: socket, ctx: f.t.Context()}
	reader.remainingSize.Store(4096)
	connection, err := grpc.NewClient("passthrough:///"+f.grpcAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*messageSize)),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return reader, nil }))
	requireNoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	return pb.NewSessionsClient(connection), reader
}

func TestUnreadSmallResponsesKeepTheirReservations(t *testing.T) {
	const messageSize, callCount = 40_000, 20
	f := startFixture(t, Options{StallTimeout: time.Hour})
	sessions, socket := f.dialStalled(messageSize, 64<<10)
	for range callCount {
		go func() { _, _ = sessions.Read(t.Context(), &pb.ReadRequest{SessionId: "a"}) }()
	}
	waitUntil(t, "the responses beyond the window are reserved", func() bool {
		return f.server.unaryResources.responses[0].getHeldCost() >= (callCount-3)*messageSize
	})
	socket.Close()
	f.waitUntilReleased(t)
}

func TestCanceledReadKeepsItsReservationWhileTheWriterIsBlocked(t *testing.T) {
	const messageSize = 16 << 20
	f := startFixture(t, Options{StallTimeout: time.Hour})
	sessions, socket := f.dialStalled(messageSize, 1<<30)
	large := f.server.unaryResources.responses[2]
	go func() { _, _ = sessions.Read(t.Context(), &pb.ReadRequest{SessionId: "a"}) }()
	waitUntil(t, "the client has stalled", func() bool { return socket.remainingSize.Load() <= 0 })
	// A cancellation frees the second response only until the first one has filled the socket.
	waitUntil(t, "a canceled read keeps its reservation", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = sessions.Read(ctx, &pb.ReadRequest{SessionId: "a"}) }()
		waitUntil(t, "both responses are reserved", func() bool { return large.getHeldCost() >= 2*messageSize })
		time.Sleep(2 * waiterCheckInterval)
		cancel()
		time.Sleep(4 * waiterCheckInterval)
		return large.getHeldCost() >= 2*messageSize
	})
	socket.Close()
	f.waitUntilReleased(t)
}

func TestBlockedWriteStopsInputAndThenClosesTheConnection(t *testing.T) {
	set := (&connectionPool{limit: 2}).addSet(2, slog.New(slog.DiscardHandler), newMetrics(nil, nil), protocolGRPC)
	local, remote := net.Pipe()
	connection := &grpcConnection{trackedConnection: set.track(local), stallTimeout: time.Hour}
	defer connection.Close()
	go func() { _, _ = connection.Write([]byte{0}) }()
	waitUntil(t, "the write has started", connection.isWriting.Load)
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	requireNoError(t, remote.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if size, err := remote.Write(make([]byte, 4*maxInputPerWrite)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the client wrote %d bytes with error %v; expected a timeout", size, err)
	}

	local, _ = net.Pipe()
	expiring := &grpcConnection{trackedConnection: set.track(local), stallTimeout: time.Millisecond}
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
	set := (&connectionPool{limit: 1}).addSet(1, slog.New(slog.DiscardHandler), newMetrics(nil, nil), protocolGRPC)
	local, _ := net.Pipe()
	connection := &grpcConnection{trackedConnection: set.track(local)}
	defer connection.Close()
	call := &grpcCall{ServerStream: expiredStream{}, connection: connection, stallTimeout: time.Hour}
	if err := call.send(&pb.CommitResponse{Version: 1}); err != nil {
		t.Errorf("a successful commit ends with %v", convertToGRPCError(err))
	}
}

func TestUnknownFieldsAreNotForwarded(t *testing.T) {
	leader := startFixture(t, Options{})
	follower := startFixture(t, Options{GetRoutes: leader.getRoutes})
	follower.backend.update(func() { follower.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
	request := &pb.DeleteRequest{SessionId: "a"}
	tag := protowire.AppendTag(nil, 1000, protowire.BytesType)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, backend.MaxRequestSize-10)))
	_, err := pb.NewSessionsClient(follower.dial("")).Delete(t.Context(), request)
	requireNoError(t, err)
}

func TestCallsWithoutARequestAreBounded(t *testing.T) {
	f := startFixture(t, Options{StallTimeout: time.Hour})
	otherCalls, _ := f.server.sessionCalls.tryAcquire(admission.Key{Token: "other"}, callCapacity-1)
	defer otherCalls.release()
	startCall(t, f.dial(""), pb.Sessions_Stream_FullMethodName)
	waitUntil(t, "the idle stream is counted", func() bool {
		return f.server.sessionCalls.getHeldCost() == callCapacity
	})
	call := startCall(t, f.dial(""), pb.Sessions_Stat_FullMethodName)
	expectGRPCError(t, call.RecvMsg(new(pb.StatResponse)), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestBlockedStreamsReserveTheirWindows(t *testing.T) {
	f := startFixture(t, Options{})
	other, unreadInput := admission.Key{Token: "other"}, f.server.unreadInput
	otherInput, _ := unreadInput.tryAcquire(other, unreadInputCapacity-streamWindowSize)
	defer otherInput.release()
	otherExecution, _ := f.server.streamResources.execution.tryAcquire(other, admission.ExecutionCapacity)
	openBlockedStream := func() pb.Sessions_StreamClient {
		stream := f.openStream("")
		sendRequests(t, stream, newCommit(0, "a"))
		sendRequests(t, stream, newCommit(1, "a"))
		return stream
	}
	first := openBlockedStream()
	waitUntil(t, "the window is reserved", func() bool { return unreadInput.getHeldCost() == unreadInputCapacity })
	second := openBlockedStream()
	// These exceed the window, so they are sent only once the node discards the input.
	for id := range uint64(3) {
		sendRequests(t, second, newCommit(2+id, "a", make([]byte, streamWindowSize)))
	}
	otherExecution.release()
	receiveResponses(t, first, 2)
	expectGRPCError(t, receiveUntilError(second), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}
