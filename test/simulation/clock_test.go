package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestFastClockOfLeaderDoesNotDeleteSessions(t *testing.T) {
	checkRetentionAfterClockJump(t, 48*time.Hour)
}
func TestSlowClockOfLeaderDoesNotDeleteSessions(t *testing.T) {
	checkRetentionAfterClockJump(t, -48*time.Hour)
}

func checkRetentionAfterClockJump(t *testing.T, offset time.Duration) {
	runScenario(t, func(s *settings) { s.Retention = 4 * time.Minute }, func(s *scenario) {
		s.sleep(20 * time.Second) // The partition splits.
		s.assignRoles()
		if offset < 0 {
			// The session gets its update time from the slow clock, and the scan uses the correct one.
			s.scheduler.AfterFunc(5*time.Second, func() { s.a.jumpClock(-offset) })
			s.a.jumpClock(offset)
		} else {
			s.scheduler.AfterFunc(5*time.Second, func() { s.a.jumpClock(offset) })
			defer s.a.jumpClock(-offset)
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.requireFlush()
		s.sleep(70 * time.Second) // A retention scan runs every minute.
		if _, err := s.statSession(s.sessions[0].id, 10); err != nil {
			s.fail("stat of a session that is younger than the retention time: %v", err)
		}
	})
}

func TestFastClockOfLeaderDoesNotExpireLaterCommitIDs(t *testing.T) {
	runScenario(t, func(s *settings) { s.DedupWindow = 10 * time.Second }, func(s *scenario) {
		s.sleep(20 * time.Second) // The partition splits.
		s.assignRoles()
		s.a.jumpClock(48 * time.Hour)
		for range 3 {
			// The node dates the ID of a request that has none.
			request := s.newAppend(s.sessions[0].id)
			request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.a.process.Now().UnixMicro())
			s.requireWrite(request)
			s.requireFlush()
			s.sleep(15 * time.Second)
		}
		s.a.jumpClock(-48 * time.Hour)
		request := s.newAppend(s.sessions[0].id)
		request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.a.process.Now().UnixMicro())
		s.requireWrite(request)
	})
}

func TestSlowClockOfLeaderRefusesOnlyCommitIDsFromTheFuture(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.assignRoles()
		s.a.jumpClock(-48 * time.Hour)
		defer s.a.jumpClock(48 * time.Hour)
		request := s.newAppend(s.sessions[0].id)
		request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.b.process.Now().UnixMicro())
		s.requireWrite(request)
		operationCount := len(s.operations)
		request = s.newAppend(s.sessions[0].id)
		request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.b.process.Now().Add(11*time.Minute).UnixMicro())
		_, err := s.writeSession(request, 3)
		s.requireErrorText(err, "correct the client's clock")
		s.operations = s.operations[:operationCount] // The history's model has no clock.
	})
}

func TestTwoSlowClocksRefuseGeneratedCommitIDWithoutEffect(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.assignRoles()
		for _, slow := range []*machine{s.a, s.b} {
			slow.jumpClock(-48 * time.Hour)
			defer slow.jumpClock(48 * time.Hour)
		}
		s.readAllSessions() // The leader learns the followers' times.
		s.sleep(time.Second)
		request := s.newAppend(s.sessions[0].id)
		request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.c.process.Now().UnixMicro())
		request.commit.TruncateFrom = new(uint64(0))
		_, err := s.writeSession(request, 3)
		s.requireErrorText(err, "commit_id is dated")
		s.readAllSessions()
	})
}

func TestFrequentElectionsDoNotPostponeRetention(t *testing.T) {
	runScenario(t, func(s *settings) { s.Retention = 2 * time.Minute }, func(s *scenario) {
		// The history has no record of a retention delete, so the session is not part of it.
		operationCount := len(s.operations)
		s.requireWrite(s.newAppend("expiring"))
		s.requireFlush()
		for end := s.scheduler.Elapsed() + 2*s.settings.Retention; s.scheduler.Elapsed() < end; {
			for _, m := range s.machines {
				unblock := s.isolateMachine(m)
				s.sleep(3 * time.Second)
				unblock()
				s.sleep(3 * time.Second)
			}
		}
		if _, err := s.statSession("expiring", 100); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			s.fail("stat returned the error %v after twice the retention time, expected not_found", err)
		}
		s.operations = s.operations[:operationCount]
	})
}

func TestSlowClockOfLeaderDeletesNoSessionWhileFollowerIsStopped(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running leader": false, "restarted leader": true} {
		t.Run(name, func(t *testing.T) {
			configure := func(s *settings) { s.Retention = 4 * time.Minute; useCurrentBinaries(s) }
			runScenario(t, configure, func(s *scenario) {
				s.waitForInitialSplits()
				defer s.c.holdDown(true)()
				s.sleep(s.settings.Retention) // The last time that C has reported is now as wrong as a slow clock.
				s.a.jumpClock(-48 * time.Hour)
				if isRestarted {
					s.a.holdDown(false)()
				}
				s.pinnedMachine = s.a
				var sessionID string
				s.waitUntil("a commit on A", func() error {
					// B can win every election, and A then leads only once the balancer has moved a partition.
					var err error
					for attempt := range 10 * len(s.sessions) {
						s.sleep(200 * time.Millisecond)
						sessionID = s.sessions[attempt%len(s.sessions)].id
						if _, err = s.writeSession(s.newAppend(sessionID), 1); err == nil {
							return nil
						}
					}
					s.b.holdDown(false)()
					return err
				})
				s.pinnedMachine = nil
				s.requireFlush()
				s.a.jumpClock(48 * time.Hour)
				s.sleep(130 * time.Second) // A retention scan runs every minute.
				if _, err := s.statSession(sessionID, 20); err != nil {
					s.fail("stat of a session that is younger than the retention time: %v", err)
				}
			})
		})
	}
}
