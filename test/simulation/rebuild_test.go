package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Every index file counts as large, and the rebuilt node needs a minute to fetch any.
func TestRebuiltReplicaVotesWhileItFetchesItsIndex(t *testing.T) {
	runScenario(t, func(s *settings) {
		s.Layout.LargeFileSize, s.BufferLimit, s.FlushInterval = 1, 128<<10, 300*time.Millisecond
	}, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		downloadTime := s.scheduler.Elapsed() + time.Minute
		s.store.intercept = func(call storeCall) (outcome storeOutcome) {
			if call.address == s.c.address && call.method == "get" && strings.Contains(call.key, ".index") {
				outcome.effectDelay = max(0, downloadTime-s.scheduler.Elapsed())
				outcome.responseDelay = outcome.effectDelay * 101 / 100
			}
			return outcome
		}
		s.c.replaceDisk(s.newDisk())
		s.waitUntil("the promotion of the new replica", func() error {
			view := s.inspectGroups()[0]
			leader := view.findLeader()
			if leader.Group == nil || len(view.membership.Members) != replicaCount || view.membership.Index == 1 {
				return fmt.Errorf("the members are %v", view.membership.Members)
			}
			return nil
		})
		s.sleep(time.Second)
		if s.checkReplication() == nil {
			s.fail("the rebuild counts as complete before the new replica has its index")
		}
		s.waitForProblemText("partition_underreplicated", "fetching its index")
		release := s.b.holdDown(false)
		for range 10 {
			s.requireWrite(s.newLargeAppend(s.sessions[0].id))
		}
		if s.scheduler.Elapsed() >= downloadTime {
			s.fail("the commits with the new replica in their quorum have waited for its download")
		}
		release()
		s.sleep(downloadTime - s.scheduler.Elapsed())
	})
}
