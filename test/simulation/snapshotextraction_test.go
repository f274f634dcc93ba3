package simulation

import (
	"context"
	"reflect"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/extract"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// extractWithStore returns the bucket's content after an extraction that also reads the objects of snapshots.
func (s *scenario) extractWithStore(machines ...*machine) storedSessions {
	sessions := s.readBucket()
	isPublished := func(*format.Manifest) (bool, error) { return false, nil }
	s.requireSuccess(s.visitStoredRanges(machines, isPublished, func(stored extract.StoredRange) error {
		err := stored.ReadSnapshotObjects(context.Background(), s.main, s.store.content)
		if err != nil || !stored.IsComplete() {
			return err
		}
		return s.applyRange(stored, sessions)
	}))
	return sessions
}

// deleteUnpublishedIndexFiles has the effect of a restored cluster's search for orphans.
func (s *scenario) deleteUnpublishedIndexFiles() {
	ctx, isPublished := context.Background(), map[format.ObjectID]bool{}
	manifests, err := bucket.LoadManifests(ctx, s.store.content, keyspace.AllHashes)
	s.requireSuccess(err)
	for _, manifest := range manifests {
		for _, run := range manifest.Runs {
			isPublished[format.GetFileID(run.File)] = true
		}
	}
	s.requireSuccess(bucket.ListRangeKeys(ctx, s.store.content, format.ObjectPrefix, keyspace.AllHashes,
		func(key string) error {
			if id, isData, _ := format.ParseObjectKey(key); isData || isPublished[id] {
				return nil
			}
			return s.store.content.Delete(ctx, []string{key})
		}))
}

// Only s.a and s.c have synced the commit, and release 0.4.0 has replaced it on s.c by a snapshot.
func TestExtractionHasCommitThatFullVoterHasDropped(t *testing.T) {
	runScenario(t, useSmallDisksAndManyProposals, func(s *scenario) {
		sessionID := s.sessions[0].id
		s.commitToAllSessions()
		s.requireFlush()
		defer s.b.holdDown(false)()
		request, removal := s.newAppend(sessionID), drawElement(s.random, "", "delete", "truncation", "trim")
		switch removal {
		case "delete":
			s.deleteSession(0)
		case "truncation":
			request.commit.TruncateFrom = new(uint64(1))
		case "trim":
			request.commit.TrimBefore = new(uint64(1))
		}
		version := s.requireWrite(request).GetCommit().GetVersion()
		s.installUnpublishedSnapshot()
		sessions := s.extractWithStore(s.c, s.b)
		s.requireSuccess(sessions.checkVersion(sessionID, version))
		if expected := s.extractWithStore(s.c, s.a); !reflect.DeepEqual(sessions[sessionID], expected[sessionID]) {
			s.fail("the %d commits from the objects differ from the %d from the leader's log",
				len(sessions[sessionID]), len(expected[sessionID]))
		}
		s.store.intercept = nil
	})
}

// The leader's disk is lost while no manifest can be published, and a restored cluster collects the objects.
func TestFullVoterKeepsCommitsUntilTheirPublication(t *testing.T) {
	runScenario(t, useSmallDisksAndManyProposals, func(s *scenario) {
		g, sessionID := s.selectGroup(0), s.sessions[0].id
		s.commitToAllSessions()
		s.requireFlush()
		defer s.b.holdDown(false)()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut(format.ManifestPrefix)}
		}
		version := s.requireWrite(s.newAppend(sessionID)).GetCommit().GetVersion()
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool { return len(message.Entries) == 0 }
		restartB, freeDisks := g.exceedQuorumCapacity(s.c)
		defer restartB()
		defer freeDisks()
		s.waitUntilBlocked(s.a)
		s.sleep(20 * time.Second)
		s.deleteUnpublishedIndexFiles()
		sessions := s.extractWithStore(s.c, s.b)
		s.requireSuccess(sessions.checkVersion(sessionID, version))
		s.store.intercept = nil
	})
}
