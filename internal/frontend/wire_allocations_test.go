package frontend

import (
	"testing"

	"github.com/qcommit/qcommit/internal/api/payload"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestEstimateWorkDoesNotAllocate(t *testing.T) {
	request := &pb.Request{Commit: &pb.CommitRequest{SessionId: "s", Payload: payload.Append(nil, [][]byte{{1}})}}
	batch, err := (&pb.RequestBatch{Requests: []*pb.Request{request}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	if count := testing.AllocsPerRun(1000, func() { EstimateWork(batch) }); count != 0 {
		t.Errorf("EstimateWork made %v allocations, expected 0", count)
	}
}
