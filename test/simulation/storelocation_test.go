package simulation

import (
	"testing"
	"time"
)

func TestRecoverFinishesAfterChangeOfStoreLocation(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.sleep(3 * time.Second)
		release := s.a.holdDown(false)
		s.a.copiedStore = s.store
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		s.emptyFollowerDisks()
		release()
		s.sleep(4 * time.Second)
		s.requireSuccess(s.recoverWithoutFollowers())
		releaseB()
		releaseC()
		s.commitToAllSessions()
		s.requireFlush()
	})
}

func TestPartitionWithoutQuorumStopsNoFlushAfterChangeOfStoreLocation(t *testing.T) {
	configure := func(s *settings) { s.nodeCount, s.partitionCount, s.sessionCount = 5, 8, 24 }
	runScenario(t, func(s *settings) { configure(s); useCurrentBinaries(s) }, func(s *scenario) {
		s.sleep(2 * time.Minute) // The replicas move to all nodes.
		s.waitForInitialSplits()
		for _, m := range s.getMembers() {
			m.copiedStore = s.store
		}
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		s.sleep(exclusionDelay)
		for _, m := range s.getMembers() {
			m.holdDown(false)()
		}
		s.sleep(20 * time.Second)
		flushCount := 0
		for _, session := range s.sessions {
			if _, err := s.writeSession(s.newAppend(session.id), 6); err == nil {
				s.waitUntil("a flush of "+session.id, func() error { return s.flushSessions(session.id, 1) })
				flushCount++
			}
		}
		if flushCount == 0 || flushCount == len(s.sessions) {
			s.fail("%d of %d commits succeeded, expected only some", flushCount, len(s.sessions))
		}
		releaseB()
		releaseC()
	})
}
