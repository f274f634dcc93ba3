package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newCommit(id uint64, sessionID string, messages ...[]byte) *pb.Request {
	return &pb.Request{Id: id, Commit: &pb.CommitRequest{SessionId: sessionID, Messages: messages}}
}

func sendRequests(t testing.TB, stream pb.Sessions_StreamClient, requests ...*pb.Request) {
	t.Helper()
	requireNoError(t, stream.Send(&pb.RequestBatch{Requests: requests}))
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func TestStreamKeepsOrderAndContent(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stream := f.openStream("")
	const count = 3*frontend.MaxSubmissionCount + 1
	var requests []*pb.Request
	for id := range uint64(count) {
		requests = append(requests, newCommit(id, "a", fmt.Append(nil, id)))
	}
	sendRequests(t, stream, requests[:10]...)
	sendRequests(t, stream, requests[10:]...)
	sendRequests(t, stream, &pb.Request{Id: count, Read: &pb.ReadRequest{SessionId: "a"}})
	requireNoError(t, stream.CloseSend())
	responses := receiveResponses(t, stream, count+1)
	for id := range uint64(count) {
		if responses[id].Commit.GetFirstIndex() != id || string(responses[count].Read.Messages[id]) != fmt.Sprint(id) {
			t.Fatalf("request %d has the response %v and the message %q",
				id, responses[id], responses[count].Read.Messages[id])
		}
	}
	for {
		if _, err := stream.Recv(); errors.Is(err, io.EOF) {
			break
		} else {
			requireNoError(t, err)
		}
	}
	f.waitUntilReleased(t)
}

func TestStreamRefusesSingleRequests(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stream := f.openStream("")
	invalid, tooLarge := pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_TOO_LARGE
	expected := map[*pb.Request]pb.ErrorCode{
		{Id: 1}: invalid,
		{Id: 2, Stat: &pb.StatRequest{SessionId: "a"}, Read: &pb.ReadRequest{SessionId: "a"}}: invalid,
		{Id: 3, Commit: &pb.CommitRequest{SessionId: "a", Payload: []byte{99}}}:               invalid,
		{Id: 4, Read: &pb.ReadRequest{}}:                                                      invalid,
		newCommit(5, "\xff"):                                                                  invalid,
		newCommit(6, "a", make([]byte, backend.MaxCommitSize+1)):                              tooLarge,
		newCommit(7, "a", make([][]byte, backend.MaxMessageCount+1)...):                       tooLarge,
		newCommit(8, "a", make([][]byte, backend.MaxMessageCount)...):                         0,
	}
	for request, code := range expected {
		sendRequests(t, stream, request)
		if response := receiveResponses(t, stream, 1)[request.Id]; response == nil || response.Error.GetCode() != code {
			t.Errorf("request %d got %v, expected %s", request.Id, response, code.Name())
		}
	}
	_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{newCommit(9, "a", make([]byte, backend.MaxRequestSize))}})
	expectGRPCError(t, receiveUntilError(stream), tooLarge)
	f.waitUntilReleased(t)
}

func receiveUntilError(stream pb.Sessions_StreamClient) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
	}
}

func TestStreamIgnoresReservedClientID(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stream := f.openStream("")
	requireNoError(t, stream.Send(addReservedClientID(&pb.RequestBatch{})))
	if batch, err := stream.Recv(); err != nil || batch.SizeVT() != 0 {
		t.Fatalf("the ping got %v, %v", batch, err)
	}
	requireNoError(t, stream.Send(addReservedClientID(&pb.RequestBatch{Requests: []*pb.Request{newCommit(1, "a")}})))
	if response := receiveResponses(t, stream, 1)[1]; response.GetCommit() == nil {
		t.Fatalf("got %v, expected a commit response", response)
	}
}

func TestEachStreamHasOneClientKey(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	first, second := f.openStream(""), f.openStream("")
	for _, stream := range []pb.Sessions_StreamClient{first, second, first} {
		sendRequests(t, stream, newCommit(1, "a"))
		receiveResponses(t, stream, 1)
	}
	f.backend.update(func() {
		if keys := f.backend.clientKeys; keys[0] == keys[1] || keys[0] != keys[2] {
			t.Errorf("client keys = %v, expected only the first and the third to be equal", keys)
		}
	})
}

func TestStreamBoundsRequestCount(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() { f.backend.isPaused = true })
	stream := f.openStream("")
	var requests []*pb.Request
	for id := range uint64(2 * frontend.MaxStreamRequestCount) {
		requests = append(requests, newCommit(id, "a"))
	}
	sendRequests(t, stream, requests...)
	execution := f.limiter.Leader.Execution
	isAtLimit := func() bool { return f.backend.queuedCount+execution.CountWaiters() == frontend.MaxStreamRequestCount }
	f.backend.waitUntil(t, "the stream is full", isAtLimit)
	for range 3 {
		if batch, err := stream.Recv(); err != nil || batch.SizeVT() != 0 {
			t.Fatalf("got %v, %v; expected a heartbeat", batch, err)
		}
	}
	f.backend.waitUntil(t, "the count is at the limit", isAtLimit)
	f.backend.resume()
	receiveResponses(t, stream, len(requests))
}

func TestLargeCommitsAreBoundedAndDoNotBlockSmallOnes(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() { f.backend.isPaused = true })
	const streamCount, size = 16, 8 << 20
	large := newCommit(1, "large", newRandomBytes(size))
	var clients sync.WaitGroup
	for range streamCount {
		stream := f.openStream("")
		sendRequests(t, stream, large)
		clients.Go(func() { receiveResponses(t, stream, 1) })
	}
	class := f.limiter.Leader.Requests.GetClass(size)
	const admittedCount = (64 << 20) / size
	f.backend.waitUntil(t, "the other streams wait", func() bool {
		return f.backend.queuedCount == admittedCount && class.CountWaiters() == streamCount-admittedCount
	})
	sendRequests(t, f.openStream(""), newCommit(1, "small"))
	f.backend.waitUntil(t, "the small commit is submitted", func() bool {
		return f.backend.queuedCount == admittedCount+1
	})
	f.backend.resume()
	clients.Wait()
	f.waitUntilReleased(t)
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: time.Second})
	f.backend.update(func() { f.backend.sessions["a"] = &pb.ReadResponse{Messages: [][]byte{make([]byte, 4<<20)}} })
	var reads []*pb.Request
	for id := range uint64(200) {
		reads = append(reads, &pb.Request{Id: id, Read: &pb.ReadRequest{SessionId: "a"}})
	}
	sendRequests(t, f.openStream(""), reads...)
	waitUntil(t, "the connection is closed", func() bool {
		return strings.Contains(f.request("GET", "/metrics", nil).body, `reason="stalled"} 1`)
	})
	f.waitUntilReleased(t)
}

func TestReadsBeyondTheBudgetComplete(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() { f.backend.sessions["a"] = &pb.ReadResponse{Messages: [][]byte{make([]byte, 3<<20)}} })
	stream := f.openStream("")
	const count = 30
	for id := range uint64(count) {
		sendRequests(t, stream, &pb.Request{Id: id, Read: &pb.ReadRequest{SessionId: "a"}})
	}
	for id, response := range receiveResponses(t, stream, count) {
		if len(response.Read.GetMessages()) != 1 {
			t.Errorf("read %d failed: %v", id, response.Error)
		}
	}
	f.waitUntilReleased(t)
}

func TestShutdownAnswersWritesAndEndsLongPolls(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() { f.backend.isPaused = true })
	stream := f.openStream("")
	sendRequests(t, stream, newCommit(1, "a"), &pb.Request{
		Id: 2, Read: &pb.ReadRequest{SessionId: "a", AfterVersion: new(uint64), WaitMs: 60000},
	})
	var pending sync.WaitGroup
	pending.Go(func() {
		f.post("read", `{"session_id":"a","after_version":0,"wait_ms":60000}`).expect(t, 503, "unavailable")
	})
	pending.Go(func() { f.post("commit", `{"session_id":"b"}`).expect(t, 200, "version") })
	f.backend.waitUntil(t, "all requests arrive", func() bool {
		return f.backend.queuedCount == 2 && f.backend.pollCount == 2
	})
	pending.Go(func() { requireNoError(t, f.server.Shutdown(context.Background())) })
	if response := receiveResponses(t, stream, 1)[2]; response.GetError().GetCode() !=
		pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
		t.Errorf("the long poll got %v, expected unavailable", response)
	}
	f.backend.resume()
	if response := receiveResponses(t, stream, 1)[1]; response.GetCommit() == nil {
		t.Errorf("the commit got %v", response)
	}
	expectGRPCError(t, receiveUntilError(stream), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	pending.Wait()
}

func TestHealthAndReflection(t *testing.T) {
	connection := startFixture(t, fixtureOptions{}).dial("")
	health, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	if health.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		t.Errorf("health is %v, %v", health, err)
	}
	reflection, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	requireNoError(t, err)
	requireNoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{
			FileContainingSymbol: "qcommit.v1.Sessions",
		},
	}))
	if response, err := reflection.Recv(); response.GetFileDescriptorResponse() == nil {
		t.Errorf("reflection returned %v, %v", response, err)
	}
}

// addReservedClientID adds the field client_id, which the Go SDK of earlier releases sends.
func addReservedClientID(batch *pb.RequestBatch) *pb.RequestBatch {
	batch.ProtoReflect().SetUnknown(protowire.AppendFixed64(protowire.AppendTag(nil, 2, protowire.Fixed64Type), 7))
	return batch
}
