package simulation

import (
	"context"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const slowReadLatency = 400 * time.Millisecond

// makeSessionsCold leaves the sessions only in index files whose pages no node has in memory.
func (s *scenario) makeSessionsCold() {
	s.commitToAllSessions()
	s.requireFlush()
	s.sleep(500 * time.Millisecond)
	s.loseAllPower()
	s.assignRoles()
}

func (s *scenario) newAppendWithoutID(sessionID string) writeRequest {
	request := s.newAppend(sessionID)
	request.commit.CommitId = ""
	return request
}

func TestSlowIndexReadKeepsTheOrderOfItsSession(t *testing.T) {
	runScenario(t, useSmallFragments, func(s *scenario) {
		s.makeSessionsCold()
		s.a.readLatency = slowReadLatency / 10
		cold := s.sessions[0].id
		var lastVersion uint64
		for _, submitted := range s.submitToLeader(s.newLargeAppend(cold), s.newAppend(cold), s.newAppend(cold)) {
			version := s.requireVersion(submitted)
			if version <= lastVersion {
				s.fail("a commit has version %d after %d, expected the order of submission", version, lastVersion)
			}
			lastVersion = version
		}
		s.a.readLatency = 0
	})
}

// Only the lookup of the caller's own commit ID needs the disk, because both sessions are in a memtable.
func TestOnlyOtherSessionsOvertakeSlowIndexRead(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		first, second := s.sessions[0].id, s.sessions[1].id
		flushed, missing := s.newAppend(first), s.newAppend(first)
		flushed.commit.CommitId, missing.commit.CommitId = "flushed", "missing"
		s.commitToAllSessions()
		s.requireWrite(flushed)
		s.requireFlush()
		s.sleep(500 * time.Millisecond)
		s.a.readLatency = slowReadLatency
		startTime := s.scheduler.Elapsed()
		attempts := s.submitToLeader(missing, s.newAppendWithoutID(first), s.newAppendWithoutID(second))
		s.requireVersion(attempts[2])
		if latency := s.scheduler.Elapsed() - startTime; latency >= slowReadLatency/2 || attempts[0].result.IsSet() {
			s.fail("a commit to another session took %v, expected it not to wait for the read", latency)
		}
		if delayed, successor := s.requireVersion(attempts[0]), s.requireVersion(attempts[1]); successor < delayed {
			s.fail("the delayed commit has version %d and its successor %d", delayed, successor)
		}
		s.a.readLatency = 0
	})
}

func TestHungIndexReadRefusesTheWritesOfItsSession(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.makeSessionsCold()
		s.a.readLatency = 20 * time.Second
		for _, submitted := range s.submitToLeader(s.newAppend(s.sessions[0].id), s.newAppend(s.sessions[0].id)) {
			if response, _ := submitted.result.Wait(context.Background(), 5*time.Second); response.GetError() == nil {
				s.fail("the response is %v, expected a refusal within 5 s", response)
			}
		}
		s.a.readLatency = 0
		_, _ = s.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 5) // The history check verifies it.
	})
}

func TestReplayCatchUpAndSplitReadTheLogInTheBackground(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		release := s.c.holdDown(false)
		for range 5 {
			s.commitToAllSessions()
		}
		for _, m := range s.machines {
			m.readLatency = slowReadLatency / 10
		}
		s.loseAllPower()
		release()
		s.assignRoles()
		s.startWorkload()
		s.splitPartition(s.a)
		s.isWorkloadRunning = false
	})
}
