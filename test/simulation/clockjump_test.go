package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (s *scenario) jumpAllClocks(offset time.Duration) {
	for _, m := range s.machines {
		m.jumpClock(offset)
	}
	s.sleep(2 * time.Second) // The leaders learn the followers' times.
}

func TestJumpOfAllClocksNeitherAdvancesNorStopsRetention(t *testing.T) {
	const jump = 48 * time.Hour
	for name, initialOffset := range map[string]time.Duration{"slow, then correct": -jump, "correct, then fast": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) { s.Retention = 2 * time.Minute }, func(s *scenario) {
				// The history has no record of a retention delete, so the session is not part of it.
				operationCount := len(s.operations)
				s.jumpAllClocks(initialOffset)
				request := s.newAppend("expiring")
				request.commit.CommitId = "turn-1"
				s.requireWrite(request)
				s.jumpAllClocks(jump)
				defer s.jumpAllClocks(-initialOffset - jump)
				for _, change := range []func(){s.requireFlush, s.loseAllPower} {
					change()
					s.sleep(40 * time.Second) // A retention scan runs every 30 s.
					if _, err := s.statSession("expiring", 100); err != nil {
						s.fail("stat of a session that is younger than the retention time: %v", err)
					}
				}
				s.sleep(s.settings.Retention)
				if _, err := s.statSession("expiring", 100); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
					s.fail("stat returned the error %v after the retention time, expected not_found", err)
				}
				s.operations = s.operations[:operationCount]
			})
		})
	}
}

func TestJumpOfAllClocksDoesNotEndReplayWindow(t *testing.T) {
	runScenario(t, useShortDedupWindow, func(s *scenario) {
		commit := s.newOpaqueAppend(0, "turn-1")
		s.requireWrite(commit)
		s.waitForDedupExpiry()
		s.requireWrite(s.newOpaqueDelete(0, "reset-1"))
		s.jumpAllClocks(2 * format.ReplayWindow)
		s.requireFlush()
		s.sleep(s.settings.EraseDeadline)
		s.jumpAllClocks(-2 * format.ReplayWindow)
		s.requireRefusedReplays(commit)
	})
}

func TestCorrectedClocksAcceptNewCommitIDsAndRefuseExpiredOnes(t *testing.T) {
	runScenario(t, func(s *settings) { s.DedupWindow = 20 * time.Second }, func(s *scenario) {
		s.waitForInitialSplits()
		s.assignRoles()
		beforeJump := s.newAppend(s.sessions[0].id)
		s.requireWrite(beforeJump)
		s.jumpAllClocks(48 * time.Hour)
		for range 3 {
			request := s.newAppend(s.sessions[0].id)
			request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.a.process.Now().UnixMicro())
			s.requireWrite(request)
			s.requireFlush()
			s.sleep(25 * time.Second)
		}
		s.jumpAllClocks(-48 * time.Hour)
		for _, change := range []func(){s.requireFlush, s.loseAllPower} {
			change()
			s.requireWrite(s.newAppend(s.sessions[0].id))
		}
		_, err := s.writeSession(beforeJump, workloadAttemptLimit)
		s.requireErrorText(err, "before the deduplication window")
	})
}

func TestFastClocksLeaveNoUpdateTimeInTheFuture(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		requireCurrentUpdateTime := func(description string) {
			s.requireWrite(s.newAppend(s.sessions[0].id))
			response, err := s.statSession(s.sessions[0].id, 100)
			s.requireSuccess(err)
			if offset := time.UnixMicro(response.UpdateTime).Sub(s.main.Now()); offset.Abs() > time.Minute {
				s.fail("update_time is wrong by %v %s", offset, description)
			}
		}
		s.waitForInitialSplits()
		s.assignRoles()
		s.a.jumpClock(48 * time.Hour)
		requireCurrentUpdateTime("with a fast leader")
		s.a.jumpClock(-48 * time.Hour)
		s.jumpAllClocks(48 * time.Hour)
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.jumpAllClocks(-48 * time.Hour)
		requireCurrentUpdateTime("after the correction of all clocks")
	})
}

func TestIdlePartitionAcceptsReusedCommitIDAfterTheWindow(t *testing.T) {
	runScenario(t, func(s *settings) { s.DedupWindow = 30 * time.Second }, func(s *scenario) {
		s.waitForInitialSplits()
		operationCount := len(s.operations) // The history's model has no expiry of commit IDs.
		for range 2 {
			request := s.newAppend("idle")
			request.commit.CommitId = "turn-1"
			s.requireWrite(request)
			s.requireFlush()
			s.sleep(3 * s.settings.DedupWindow)
		}
		s.requireWrite(writeRequest{delete: &pb.DeleteRequest{SessionId: "idle", CommitId: "reset-1"}})
		s.operations = s.operations[:operationCount]
	})
}
