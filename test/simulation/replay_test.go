package simulation

import (
	"errors"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func useShortDedupWindow(s *settings) {
	useShortErasure(s)
	s.DedupWindow = time.Second
}

func (s *scenario) newOpaqueAppend(sessionIndex int, commitID string) writeRequest {
	request := s.newAppend(s.sessions[sessionIndex].id)
	request.commit.CommitId = commitID
	return request
}

func (s *scenario) newOpaqueDelete(sessionIndex int, commitID string) writeRequest {
	return writeRequest{delete: &pb.DeleteRequest{SessionId: s.sessions[sessionIndex].id, CommitId: commitID}}
}

// waitForDedupExpiry returns once the partition of the first session has dropped its earlier records.
func (s *scenario) waitForDedupExpiry() {
	probe := s.newAppend(s.sessions[0].id)
	probe.commit.ExpectedVersion = new(uint64(1 << 60))
	s.waitUntil("the expiry of the deduplication records", func() error {
		for range 16 {
			s.requireWrite(s.newAppend(s.generateTransientID()))
		}
		s.requireFlush()
		s.sleep(time.Second)
		_, err := s.writeSession(probe, workloadAttemptLimit)
		if refusal, _ := errors.AsType[*pb.Error](err); refusal.GetIsExpired() {
			return nil
		}
		return err
	})
}

func (s *scenario) requireRefusedReplays(requests ...writeRequest) {
	for _, request := range requests {
		s.waitUntil("the refusal of a replay", func() error {
			_, err := s.writeSession(request, 1)
			if err == nil {
				s.fail("the replay {%v%v} succeeded after the deduplication window",
					request.commit.GetCommitId(), request.delete)
			}
			if isErrorCode(err, pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED) {
				return nil
			}
			return err
		})
	}
}

func TestReplayNeverUndoesOrRepeatsDelete(t *testing.T) {
	runScenario(t, useShortDedupWindow, func(s *scenario) {
		commit, deletion := s.newOpaqueAppend(0, "turn-1"), s.newOpaqueDelete(0, "reset-1")
		emptyCommit := writeRequest{commit: &pb.CommitRequest{SessionId: s.sessions[0].id, CommitId: "create"}}
		s.requireWrite(emptyCommit)
		s.requireWrite(commit)
		s.waitForDedupExpiry()
		s.assignRoles()
		// The first replay meets a delete that is only proposed, and the second one that is only in the log.
		pipelined := s.submitWrites(s.a, 0, deletion, commit)[1]
		if _, err := pipelined.result.Wait(t.Context(), time.Second); err == nil {
			s.fail("a replay succeeded in the batch of the delete")
		}
		s.requireWrite(deletion)
		s.requireRefusedReplays(commit, emptyCommit)
		s.waitForDedupExpiry()
		for _, change := range []func(){
			func() { s.sleep(s.settings.EraseDeadline) },
			func() { s.requireWrite(s.newOpaqueAppend(0, "turn-2")) },
			func() { s.splitPartition(s.a) },
			func() { s.sleep(s.settings.EraseDeadline) },
			s.loseAllPower, s.requireFlush, s.restoreCluster,
		} {
			change()
			s.requireRefusedReplays(commit, emptyCommit, deletion)
			s.readAllSessions()
		}
	})
}

func TestReplayedDeleteOfMissingSessionKeepsNewerMessages(t *testing.T) {
	runScenario(t, useShortDedupWindow, func(s *scenario) {
		deletion := s.newOpaqueDelete(0, "reset-1")
		s.requireWrite(deletion)
		s.requireFlush()
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.waitForDedupExpiry()
		s.requireRefusedReplays(deletion)
	})
}

func TestReplayNeverUndoesOrRepeatsTrimOrTruncation(t *testing.T) {
	runScenario(t, useShortDedupWindow, func(s *scenario) {
		replacement := s.newOpaqueAppend(0, "0")
		trimmed, truncated := s.newOpaqueAppend(0, "1"), s.newOpaqueAppend(0, "2")
		replacement.commit.TruncateFrom = new(uint64(0)) // It removes nothing the first time.
		for _, request := range []writeRequest{replacement, trimmed, truncated} {
			s.requireWrite(request)
		}
		s.waitForDedupExpiry()
		s.requireRefusedReplays(replacement)
		removal := s.newAppend(s.sessions[0].id)
		removal.commit.TrimBefore, removal.commit.TruncateFrom = new(uint64(4)), new(uint64(5))
		s.requireWrite(removal)
		s.requireRefusedReplays(trimmed, truncated)
		s.sleep(s.settings.EraseDeadline)
		s.requireRefusedReplays(replacement, trimmed, truncated)
	})
}

func TestLateRetryOfAppendIsNotStoredAgain(t *testing.T) {
	runScenario(t, useShortDedupWindow, func(s *scenario) {
		commit := s.newOpaqueAppend(0, "turn-1")
		s.requireWrite(commit)
		s.waitForDedupExpiry()
		for _, change := range []func(){s.requireFlush, s.loseAllPower, s.restoreCluster} {
			change()
			s.requireRefusedReplays(commit)
		}
	})
}
