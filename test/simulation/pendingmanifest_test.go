package simulation

import "testing"

func TestRecoverFromBucketPublishesSurvivorsSnapshot(t *testing.T) {
	configure := func(s *settings) {
		useSmallDisks(s)
		s.sessionCount = 1
	}
	runScenario(t, configure, func(s *scenario) {
		_, restartB := s.blockLeader()
		committedVersion := s.requireFirstSessionStat().Version
		s.installUnpublishedSnapshot()
		restartA := s.a.holdDown(true)
		s.isRecovering, s.store.intercept = true, nil
		s.c.disk.SetCapacity(0)
		s.a.replaceDisk(s.newDisk())
		s.b.replaceDisk(s.newDisk())
		restartA()
		restartB()
		s.recoverFromBucket()
		if version := s.requireFirstSessionStat().Version; version < committedVersion {
			s.fail("the restored session has version %d, expected at least %d", version, committedVersion)
		}
		s.readAllSessions()
		s.removeAbandonedLogs()
	})
}
