package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var skewedClusterTime = time.Date(2020, time.January, 2, 3, 4, 5, 6000, time.UTC).UnixMicro()

// skewedBackend refuses every commit ID that is not dated skewedClusterTime. That includes an ID without a time,
// whose retry a leader would apply again after a suspension of the sender's clocks.
type skewedBackend struct {
	*memoryBackend
	timeError *pb.Error
}

func (b skewedBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, func(writes []backend.Write, sink backend.Sink) {
		if writes[0].CommitIDTime == skewedClusterTime {
			b.SubmitWrites(writes, sink)
			return
		}
		response := &pb.Response{Id: writes[0].RequestID, Error: b.timeError}
		deliverResponses(sink, &pb.ResponseBatch{Responses: []*pb.Response{response}})
	}, b.Read)
}

func TestWriteWithoutCommitIDSurvivesWrongClock(t *testing.T) {
	for _, timeError := range []*pb.Error{
		backend.NewInvalidArgumentError("commit_id is dated 2100, after %s; correct the clock",
			backend.FormatClusterTime(skewedClusterTime)),
		newExpiration(),
	} {
		leader := startFixture(t, fixtureOptions{
			Backend: skewedBackend{newMemoryBackend(), timeError},
		})
		follower := startFixture(t, fixtureOptions{GetRoutes: leader.getRoutes})
		redirect := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}
		follower.backend.update(func() { follower.backend.refusal = redirect })
		for _, f := range []*fixture{leader, follower} {
			f.post("commit", `{"session_id":"a","messages":[1]}`).expect(t, 200, `"next_index":1`)
			f.post("commit", `{"session_id":"a","expected_version":0}`).expect(t, 409, "version_conflict")
			f.post("delete", `{"session_id":"a"}`).expect(t, 200, `"deleted":true`)
		}
	}
}

func newExpiration() *pb.Error {
	return &pb.Error{
		Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, IsExpired: true,
		Message: "commit_id was created at 2000, before " + backend.FormatClusterTime(skewedClusterTime),
	}
}

// interruptedBackend reports an unknown outcome for its first write.
type interruptedBackend struct {
	skewedBackend
	hasReceivedWrite atomic.Bool
}

func (b *interruptedBackend) Submit(submissions ...backend.Submission) {
	target := b.skewedBackend
	if len(submissions) > 0 && len(submissions[0].Writes) > 0 && !b.hasReceivedWrite.Swap(true) {
		target.timeError = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}
	}
	target.Submit(submissions...)
}

// A node whose clocks stop in a suspension measures no delay between the first attempt and the expiration.
func TestGeneratedIDIsNotReplacedAfterUnknownOutcome(t *testing.T) {
	for _, mode := range []routing.Mode{routing.ModeDirect, routing.ModeGateway} {
		leader := startFixture(t, fixtureOptions{
			Backend: &interruptedBackend{skewedBackend: skewedBackend{newMemoryBackend(), newExpiration()}},
		})
		nextHop := leader
		if mode == routing.ModeGateway {
			nextHop = startGateway(t, leader)
		}
		follower := startFixture(t, fixtureOptions{GetRoutes: nextHop.getRoutes})
		redirect := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}
		follower.backend.update(func() { follower.backend.refusal = redirect })
		follower.post("commit", `{"session_id":"a","messages":[1]}`).expect(t, 504, "an earlier attempt may have")
	}
}
