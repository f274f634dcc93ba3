package server

import (
	"context"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// outageBackend completes no flush, like a node without its store.
type outageBackend struct{ *memoryBackend }

func (outageBackend) FlushPartition(ctx context.Context, _ *pb.FlushPartitionRequest) (*pb.FlushPartitionResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// A node does not learn that a client has abandoned a flush, so flushes accumulate during an outage.
func TestWaitingFlushesDoNotStopOtherRequests(t *testing.T) {
	for _, routing := range []Routing{RoutingDirect, RoutingGateway} {
		t.Run(routing.String(), func(t *testing.T) {
			f := startFixture(t, Options{Backend: outageBackend{newMemoryBackend()}, ClientRouting: routing})
			const freeCount = 100
			f.server.calls.TryAcquire(maxConcurrentCalls - freeCount)
			f.server.flushes.TryAcquire(maxConcurrentFlushes - freeCount)
			var requests []*pb.Request
			for id := range uint64(freeCount + 1) {
				requests = append(requests, &pb.Request{Id: id, FlushPartition: &pb.FlushPartitionRequest{}})
			}
			stream := f.openFramedStream("")
			sendRequests(t, stream, requests...)
			for id, response := range receiveResponses(t, stream, 1) {
				if response.Error.GetRetryAfterMs() == 0 {
					t.Errorf("flush %d got %v, expected a refusal with a retry hint", id, response)
				}
			}
			other := f.openFramedStream("")
			sendRequests(t, other, &pb.Request{Stat: &pb.StatRequest{SessionId: "a"}})
			if response := receiveResponses(t, other, 1)[0]; response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
				t.Errorf("a stat got %v, expected not_found", response)
			}
		})
	}
}
