package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func useSmallDisksAndOneSession(s *settings) {
	useSmallDisks(s)
	s.sessionCount = 1
}

func TestRecoverFromBucketPublishesSurvivorsSnapshot(t *testing.T) {
	checkSurvivorsSnapshot(t, 0)
}

// One listing takes longer than the timeout of a step.
func TestRecoverFromBucketWaitsForSlowPublication(t *testing.T) {
	checkSurvivorsSnapshot(t, 3500*time.Millisecond)
}

func checkSurvivorsSnapshot(t *testing.T, listingLatency time.Duration) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		_, restartB := s.blockLeader()
		committedVersion := s.requireFirstSessionStat().Version
		s.installUnpublishedSnapshot()
		restartA := s.a.holdDown(true)
		s.isRecovering = true
		survivor := s.c.node
		s.store.intercept = func(call storeCall) storeOutcome {
			if listingLatency == 0 || s.c.node != survivor ||
				call != (storeCall{s.c.address, "list", format.ManifestPrefix}) {
				return storeOutcome{}
			}
			return storeOutcome{effectDelay: listingLatency / 2, responseDelay: listingLatency}
		}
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

func (s storedSessions) checkVersion(sessionID string, version uint64) error {
	if !slices.ContainsFunc(s[sessionID], func(commit storedCommit) bool { return commit.version == version }) {
		return fmt.Errorf("none of the %d commits of %q has version %d", len(s[sessionID]), sessionID, version)
	}
	return nil
}

// The logs of s.c and s.a end with the same entry, but only the latter has the writes.
func TestExtractionReadsEntriesOfUnpublishedSnapshot(t *testing.T) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		_, restartB := s.blockLeader()
		defer restartB()
		committedVersion := s.requireFirstSessionStat().Version
		s.installUnpublishedSnapshot()
		sessions := s.readBucket()
		s.requireSuccess(s.extractSessions([]*machine{s.c, s.a}, sessions))
		s.requireSuccess(sessions.checkVersion(s.sessions[0].id, committedVersion))
		s.store.intercept = nil
	})
}

// A restore would otherwise lack commits that no remaining log has.
func TestVoterWithoutLeaderPublishesItsSnapshot(t *testing.T) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		_, restartB := s.blockLeader()
		defer restartB()
		committedVersion := s.requireFirstSessionStat().Version
		s.installUnpublishedSnapshot()
		defer s.a.holdDown(false)()
		if s.random.drawChance(0.5) {
			s.c.holdDown(false)()
		}
		s.store.intercept = nil
		s.waitUntil("the publication", func() error {
			return s.readBucket().checkVersion(s.sessions[0].id, committedVersion)
		})
	})
}
