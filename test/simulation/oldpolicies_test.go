package simulation

import (
	"strings"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The partition has flushed nothing since the snapshots, so only the bucket's tenant table shows that they are old.
// The nodes start in an outage of the store, and that table is the last part of the bucket to answer again.
func TestOldDisksDeleteNothingUnderALaterHold(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		sessionID := s.sessions[0].id
		saved := s.takeUnrecordedSnapshots(s.machines...)
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: sessionID, Hold: new(true)})
		s.store.outageCount++
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.method == "list" && strings.HasPrefix(call.key, "tenants/")}
		}
		s.startFromSnapshots(saved, getRestartDelay)
		s.sleep(5 * time.Second)
		s.store.outageCount--
		s.sleep(5 * time.Second)
		if _, err := s.writeSession(s.newDelete(sessionID), 3); err == nil {
			s.fail("a session under a hold was deleted")
		}
		s.store.intercept = nil
		s.requireRefusal(s.newDelete(sessionID), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
		s.requirePolicy(&pb.SetPolicyRequest{Prefix: sessionID, Hold: new(false)})
	})
}
