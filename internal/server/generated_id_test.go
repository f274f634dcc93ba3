package server

import (
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// skewedBackend refuses every commit ID with a time, and every write without an age.
type skewedBackend struct {
	*memoryBackend
	timeError *pb.Error
}

func (b skewedBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, func(writes []backend.Write, sink backend.Sink) {
		if writes[0].CommitIDTime == 0 && !writes[0].FirstSendTime.IsZero() {
			b.SubmitWrites(writes, sink)
			return
		}
		sink.Deliver(&pb.ResponseBatch{Responses: []*pb.Response{{Id: writes[0].RequestID, Error: b.timeError}}})
	}, b.Read)
}

func TestWriteWithoutCommitIDSurvivesWrongClock(t *testing.T) {
	for _, timeError := range []*pb.Error{
		backend.NewInvalidArgumentError("commit_id is dated 2100"),
		{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, IsExpired: true},
	} {
		leader := startFixture(t, Options{Backend: skewedBackend{newMemoryBackend(), timeError}})
		follower := startFixture(t, Options{GetRoutes: leader.getRoutes})
		redirect := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}
		follower.backend.update(func() { follower.backend.refusal = redirect })
		for _, f := range []*fixture{leader, follower} {
			f.post("commit", `{"session_id":"a","messages":[1]}`).expect(t, 200, `"next_index":1`)
			f.post("commit", `{"session_id":"a","expected_version":0}`).expect(t, 409, "version_conflict")
			f.post("delete", `{"session_id":"a"}`).expect(t, 200, `"deleted":true`)
		}
	}
}
