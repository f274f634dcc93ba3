package simulation

import (
	"context"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const fragmentedCommitEvent = "replication of a fragmented commit"

func useSmallFragments(s *settings) {
	s.FragmentSize, s.oldBinaryProbability, s.upgradeProbability = 256, 0, 0
}

// newLargeAppend returns a commit of about 100 fragments.
func (s *scenario) newLargeAppend(sessionID string) writeRequest {
	request := s.newAppend(sessionID)
	request.commit.Messages = s.drawMessages(330)
	return request
}

func (s *scenario) submitToLeader(requests ...writeRequest) []*attempt {
	return s.submitWrites(s.a, time.Microsecond, requests...)
}

func (s *scenario) requireVersion(submitted *attempt) uint64 {
	response, err := submitted.result.Wait(context.Background(), time.Minute)
	if err != nil {
		s.fail("commit to %q: %w", submitted.request.getSessionID(), err)
	}
	return response.GetCommit().GetVersion()
}

// requireLargeCommit commits to the first session, and checks whether that used fragments.
func (s *scenario) requireLargeCommit(expectsFragments bool) {
	previousCount := s.eventCounts[fragmentedCommitEvent]
	s.timeout = 10 * time.Second
	s.requireWrite(s.newLargeAppend(s.sessions[0].id))
	if hasFragments := s.eventCounts[fragmentedCommitEvent] > previousCount; hasFragments != expectsFragments {
		s.fail("the use of fragments is %t, expected %t", hasFragments, expectsFragments)
	}
}

func (s *scenario) restartWithBinary(m *machine, isOld bool) {
	release := m.holdDown(false)
	m.hasOldBinary = isOld
	release()
}

func TestOnlyOtherSessionsOvertakeLargeCommit(t *testing.T) {
	runScenario(t, useSmallFragments, func(s *scenario) {
		first, second := s.sessions[0].id, s.sessions[1].id
		attempts := s.submitToLeader(s.newLargeAppend(first), s.newAppend(first), s.newLargeAppend(first),
			writeRequest{commit: &pb.CommitRequest{SessionId: second}})
		large := s.requireVersion(attempts[0])
		successor := s.requireVersion(attempts[1])
		secondLarge := s.requireVersion(attempts[2])
		other := s.requireVersion(attempts[3])
		if other >= large || large >= successor || successor >= secondLarge {
			s.fail("the versions are %d, %d, %d and, in another session, %d; expected the last to be the lowest and "+
				"the others to ascend", large, successor, secondLarge, other)
		}
		s.probeEveryNode()
	})
}

func TestFlushDuringLargeCommitsKeepsTheirFragments(t *testing.T) {
	runScenario(t, useSmallFragments, func(s *scenario) {
		attempts := s.submitToLeader(s.newLargeAppend(s.sessions[0].id), s.newLargeAppend(s.sessions[1].id))
		for !attempts[0].result.IsSet() || !attempts[1].result.IsSet() {
			s.requireFlush()
			s.sleep(time.Millisecond)
		}
		s.requireVersion(attempts[0])
		s.requireVersion(attempts[1])
		s.requireFlush()
		s.loseAllPower()
	})
}

func TestLargeCommitOfFailedLeaderIsAtomicAndRetriedOnce(t *testing.T) {
	runScenario(t, useSmallFragments, func(s *scenario) {
		s.timeout = 10 * time.Second
		for range 4 {
			s.assignRoles()
			request := s.newLargeAppend(s.sessions[0].id)
			s.submitToLeader(request)
			s.sleep(s.random.drawDuration(time.Millisecond, 300*time.Millisecond))
			release := s.a.holdDown(true)
			s.probeEveryNode()
			s.requireWrite(request)
			release()
		}
	})
}

func TestFragmentsRequireEveryReplicaToBeUpgraded(t *testing.T) {
	runScenario(t, func(s *settings) {
		useSmallFragments(s)
		s.oldBinaryProbability = 1
	}, func(s *scenario) {
		for _, upgraded := range s.machines {
			s.requireLargeCommit(false)
			s.restartWithBinary(upgraded, false)
			s.sleep(2 * time.Second)
			s.assignRoles()
		}
		s.requireLargeCommit(true)
	})
}

func TestDowngradedReplicaCatchesUpWithoutFragments(t *testing.T) {
	runScenario(t, useSmallFragments, func(s *scenario) {
		release := s.c.holdDown(false)
		s.requireLargeCommit(true)
		s.c.hasOldBinary = true
		release()
		s.sleep(3 * time.Second)
		s.requireFlush()
		s.assignRoles()
		s.requireLargeCommit(false)
	})
}

// upgradeAllNodes precedes a change of the limits, which an older binary does not know.
func (s *scenario) upgradeAllNodes() {
	for _, m := range s.machines {
		if m.hasOldBinary {
			s.restartWithBinary(m, false)
			s.sleep(5 * time.Second)
			s.assignRoles()
		}
	}
}
