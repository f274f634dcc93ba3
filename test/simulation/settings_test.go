package simulation

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
)

func TestFlagsOfRestartedOrEmptiedNodesDeleteNothing(t *testing.T) {
	runScenario(t, func(s *settings) { s.partitionCount, s.sessionCount = 3, 12 }, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		for _, m := range s.machines {
			s.restartWithHarmfulFlags(m)
			s.sleep(10 * time.Second)
			s.readAllSessions()
		}
		s.replaceDiskUntilReady(s.a)
		s.sleep(10 * time.Second)
	})
}

// The final check searches the bucket, the logs and the disk caches after the new deadline.
func TestShorterEraseDeadlineAppliesToEarlierDeletesWithoutRestart(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		s.readAllSessions()
		s.deleteSession(0)
		s.requireFlush()
		s.sleep(2 * time.Minute) // All timers have been set for the long deadline.
		useShortErasure(&s.settings)
		err := s.changeSettings(s.b, func(values *clustersettings.Values) { *values = s.settings.Values })
		if err != nil {
			s.fail("change the settings: %w", err)
		}
	})
}

func TestSettingsChangeDoesNotDelayDecommissioning(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		s.createTransientSession()
		s.addMachine()
		s.waitUntil("the join", s.checkReplication)
		s.a.delaySyncs(300 * time.Millisecond) // The erasure of the disk overlaps several changes.
		s.main.Go(func() {
			for ; !s.a.isRemoved; s.sleep(pollInterval) {
				s.changeRetention(s.b)
			}
		})
		s.decommissionMachine(s.a)
		s.a.checkDiskErasure()
	})
}
