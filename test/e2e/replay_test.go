package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
)

// waitForDedupExpiry returns once the partition of sessionID has dropped its earlier deduplication records.
func (f *fixture) waitForDedupExpiry(sessionID string) {
	probe := &client.CommitRequest{
		SessionId: sessionID, CommitId: backend.NewCommitID(time.Now()), ExpectedVersion: new(uint64(1 << 60)),
	}
	waitUntil(f.ctx, f.t, func() error {
		for index := range 32 {
			f.commitMessages(fmt.Sprint("neighbor", index), "a")
		}
		f.flushAll()
		if _, err := f.client.Commit(f.ctx, probe); !errors.Is(err, client.ErrOutcomeUnknown) {
			return fmt.Errorf("the probe returned the error %w", err)
		}
		return nil
	})
}

func TestReplayAfterDedupWindowNeitherUndoesNorRepeatsDelete(t *testing.T) {
	f := startFixture(t, "--dedup-window=1s")
	commit := &client.CommitRequest{SessionId: "chat", CommitId: "turn-1", Messages: convertMessages("deleted")}
	deletion := &client.DeleteRequest{SessionId: "chat", CommitId: "reset-1"}
	f.commitRequest(commit)
	f.waitForDedupExpiry("chat")
	_, err := f.client.Delete(f.ctx, deletion)
	requireNoError(t, err)
	f.waitForDedupExpiry("chat")
	f.restartAllNodes()

	_, err = f.client.Commit(f.ctx, commit)
	f.requireMissing("chat")
	requireError(t, err, client.ErrCommitIDReused)

	f.commitRequest(&client.CommitRequest{SessionId: "chat", CommitId: "turn-1", Messages: convertMessages("new")})
	_, err = f.client.Delete(f.ctx, deletion)
	f.requireMessages("chat", "new")
	requireError(t, err, client.ErrCommitIDReused)
}

func TestReplayDoesNotUndoExpiry(t *testing.T) {
	f := startFixture(t, "--dedup-window=1s", "--retention=5s")
	commit := &client.CommitRequest{SessionId: "chat", CommitId: "turn-1", Messages: convertMessages("expired")}
	f.commitRequest(commit)
	f.waitForDedupExpiry("chat")
	waitUntil(f.ctx, t, func() error {
		if _, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: "chat"}); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("stat returned the error %w", err)
		}
		return nil
	})
	_, err := f.client.Commit(f.ctx, commit)
	f.requireMissing("chat")
	requireError(t, err, client.ErrCommitIDReused)
}
