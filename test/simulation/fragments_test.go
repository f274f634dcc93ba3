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
		if s.eventCounts[fragmentedCommitEvent] == 0 {
			s.fail("no commit was replicated in fragments")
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
