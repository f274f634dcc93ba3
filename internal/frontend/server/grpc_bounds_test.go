package server

import (
	"context"
	"io"
	"net"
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
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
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
	f := startFixture(t, fixtureOptions{})
	for method, request := range map[string]any{
		pb.Sessions_Read_FullMethodName:    &pb.ReadRequest{SessionId: "a", AfterVersion: new(uint64), WaitMs: 1},
		pb.Sessions_Commit_FullMethodName:  newCommit(0, "b", make([]byte, 2*sockets.HeadSize)).Commit,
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
	f := startFixture(t, fixtureOptions{StallTimeout: time.Hour})
	sessions, socket := f.dialStalled(messageSize, 64<<10)
	for range callCount {
		go func() { _, _ = sessions.Read(t.Context(), &pb.ReadRequest{SessionId: "a"}) }()
	}
	waitUntil(t, "the responses beyond the window are reserved", func() bool {
		return f.limiter.Entry.Responses[0].GetHeldCost() >= (callCount-3)*messageSize
	})
	socket.Close()
	f.waitUntilReleased(t)
}

func TestCanceledReadKeepsItsReservationWhileTheWriterIsBlocked(t *testing.T) {
	const messageSize = 16 << 20
	f := startFixture(t, fixtureOptions{StallTimeout: time.Hour})
	sessions, socket := f.dialStalled(messageSize, 1<<30)
	large := f.limiter.Entry.Responses[2]
	go func() { _, _ = sessions.Read(t.Context(), &pb.ReadRequest{SessionId: "a"}) }()
	waitUntil(t, "the client has stalled", func() bool { return socket.remainingSize.Load() <= 0 })
	// A cancellation frees the second response only until the first one has filled the socket.
	waitUntil(t, "a canceled read keeps its reservation", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = sessions.Read(ctx, &pb.ReadRequest{SessionId: "a"}) }()
		waitUntil(t, "both responses are reserved", func() bool { return large.GetHeldCost() >= 2*messageSize })
		time.Sleep(2 * timeouts.AdmissionCheckInterval)
		cancel()
		time.Sleep(4 * timeouts.AdmissionCheckInterval)
		return large.GetHeldCost() >= 2*messageSize
	})
	socket.Close()
	f.waitUntilReleased(t)
}

func TestUnknownFieldsAreNotForwarded(t *testing.T) {
	leader := startFixture(t, fixtureOptions{})
	follower := startFixture(t, fixtureOptions{GetRoutes: leader.getRoutes})
	follower.backend.update(func() { follower.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
	request := &pb.DeleteRequest{SessionId: "a"}
	tag := protowire.AppendTag(nil, 1000, protowire.BytesType)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, backend.MaxRequestSize-10)))
	_, err := pb.NewSessionsClient(follower.dial("")).Delete(t.Context(), request)
	requireNoError(t, err)
}

func TestCallsWithoutARequestAreBounded(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: time.Hour})
	otherCalls, _ := f.limiter.SessionCalls.TryAcquire(admission.Key{Token: "other"}, capacity.CallCapacity-1)
	defer otherCalls.Release()
	startCall(t, f.dial(""), pb.Sessions_Stream_FullMethodName)
	waitUntil(t, "the idle stream is counted", func() bool {
		return f.limiter.SessionCalls.GetHeldCost() == capacity.CallCapacity
	})
	call := startCall(t, f.dial(""), pb.Sessions_Stat_FullMethodName)
	expectGRPCError(t, call.RecvMsg(new(pb.StatResponse)), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestBlockedStreamsReserveTheirWindows(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	other, unreadInput := admission.Key{Token: "other"}, f.limiter.UnreadInput
	otherInput, _ := unreadInput.TryAcquire(other, capacity.UnreadInputCapacity-streamWindowSize)
	defer otherInput.Release()
	otherExecution, _ := f.limiter.Leader.Execution.TryAcquire(other, admission.ExecutionCapacity)
	openBlockedStream := func() pb.Sessions_StreamClient {
		stream := f.openStream("")
		sendRequests(t, stream, newCommit(0, "a"))
		sendRequests(t, stream, newCommit(1, "a"))
		return stream
	}
	first := openBlockedStream()
	waitUntil(t, "the window is reserved", func() bool {
		return unreadInput.GetHeldCost() == capacity.UnreadInputCapacity
	})
	second := openBlockedStream()
	// These exceed the window, so they are sent only once the node discards the input.
	for id := range uint64(3) {
		sendRequests(t, second, newCommit(2+id, "a", make([]byte, streamWindowSize)))
	}
	otherExecution.Release()
	receiveResponses(t, first, 2)
	expectGRPCError(t, receiveUntilError(second), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}
