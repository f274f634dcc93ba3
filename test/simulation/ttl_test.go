package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// createExpiringSession has the caller's own commit ID, which no clock affects.
func (s *scenario) createExpiringSession(sessionID string, ttl time.Duration) {
	request := s.newAppend(sessionID)
	request.commit.CommitId, request.commit.TtlMs = "own-"+request.commit.CommitId, new(uint64(ttl.Milliseconds()))
	s.requireWrite(request)
}

// requireExpiration waits for it until deadline, in virtual time. The history check fails if it is early.
func (s *scenario) requireExpiration(sessionID string, deadline time.Duration) {
	for {
		_, err := s.statSession(sessionID, 3)
		if isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			return
		} else if s.scheduler.Elapsed() > deadline {
			s.fail("stat of %q returned the error %v at %v, expected not_found by %v",
				sessionID, err, s.scheduler.Elapsed(), deadline)
		}
		s.sleep(max(100*time.Millisecond, (deadline-s.scheduler.Elapsed())/20))
	}
}

func TestTTLEndsPromptlyAfterTheLastCommit(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		const ttl = 5 * time.Second
		for _, isFlushed := range []bool{false, true} {
			s.createExpiringSession("expiring", ttl)
			s.createExpiringSession("kept", ttl)
			s.createExpiringSession("kept", 0)
			for range 4 {
				s.sleep(ttl - time.Second)
				s.requireWrite(s.newAppend("expiring"))
			}
			deadline := s.scheduler.Elapsed() + ttl + time.Second
			if isFlushed {
				s.requireFlush()
			}
			s.requireExpiration("expiring", deadline)
			_, err := s.statSession("kept", 3)
			s.requireSuccess(err)
			s.requireSuccess(s.listSessions("", "", 100, 3))
		}
	})
}

func TestJumpOfAllClocksNeitherAdvancesNorStopsTTL(t *testing.T) {
	const jump, ttl = 48 * time.Hour, time.Minute
	for name, initialOffset := range map[string]time.Duration{"slow, then correct": -jump, "correct, then fast": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useCurrentBinaries, func(s *scenario) {
				s.waitForInitialSplits()
				s.jumpAllClocks(initialOffset)
				s.createExpiringSession("flushed", ttl)
				s.requireFlush()
				s.createExpiringSession("unflushed", ttl)
				deadline := s.scheduler.Elapsed() + ttl + 20*time.Second
				s.jumpAllClocks(jump)
				defer s.jumpAllClocks(-jump - initialOffset)
				s.restartAllProcesses(time.Second)
				s.sleep(5 * time.Second)
				for _, sessionID := range []string{"unflushed", "flushed"} {
					_, err := s.statSession(sessionID, 10)
					s.requireSuccess(err)
				}
				s.requireExpiration("flushed", deadline)
				s.requireExpiration("unflushed", deadline)
			})
		})
	}
}

func TestRestartsDoNotPostponeTTL(t *testing.T) {
	const ttl = 2 * time.Minute
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		s.createExpiringSession("expiring", ttl)
		s.requireFlush()
		for end := s.scheduler.Elapsed() + ttl; s.scheduler.Elapsed() < end; s.sleep(20 * time.Second) {
			_, _ = s.statSession("expiring", 10) // The history has the result.
			s.restartAllProcesses(time.Second)
		}
		s.requireExpiration("expiring", s.scheduler.Elapsed()+10*time.Second)
	})
}

func TestMoreSessionsThanATTLQueueHoldsExpireThroughASplit(t *testing.T) {
	const sessionCount, ttl = 2500, 20 * time.Second
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		operationCount := len(s.operations)
		var results []*sched.Future[*pb.Response]
		s.timeout = 10 * time.Second
		hash := uint64(keyspace.HashSessionID("expiring/0"))
		route := s.a.node.Agent().FindRoute(hash)
		for number := 0; len(results) < sessionCount; number++ {
			request := s.newAppend(fmt.Sprint("expiring/", number))
			if keyspace.GetRange(route).ContainsSession(keyspace.HashSessionID(request.getSessionID())) {
				request.commit.TtlMs = new(uint64(ttl.Milliseconds()))
				results = append(results, s.startRoutedWrite(request))
			}
		}
		for _, result := range results {
			_, err := result.Wait(context.Background(), sched.NoTimeout)
			s.requireSuccess(err)
		}
		s.operations = s.operations[:operationCount] // Each export would be checked for each session.
		s.requireFlush()
		s.requireSuccess(s.splitAtHash(fmt.Sprintf("%x", hash)))
		s.sleep(ttl)
		s.waitUntil("the expiration of all sessions", func() error {
			page, err := s.getRouter().List(context.Background(), &pb.ListRequest{Prefix: "expiring/"})
			if len(page.GetSessions()) > 0 {
				return fmt.Errorf("%d sessions remain", len(page.Sessions))
			}
			return err
		})
	})
}
