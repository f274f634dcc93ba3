package server

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// outageBackend completes no flush, like a node without its store.
type outageBackend struct{ *memoryBackend }

func (outageBackend) FlushPartition(
	ctx context.Context, _ *pb.FlushPartitionRequest,
) (*pb.FlushPartitionResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// Without timeout_ms, a node does not learn that a client has abandoned a flush, so
// flushes accumulate during an outage.
func TestWaitingFlushesDoNotStopOtherRequests(t *testing.T) {
	for _, mode := range []routing.Mode{routing.ModeDirect, routing.ModeGateway} {
		t.Run(mode.String(), func(t *testing.T) {
			f := startFixture(t, fixtureOptions{Backend: outageBackend{newMemoryBackend()}, ClientRouting: mode})
			var requests []*pb.Request
			for id := range uint64(capacity.CallCapacity/4 + 1) {
				requests = append(requests, &pb.Request{Id: id, FlushPartition: &pb.FlushPartitionRequest{}})
			}
			stream := f.openFramedStream("")
			sendRequests(t, stream, requests...)
			for id, response := range receiveResponses(t, stream, 1) {
				if response.Error.GetRetryAfterMs() == 0 {
					t.Errorf("flush %d got %v, expected a refusal with a retry hint", id, response)
				}
			}
			sendRequests(t, stream, &pb.Request{Stat: &pb.StatRequest{SessionId: "a"}})
			if response := receiveResponses(t, stream, 1)[0]; response.Error.GetCode() !=
				pb.ErrorCode_ERROR_CODE_NOT_FOUND {
				t.Errorf("a stat got %v, expected not_found", response)
			}
		})
	}
}
