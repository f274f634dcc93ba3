package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/partition/extract"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func useSmallDisksAndOneSession(s *settings) {
	useSmallDisks(s)
	s.sessionCount = 1
}

func TestRecoverFromBucketPublishesSurvivorsSnapshot(t *testing.T) {
	checkSurvivorsSnapshot(t, 0, true)
}

// One listing takes longer than the timeout of a step.
func TestRecoverFromBucketWaitsForSlowPublication(t *testing.T) {
	checkSurvivorsSnapshot(t, 3500*time.Millisecond, true)
}

// A voter without a verified witness record does not publish by itself, so only recover can.
func TestRecoverFromBucketPublishesForUnverifiedSurvivor(t *testing.T) {
	for _, latency := range []time.Duration{0, 3500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) { checkSurvivorsSnapshot(t, latency, false) })
	}
}

func checkSurvivorsSnapshot(t *testing.T, listingLatency time.Duration, isWitnessVerified bool) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		_, restartB := s.blockLeader()
		committedVersion := s.requireFirstSessionStat().Version
		s.installUnpublishedSnapshot()
		restartA := s.a.holdDown(true)
		s.isRecovering = true
		survivor, witnessKey := s.c.node, s.c.getWitnessKey()
		s.store.intercept = func(call storeCall) storeOutcome {
			if !isWitnessVerified && call == (storeCall{s.c.address, "get", witnessKey}) {
				return storeOutcome{isFailure: true}
			}
			if listingLatency == 0 || s.c.node != survivor ||
				call != (storeCall{s.c.address, "list", format.ManifestPrefix}) {
				return storeOutcome{}
			}
			return storeOutcome{effectDelay: listingLatency / 2, responseDelay: listingLatency}
		}
		s.c.disk.SetCapacity(0)
		if !isWitnessVerified {
			s.c.holdDown(false)()
			s.sleep(5 * time.Second)
			survivor = s.c.node
		}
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

// hideObjects deletes the data objects until restore is called, as a failover to a lagging copy of the store does.
func (s *scenario) hideObjects() (restore func()) {
	ctx, store := context.Background(), s.store.content
	keys := s.listKeys(format.ObjectPrefix)
	contents := make([][]byte, len(keys))
	for index, key := range keys {
		var err error
		contents[index], err = store.Get(ctx, key, 0, objstore.WholeObject)
		s.requireSuccess(err)
	}
	s.requireSuccess(store.Delete(ctx, keys))
	return func() {
		for index, key := range keys {
			s.requireSuccess(store.Put(ctx, key, contents[index]))
		}
	}
}

// No log records the voter's publication.
func TestRetriedPublicationCompletesExtraction(t *testing.T) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		_, restartB := s.blockLeader()
		defer restartB()
		s.installUnpublishedSnapshot()
		defer s.a.holdDown(false)()
		isPublished := func(manifest *format.Manifest) (bool, error) {
			return bucket.ContainsFlushedWrites(context.Background(), s.main, s.store.content, manifest)
		}
		checkCompleteness := func(expected bool) error {
			return s.visitStoredRanges([]*machine{s.c}, isPublished, func(stored extract.StoredRange) error {
				if stored.ContainsSession(keyspace.HashSessionID(s.sessions[0].id)) &&
					stored.LacksSnapshotEntries == expected {
					return fmt.Errorf("LacksSnapshotEntries = %t, expected %t", expected, !expected)
				}
				return nil
			})
		}
		restoreObjects := s.hideObjects()
		s.sleep(time.Minute)
		s.store.intercept = nil
		s.sleep(10 * time.Second)
		s.requireSuccess(checkCompleteness(false))
		restoreObjects()
		s.waitUntil("a complete extraction", func() error { return checkCompleteness(true) })
	})
}
