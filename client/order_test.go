package client

import (
	"errors"
	"slices"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func refuseFirstCommit(number int64, _ *pb.Request, execute func() *pb.Response) *pb.Response {
	if number == 1 {
		return &pb.Response{Error: &Error{Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: 100}}
	}
	return execute()
}

func TestRetriedCommitDoesNotFollowLaterDelete(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	interceptCommits(cluster, refuseFirstCommit)
	result := make(chan error, 1)
	c.CommitAsync(t.Context(), newCommit("s", "a"), func(_ *CommitResponse, err error) { result <- err })
	deletion, err := c.Delete(t.Context(), &DeleteRequest{SessionId: "s"})
	if err := errors.Join(err, <-result); err != nil || !deletion.Deleted {
		t.Fatalf("delete = %v, %v; expected it to remove the earlier commit", deletion, err)
	}
	if _, err := c.Stat(t.Context(), &StatRequest{SessionId: "s"}); !errors.Is(err, ErrNotFound) {
		t.Fatalf("stat after the delete: %v", err)
	}
}

func TestReplayDoesNotLetLaterCommitOvertake(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	replay := newCommit("s", "replayed")
	replay.CommitId = "turn-1"
	mustCommit(t, c, replay)
	interceptCommits(cluster, refuseFirstCommit)
	results := make(chan error, 3)
	for _, request := range []*CommitRequest{newCommit("s", "a"), replay, newCommit("s", "b")} {
		c.CommitAsync(t.Context(), request, func(_ *CommitResponse, err error) { results <- err })
	}
	if err := errors.Join(<-results, <-results, <-results); err != nil {
		t.Fatal(err)
	}
	messages := readMessages(t, c, &ReadRequest{SessionId: "s"})
	if !slices.Equal(messages, []string{"replayed", "a", "b"}) {
		t.Fatalf("messages = %q", messages)
	}
}

func TestFailedCommitsCauseLinearResends(t *testing.T) {
	const commitCount = 500
	cluster, c := startClient(t, 1, Options{})
	attemptCount := interceptCommits(cluster, func(_ int64, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		return execute()
	})
	results := make(chan error, commitCount)
	for range commitCount {
		request := &CommitRequest{SessionId: "s", ExpectedVersion: new(uint64(7))}
		c.CommitAsync(t.Context(), request, func(_ *CommitResponse, err error) { results <- err })
	}
	for range commitCount {
		if err := <-results; !errors.Is(err, ErrVersionConflict) {
			t.Fatal(err)
		}
	}
	if attemptCount.Load() > 2*commitCount {
		t.Fatalf("%d attempts for %d commits, expected at most 2 each", attemptCount.Load(), commitCount)
	}
}
