package simulation

import (
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRestoredClusterKeepsSessionWithUnflushedCommit(t *testing.T) {
	configure := func(s *settings) { s.Retention, s.FlushInterval = 2*time.Minute, 10*time.Minute }
	runScenario(t, configure, func(s *scenario) {
		operationCount := len(s.operations) // The history has no record of a retention delete.
		s.requireWrite(s.newAppend("expiring"))
		s.requireFlush()
		s.sleep(s.settings.Retention - 20*time.Second)
		s.requireWrite(s.newAppend("expiring"))
		expiryTime := s.scheduler.Elapsed() + s.settings.Retention
		r := s.startRestoration()
		s.requireSuccess(r.attemptRestore(true))
		r.finishRestore()
		s.sleep(expiryTime - 10*time.Second - s.scheduler.Elapsed())
		reader := s.newClient()
		if _, err := reader.statSession("expiring", 100); err != nil {
			s.fail("stat of a session whose unflushed commit is younger than the retention time: %v", err)
		}
		s.sleep(s.settings.Retention)
		if _, err := reader.statSession("expiring", 100); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			s.fail("stat returned the error %v after the retention time, expected not_found", err)
		}
		s.requireFlush()
		// The final checks commit, and their wait for an empty buffer times out before FlushInterval.
		s.main.Go(func() {
			s.sleep(30 * time.Second)
			s.requireFlush()
		})
		s.operations = s.operations[:operationCount]
	})
}

func TestRestoredClusterKeepsSessionWhoseTTLWasRemovedByAnUnflushedCommit(t *testing.T) {
	configure := func(s *settings) {
		useCurrentBinaries(s)
		s.FlushInterval = 10 * time.Minute
	}
	runScenario(t, configure, func(s *scenario) {
		const ttl = 20 * time.Second
		s.waitForInitialSplits()
		s.createExpiringSession("kept", ttl)
		s.requireFlush()
		s.createExpiringSession("kept", 0)
		r := s.startRestoration()
		s.requireSuccess(r.attemptRestore(true))
		r.finishRestore()
		s.sleep(3 * ttl)
		reader := s.newClient()
		if head, err := reader.statTurn(&turn{id: "kept"}); head == nil {
			s.fail("stat returned no head and the error %v after three TTLs, expected the restored session", err)
		}
		// The final checks commit, and their wait for an empty buffer times out before FlushInterval.
		s.main.Go(func() {
			s.sleep(30 * time.Second)
			s.requireFlush()
		})
	})
}

func TestRecoveredPartitionKeepsSessionWhoseTTLWasRemovedByALostCommit(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		const ttl = 4 * time.Minute
		s.waitForInitialSplits()
		s.createExpiringSession("kept", ttl)
		s.loseWithFollowers(func() { s.createExpiringSession("kept", 0) })
		s.requireSuccess(s.recoverWithoutFollowers())
		s.sleep(2 * ttl)
		if _, err := s.statSession("kept", 100); err != nil {
			s.fail("stat of a session whose TTL a lost commit has removed: %v", err)
		}
		s.createExpiringSession("kept", ttl)
		s.requireExpiration("kept", s.scheduler.Elapsed()+ttl+5*time.Second)
	})
}
