package server

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestUnaryCallsAreForwarded(t *testing.T) {
	leader := startFixture(t, fixtureOptions{})
	follower := startFixture(t, fixtureOptions{GetRoutes: leader.getRoutes})
	follower.backend.update(func() { follower.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
	sessions, ctx := pb.NewSessionsClient(follower.dial("")), t.Context()
	message := newRandomBytes(2 * capacity.MediumSizeLimit)
	_, err := sessions.Commit(ctx, &pb.CommitRequest{SessionId: "a", Messages: [][]byte{message}})
	requireNoError(t, err)
	if page, err := sessions.Read(ctx, &pb.ReadRequest{SessionId: "a"},
		grpc.MaxCallRecvMsgSize(backend.MaxRequestSize)); err != nil || string(page.Messages[0]) != string(message) {
		t.Errorf("the read returned other content, or the error %v", err)
	}
	leader.request("GET", "/metrics", nil).expect(t, 200, `qcommit_request_errors_total{code="too_large"} 0`)
	_, err = sessions.Read(ctx, &pb.ReadRequest{SessionId: "a", SizeLimit: 1000})
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_TOO_LARGE)
	if list, err := sessions.List(ctx, &pb.ListRequest{}); len(list.GetSessions()) != 1 {
		t.Errorf("the list is %v, %v", list, err)
	}
	_, err = sessions.Flush(ctx, &pb.FlushRequest{SessionId: "a"})
	requireNoError(t, err)
	_, err = sessions.Commit(ctx, &pb.CommitRequest{SessionId: "a", ExpectedVersion: new(uint64)})
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT)
	_, err = sessions.Commit(ctx, &pb.CommitRequest{
		SessionId: "a", Messages: make([][]byte, backend.MaxMessageCount+1),
	})
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_TOO_LARGE)
	follower.post("delete", `{"session_id":"a"}`).expect(t, 200, `"deleted":true`)
	_, err = sessions.Stat(ctx, &pb.StatRequest{SessionId: "a"})
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	follower.waitUntilReleased(t)
}

// deposedBackend applies writes and then reports that their outcome is unknown.
type deposedBackend struct {
	*memoryBackend
}

func (b deposedBackend) SubmitWrites(writes []backend.Write, sink backend.Sink) {
	b.update(func() { b.applyLocked(writes[0]) })
	deliverResponses(sink, &pb.ResponseBatch{
		Responses: []*pb.Response{{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}}},
	})
}

func TestUnknownOutcomeIsRetriedWithOneCommitID(t *testing.T) {
	leader := startFixture(t, fixtureOptions{})
	deposed := startFixture(t, fixtureOptions{Backend: deposedBackend{leader.backend}, GetRoutes: leader.getRoutes})
	deposed.post("commit", `{"session_id":"a","messages":[1]}`).expect(t, 200, `"version":1`)
	leader.post("read", `{"session_id":"a"}`).expect(t, 200, `"messages":[1],`)

	leader.backend.update(func() { leader.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL} })
	deposed.post("commit", `{"session_id":"a","messages":[2]}`).expect(t, 504, `retry with commit_id "qc1-`)
}

func TestRequestsWithoutLeaderAreUnavailable(t *testing.T) {
	for expected, getRoutes := range map[string]func() *pb.Routes{
		"qcommit init": func() *pb.Routes { return nil }, "unavailable": nil,
	} {
		f := startFixture(t, fixtureOptions{GetRoutes: getRoutes, RequestTimeout: 200 * time.Millisecond})
		f.backend.update(func() { f.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
		f.post("stat", `{"session_id":"a"}`).expect(t, 503, expected)
	}
}

func (b deposedBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, b.SubmitWrites, b.Read)
}
