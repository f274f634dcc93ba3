package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestSlowLeaderWithoutFollowersDoesNotInvalidateCommitID(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.assignRoles()
		s.a.jumpClock(-48 * time.Hour)
		defer s.a.jumpClock(48 * time.Hour)
		defer s.b.holdDown(false)()
		defer s.c.holdDown(false)()
		s.sleep(20 * time.Millisecond) // The connections close, and A is still the leader.
		request := s.newAppend(s.sessions[0].id)
		request.commit.CommitId = fmt.Sprintf("qc1-%014x-x", s.main.Now().UnixMicro())
		s.pinnedMachine = s.a
		_, err := s.writeSession(request, 1)
		s.pinnedMachine = nil
		if err == nil || isErrorCode(err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT) {
			s.fail("the commit returned the error %v, expected a retryable one", err)
		}
	})
}
