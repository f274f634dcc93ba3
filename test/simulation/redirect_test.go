package simulation

import (
	"context"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// sendWritesForOneSecond sends target a write every 2 ms, and counts the redirects with and without a leader's address.
func (s *scenario) sendWritesForOneSecond(target *machine) (namedCount, leaderlessCount int) {
	var attempts []*attempt
	for range 500 {
		attempts = append(attempts, s.submitWrites(target, 0, s.newAppend(s.sessions[0].id))...)
		s.sleep(2 * time.Millisecond)
	}
	for _, sent := range attempts {
		response, err := sent.result.Wait(context.Background(), 10*time.Second)
		switch {
		case err != nil && response == nil:
			s.fail("a write has no response: %v", err)
		case response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_LEADER:
		case response.Error.Route.GetLeaderAddress() == "":
			leaderlessCount++
		default:
			namedCount++
		}
	}
	return namedCount, leaderlessCount
}

func TestRedirectDuringTransferNamesNewLeader(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.a.process.Go(s.a.node.Drain)
		if namedCount, leaderlessCount := s.sendWritesForOneSecond(s.a); namedCount == 0 || leaderlessCount > 0 {
			s.fail("%d redirects named a leader, and %d did not", namedCount, leaderlessCount)
		}
		s.restartCleanly(s.a)
	})
}

func TestFollowerHoldsWritesDuringElection(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		defer s.a.holdDown(false)()
		if _, leaderlessCount := s.sendWritesForOneSecond(s.b); leaderlessCount > 0 {
			s.fail("%d redirects named no leader", leaderlessCount)
		}
	})
}
