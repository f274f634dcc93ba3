package simulation

import (
	"testing"
	"time"
)

func TestNodesDeclaredLostKeepTheirUnflushedCommits(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
		releaseA := s.a.holdDown(false)
		value := s.commitUnrecordedMarker()
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		releaseA()
		s.sleep(4 * time.Second)
		s.requireSuccess(s.recoverWithoutFollowers())
		s.b.mayRetire, s.c.mayRetire = true, true
		releaseB()
		releaseC()
		s.requireAbandonedCopies(value, 2)
	})
}
