package server

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// followerReads answers every read with NOT_LEADER at once.
type followerReads struct{ *memoryBackend }

func (b followerReads) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, b.SubmitWrites, b.Read)
}

func (followerReads) Read(context.Context, *pb.ReadRequest) (*pb.ReadResponse, error) {
	return nil, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}
}

// startFollower returns a node that forwards every read to f.
func (f securedFixture) startFollower() *fixture {
	config, err := security.Load(f.directory)
	requireNoError(f.t, err)
	reads := followerReads{newMemoryBackend()}
	return startFixture(f.t, fixtureOptions{Security: config, GetRoutes: f.getRoutes, Backend: reads})
}

func TestCanceledLongPollReleasesCapacityAtTheLeader(t *testing.T) {
	leader := startSecuredFixture(t)
	sessions := pb.NewSessionsClient(leader.startFollower().dial(leader.tokens["reader"]))
	ctx, cancel := context.WithCancel(t.Context())
	poll := &pb.ReadRequest{SessionId: "a", AfterVersion: new(uint64), WaitMs: 60_000}
	go func() { _, _ = sessions.Read(ctx, poll) }()
	leader.backend.waitUntil(t, "the long poll waits", func() bool { return leader.backend.pollCount > 0 })
	cancel()
	leader.waitUntilReleased(t)
}

func TestForwardedLongPollTakesTheCapacityOfItsToken(t *testing.T) {
	leader := startSecuredFixture(t)
	key := admission.Key{Token: "node", Group: report.OperationLongPoll}
	nodeCalls, _ := leader.limiter.Leader.Calls.TryAcquire(key, capacity.CallCapacity/2)
	defer nodeCalls.Release()
	leader.startFollower().post("read", `{"session_id":"a","after_version":0,"wait_ms":1}`,
		"Authorization", "Bearer "+leader.tokens["reader"]).expect(t, 404, "not_found")
}
