package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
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

// A voter without a verified position record does not publish by itself, so only recover can.
func TestRecoverFromBucketPublishesForUnverifiedSurvivor(t *testing.T) {
	for _, latency := range []time.Duration{0, 3500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) { checkSurvivorsSnapshot(t, latency, false) })
	}
}

func checkSurvivorsSnapshot(t *testing.T, listingLatency time.Duration, isRecordVerified bool) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		restartB := s.commitWithoutB()
		committedVersion := s.requireFirstSessionStat().Version
		s.installUnpublishedSnapshot()
		restartA := s.a.holdDown(true)
		s.isRecovering = true
		survivor, recordKey := s.c.node, s.c.getPositionRecordKey()
		s.store.intercept = func(call storeCall) storeOutcome {
			if !isRecordVerified && call == (storeCall{s.c.address, "get", recordKey}) {
				return storeOutcome{isFailure: true}
			}
			if listingLatency == 0 || s.c.node != survivor ||
				call != (storeCall{s.c.address, "list", format.ManifestPrefix}) {
				return storeOutcome{}
			}
			return storeOutcome{effectDelay: listingLatency / 2, responseDelay: listingLatency}
		}
		if !isRecordVerified {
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
		restartB := s.commitWithoutB()
		defer restartB()
		committedVersion := s.requireFirstSessionStat().Version
		s.installUnpublishedSnapshot()
		sessions := s.readBucket()
		s.requireSuccess(s.extractSessions([]*machine{s.c, s.a}, sessions))
		s.requireSuccess(sessions.checkVersion(s.sessions[0].id, committedVersion))
		s.store.intercept = nil
	})
}

// No log records this publication, as none did that by a voter of release 0.4.0.
func TestPublicationCompletesExtraction(t *testing.T) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		restartB := s.commitWithoutB()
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
		s.requireSuccess(checkCompleteness(false))
		_, _, manifest, err := readCheckpoint(s.getFirstReplica(s.c).Log())
		s.requireSuccess(err)
		s.requireSuccess(bucket.PublishPendingManifest(context.Background(), s.main, s.store.content, manifest))
		s.requireSuccess(checkCompleteness(true))
		s.store.intercept = nil
	})
}

func TestUnpublishedSnapshotSurvivesLossOfLeader(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		restart := s.commitWithoutB()
		s.installUnpublishedSnapshot()
		defer s.a.holdDown(true)()
		s.store.intercept = nil
		restart()
		s.requireFlush()
		s.readAllSessions()
		s.commitToAllSessions()
	})
}

func TestRecoverKeepsCommitsOfUnpublishedSnapshot(t *testing.T) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		restart := s.commitWithoutB()
		s.installUnpublishedSnapshot()
		s.a, s.c = s.c, s.a
		s.emptyFollowerDisks()
		restart()
		s.a.disk.SetCapacity(0)
		s.store.intercept = nil
		s.requireSuccess(s.recoverWithoutFollowers())
		s.readAllSessions()
	})
}

func TestUnpublishedSnapshotConfirmsNoFlush(t *testing.T) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		restart := s.commitWithoutB()
		s.installUnpublishedSnapshot()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: strings.HasPrefix(call.key, format.ManifestPrefix)}
		}
		defer s.a.holdDown(false)()
		restart()
		for range 2 {
			isFlushed := s.requireFirstSessionStat().Flushed
			if err := s.flushSessions(s.sessions[0].id, 3); err == nil || isFlushed {
				s.fail("the flush returned %v and stat flushed=%t, expected an error and false", err, isFlushed)
			}
			s.b.holdDown(false)()
			s.c.holdDown(false)()
			s.sleep(10 * time.Second)
			s.resumeWithoutStore()
		}
		s.store.intercept = nil
		s.requireFlush()
		if !s.requireFirstSessionStat().Flushed {
			s.fail("stat did not return flushed after a flush")
		}
	})
}

func TestUnpublishedSnapshotIsNotReportedAsLostManifest(t *testing.T) {
	runScenario(t, useSmallDisksAndOneSession, func(s *scenario) {
		const warning = "the published manifest is missing"
		restart := s.commitWithoutB()
		s.installUnpublishedSnapshot()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: strings.HasPrefix(call.key, format.ManifestPrefix)}
		}
		defer s.a.holdDown(false)()
		restart()
		s.sleep(2 * exclusionDelay) // B rejoins, and then excludes A.
		var log strings.Builder
		s.logOutput = &log // Each node uses it from its next start on.
		s.b.holdDown(false)()
		s.c.holdDown(false)()
		s.sleep(20 * time.Second) // The calls of the stopped leader end.
		s.store.intercept = nil
		s.requireFlush()
		if strings.Contains(log.String(), warning) {
			s.fail("a node has logged %q, although the bucket has lost nothing", warning)
		}
		s.sleep(time.Minute)
		s.removeObjects(format.ManifestPrefix)
		s.requireFlush()
		if !strings.Contains(log.String(), warning) {
			s.fail("no node has logged %q after the loss of all manifests", warning)
		}
	})
}
