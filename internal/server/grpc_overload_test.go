package server

import (
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A refusal would let the later writes of a client without preceding_commit_ids overtake the refused one.
func TestGRPCStreamIsDelayedAtItsConcurrencyLimit(t *testing.T) {
	const backlog = 1000
	f := startSecuredFixture(t)
	tenant := f.server.tenants.GetTenant("writer")
	exceedConcurrencyLimit(tenant, backlog)
	var requests []*pb.Request
	for id := range uint64(backlog) {
		requests = append(requests, newCommit(id, "a", []byte("message")))
	}
	stream := f.openStream(f.tokens["writer"])
	sendRequests(t, stream, requests...)
	for deadline := time.Now().Add(2 * heartbeatInterval); time.Now().Before(deadline); {
		batch, err := stream.Recv()
		requireNoError(t, err)
		if len(batch.Responses) > 0 {
			t.Fatalf("got %v at the limit, expected only heartbeats", batch.Responses[0])
		}
	}
	tenant.Release(backlog)
	for id, response := range receiveResponses(t, stream, backlog) {
		if response.Commit.GetNextIndex() != id+1 {
			t.Fatalf("commit %d got %v", id, response)
		}
	}
}
