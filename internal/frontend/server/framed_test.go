package server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	grpcapi "github.com/qcommit/qcommit/internal/frontend/grpc"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// framedStream gives a connection of the framed protocol the methods of a gRPC stream.
type framedStream struct {
	pb.Sessions_StreamClient
	socket net.Conn
	frames chan []byte
}

func (f *fixture) openFramedStream(token string) framedStream {
	return f.openFramedStreamWith(&pb.Hello{Token: token, GatewaySeed: 1})
}

func (f *fixture) openFramedStreamWith(hello *pb.Hello) framedStream {
	socket, _, err := framing.Dial(f.t.Context(), f.grpcAddress, f.tls, hello)
	requireNoError(f.t, err)
	stream := framedStream{socket: socket, frames: make(chan []byte, 10_000)}
	f.t.Cleanup(func() {
		close(stream.frames)
		socket.Close()
	})
	go func() {
		for frame := range stream.frames {
			_, _ = socket.Write(frame) // Recv reports a failure.
		}
	}()
	return stream
}

func (s framedStream) Send(batch *pb.RequestBatch) error {
	s.frames <- framing.AppendFrame(nil, batch)
	return nil
}

func (s framedStream) Recv() (*pb.ResponseBatch, error) {
	batch := new(pb.ResponseBatch)
	err := framing.ReadMessage(s.socket, 1<<30, batch)
	if batch.Error != nil {
		err = grpcapi.ConvertError(batch.Error)
	}
	return batch, err
}

func (s framedStream) CloseSend() error { return s.socket.Close() }

// fixture.openStream selects the protocol by the name of this test.
func TestFramedProtocol(t *testing.T) {
	t.Run("refusals", TestStreamRefusesSingleRequests)
	t.Run("reserved client ID", TestStreamIgnoresReservedClientID)
	t.Run("request count", TestStreamBoundsRequestCount)
	t.Run("waiting writes", TestWaitingWritesAreServedInOrder)
	t.Run("large commits", TestLargeCommitsAreBoundedAndDoNotBlockSmallOnes)
	t.Run("client that does not read", TestClientThatDoesNotReadIsDisconnected)
	t.Run("reads beyond the budget", TestReadsBeyondTheBudgetComplete)
	t.Run("shutdown", TestShutdownAnswersWritesAndEndsLongPolls)
}

func TestFramesKeepOrderHoweverTheyAreDivided(t *testing.T) {
	secured := startSecuredFixture(t)
	for token, f := range map[string]*fixture{
		"": startFixture(t, fixtureOptions{}), secured.tokens["writer"]: secured.fixture,
	} {
		const count = 600
		stream := f.openFramedStream(token)
		var input []byte
		var messages [][]byte
		for id := range uint64(count) {
			messages = append(messages, newRandomBytes(rand.N(1<<rand.N(19))))
			input = framing.AppendFrame(input, &pb.RequestBatch{
				Requests: []*pb.Request{newCommit(id, "a", messages[id])},
			})
		}
		for len(input) > 0 {
			size := min(len(input), 1+rand.N(1<<rand.N(20)))
			_, err := stream.socket.Write(input[:size])
			requireNoError(t, err)
			input = input[size:]
			time.Sleep(rand.N(200 * time.Microsecond))
		}
		receiveResponses(t, stream, count)
		sendRequests(t, stream, &pb.Request{Read: &pb.ReadRequest{SessionId: "a"}})
		actual := receiveResponses(t, stream, 1)[0].Read.GetMessages()
		if len(actual) != count || !bytes.Equal(bytes.Join(actual, nil), bytes.Join(messages, nil)) {
			t.Fatalf("the %d stored messages differ from the %d sent ones", len(actual), count)
		}
		f.waitUntilReleased(t)
	}
}

func TestFramedProtocolChecksTokens(t *testing.T) {
	f := startSecuredFixture(t)
	for _, token := range []string{"", f.tokens["unknown"]} {
		_, _, err := framing.Dial(t.Context(), f.grpcAddress, f.tls, &pb.Hello{Token: token, RequestsRoutes: true})
		if backend.ConvertError(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
			t.Errorf("token %q: %v", token, err)
		}
	}
	_, _, err := framing.Dial(t.Context(), f.grpcAddress, nil, &pb.Hello{Token: f.tokens["writer"]})
	if !errors.Is(err, framing.ErrHandshake) {
		t.Errorf("without TLS: %v", err)
	}
	for _, name := range []string{"reader", "tenant"} {
		stream := f.openFramedStream(f.tokens[name])
		sendRequests(t, stream, newCommit(0, "a"))
		response := receiveResponses(t, stream, 1)[0]
		if response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("the commit of %s got %v", name, response)
		}
	}
}

func TestIncompleteFrameIsDisconnected(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: 2 * time.Second})
	frame := framing.AppendFrame(nil, &pb.RequestBatch{Requests: []*pb.Request{newCommit(0, "a", make([]byte, 1<<20))}})
	sizes := []int{1, 100, len(frame) - 1}
	for _, size := range sizes {
		f.openFramedStream("").frames <- frame[:size]
	}
	waitUntil(t, "the connections are closed", func() bool {
		expected := fmt.Sprint(`{protocol="stream",reason="stalled"} `, len(sizes))
		return strings.Contains(f.request("GET", "/metrics", nil).body, expected)
	})
	f.waitUntilReleased(t)
}

// FuzzFramedConnection requires that any input ends with a closed connection and no reserved memory.
func FuzzFramedConnection(f *testing.F) {
	node := startFixture(f, fixtureOptions{})
	hello := framing.AppendFrame(nil, &pb.Hello{RequestsRoutes: true})
	requests := []*pb.Request{newCommit(1, "a", []byte("b")), {Id: 2, Read: &pb.ReadRequest{SessionId: "b"}}}
	f.Add(framing.AppendFrame(hello, addReservedClientID(&pb.RequestBatch{Requests: requests})))
	f.Fuzz(func(t *testing.T, input []byte) {
		socket, err := net.Dial("tcp", node.grpcAddress)
		requireNoError(t, err)
		defer socket.Close()
		// The node may reset the connection at any point.
		_, _ = socket.Write(append([]byte(framing.Magic), input...))
		_ = socket.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(io.Discard, socket)
		node.server.framedConnections.WaitUntilEmpty()
		node.waitUntilReleased(t)
	})
}
