package simulation

import (
	"testing"
	"time"
)

func TestErasureMeetsDeadlineWithLeadershipsShorterThanMerge(t *testing.T) {
	if !*checksKnownBugs {
		t.Skip("the known issue short-leaderships-miss-erase-deadline needs -known-bugs")
	}
	runScenario(t, func(s *settings) { s.EraseDeadline = 20 * time.Second }, func(s *scenario) {
		s.main.Go(func() {
			for s.sleep(time.Second); s.isWorkloadRunning; s.sleep(800 * time.Millisecond) {
				if leader := s.inspectGroups()[0].findLeader().machine; leader != nil {
					s.scheduler.AfterFunc(700*time.Millisecond, s.isolateMachine(leader))
				}
			}
		})
		s.checkErasureUnderLoad(2 * s.settings.EraseDeadline)
	})
}

func TestErasureMeetsDeadlineWithSlowDisk(t *testing.T) {
	syncDelay := 20 * time.Millisecond
	if *checksKnownBugs {
		syncDelay = time.Second // slow-disk-misses-erase-deadline
	}
	runScenario(t, func(s *settings) { s.EraseDeadline = 20 * time.Second }, func(s *scenario) {
		defer s.c.delaySyncs(syncDelay)()
		s.checkErasureUnderLoad(3 * s.settings.EraseDeadline)
	})
}
