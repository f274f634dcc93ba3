package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRestartWithWrongClockMakesNoErasureOverdue(t *testing.T) {
	for name, testCase := range map[string]struct {
		offset          time.Duration
		isWrongAtDelete bool
	}{
		"slow at the delete": {-48 * time.Hour, true},
		"slow at a restart":  {-48 * time.Hour, false},
		"fast at a restart":  {48 * time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.waitForInitialSplits()
				deletion := s.createTransientSession()
				if testCase.isWrongAtDelete {
					s.b.jumpClock(testCase.offset)
				}
				s.requireWrite(deletion)
				s.sleep(2 * time.Second) // Each node saves the removal's time.
				if !testCase.isWrongAtDelete {
					s.b.jumpClock(testCase.offset)
				}
				s.b.holdDown(false)()
				s.sleep(10 * time.Second)
				release := s.c.holdDown(false)
				s.sleep(10 * time.Second) // The map records the pending erasure of C.
				s.b.jumpClock(-testCase.offset)
				release()
				for range 2 {
					s.sleep(10 * time.Second)
					for _, problem := range s.requireClusterStatus(s.a).Problems {
						if strings.HasSuffix(problem.Code, "erasure_overdue") {
							s.fail("got the problem %v within the erase deadline", problem)
						}
					}
					s.b.holdDown(false)()
				}
			})
		})
	}
}

func TestWrongClockKeepsNoSessionIDInBucket(t *testing.T) {
	// With these values, a deduplication section shares the index file that has the session IDs.
	shareIndexFiles := func(s *settings) {
		s.EraseDeadline, s.DedupWindow, s.oldBinaryProbability = 2420*time.Second, 5*time.Second, 0
	}
	for name, offset := range map[string]time.Duration{"slow": -48 * time.Hour, "fast": 48 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, shareIndexFiles, func(s *scenario) {
				s.waitForInitialSplits()
				s.assignRoles()
				s.a.jumpClock(offset)
				s.sleep(time.Second) // The followers learn the new time.
				sessionIDs := s.createSessionsLedBy(s.a, max(offset, 0))
				s.a.jumpClock(-max(offset, 0))
				defer s.a.jumpClock(-min(offset, 0))
				s.requireFlush()
				for _, sessionID := range sessionIDs {
					s.requireWrite(writeRequest{delete: &pb.DeleteRequest{SessionId: sessionID, CommitId: "reset-1"}})
				}
				// The whole deadline exceeds timeLimit. An idle cluster needs only a part of the later stages.
				s.sleep(s.settings.GetEraseSchedule().BatchStage + s.settings.GetEraseSchedule().JobDuration)
				// Objects are searched first. The disks have their own stage.
				err := s.findRemovedBytes(s.collectRemovals(), s.scheduler.Elapsed())
				if err != nil && strings.HasPrefix(err.Error(), "object ") {
					s.fail("erasure: %w", err)
				}
			})
		})
	}
}

// createSessionsLedBy creates transient sessions in the partitions of leader. Their commit IDs are idTimeOffset ahead.
func (s *scenario) createSessionsLedBy(leader *machine, idTimeOffset time.Duration) (sessionIDs []string) {
	s.waitUntil("sessions in a partition of "+leader.address, func() error {
		sessionID, isLeading := s.generateTransientID(), false
		for _, view := range s.inspectGroups() {
			if view.id <= uint64(keyspace.HashSessionID(sessionID)) {
				isLeading = view.findLeader().machine == leader
			}
		}
		if isLeading {
			request := s.newAppend(sessionID)
			request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.main.Now().Add(idTimeOffset).UnixMicro())
			s.requireWrite(request)
			sessionIDs = append(sessionIDs, sessionID)
		}
		if len(sessionIDs) < 2 {
			return fmt.Errorf("%d sessions exist", len(sessionIDs))
		}
		return nil
	})
	return sessionIDs
}
