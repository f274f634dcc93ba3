package simulation

import (
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// C has a cluster map whose version the controller, which has continued from old disks, has not reached.
func TestMapOfLostHistoryDoesNotBlockRepair(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		s.selectGroup(0)
		saved := s.takeSnapshotsDuringExclusion()
		for range 2 {
			for _, m := range s.machines {
				reconnect := s.isolateMachine(m) // Its leaderships move, and return afterwards.
				s.sleep(5 * time.Second)
				reconnect()
				s.sleep(10 * time.Second)
			}
		}
		value := s.commitUnrecordedMarker()
		// A and B ask C for the controller, and so receive its map, but they continue without its log.
		s.network.filterFrame = func(route link, _ *rpb.Frame) bool {
			return route.from != s.c.address && route.to != s.c.address
		}
		s.startFromSnapshots(saved, getRestartDelay)
		s.store.intercept = nil
		for range 10 {
			s.commitToAllSessions()
		}
		s.network.filterFrame = nil
		s.requireAbandonedCopies(value, 1)
	})
}
