package frontend

import (
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/frontend/subscription"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The second round exceeds the capacity for execution, so the dispatcher starts some of its writes.
func TestLargeCommitIsValidatedOnItsOwnTaskInOrder(t *testing.T) {
	for _, roundCount := range []int{1, 20} {
		runPipeline(t, 1, func(f *fixture) {
			stream, compressed := f.openStream(), payload.Append(nil, [][]byte{make([]byte, 128<<10)})
			processor, _ := f.pipeline.Limiter.Validations.TryAcquire(admission.Key{Token: "node"}, 1)
			var expectedSizes, sizes []uint32
			for id := range uint64(roundCount) {
				large, other := newCommit(4*id+1, 60_000), newCommit(4*id+3, 60_000)
				large.Commit.Payload, other.Commit.SessionId = compressed, "b"
				f.sendRequests(stream, newCommit(4*id, 60_000), large, newCommit(4*id+2, 60_000), other)
				expectedSizes = append(expectedSizes, 0, 128<<10, 0)
			}
			if roundCount == 1 {
				f.sleep(time.Second)
				if len(f.writes) != 2 || f.writes[1].SessionID != "b" {
					t.Errorf("%d writes were submitted; expected the first one and that to session b", len(f.writes))
				}
			}
			processor.Release()
			f.receiveResponses(stream, 4*roundCount)
			for _, write := range f.writes {
				if write.SessionID == "a" {
					sizes = append(sizes, write.MessagesSize)
				}
			}
			if !slices.Equal(sizes, expectedSizes) {
				t.Errorf("the writes have the sizes %v; expected %v", sizes, expectedSizes)
			}
		})
	}
}

func TestPushWaitsOnlyForTheResponseOfItsSubscription(t *testing.T) {
	runPipeline(t, 1, func(f *fixture) {
		stream := f.openStream()
		queueLargeResult := func(id uint64, isSubscribed bool) {
			stream.outbox.queueQueryResult(queryResult{
				&pb.Response{Id: id, IsSubscribed: isSubscribed}, &reservation{size: maxBatchQuerySize},
			})
		}
		queueLargeResult(0, false)
		relay := stream.outbox.outlet.AddRelay(subscription.Request{ID: 1, Credit: 1 << 20})
		relay.ActivateRelay(func() {}, func(isSubscribed bool) { queueLargeResult(1, isSubscribed) })
		relay.Push(&pb.Push{Read: new(pb.ReadResponse)})
		for id := range uint64(3) {
			batch := stream.TakeBatch()
			queueLargeResult(2*id+2, true) // The queue never becomes empty.
			queueLargeResult(2*id+3, false)
			if hasPush := len(batch.ProtoReflect().GetUnknown()) > 0; hasPush != (id == 1) {
				t.Errorf("the batch of response %d has a push: %t; expected it with response 1", id, hasPush)
			}
			stream.ReleaseBatch()
		}
		stream.Close()
	})
}
