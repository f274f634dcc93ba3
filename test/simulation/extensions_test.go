package simulation

import (
	"context"
	"fmt"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// longTTL is in milliseconds, and ends after every scenario.
const longTTL = 1 << 32

func (s *scenario) newTTLAppend(sessionIndex int, ttl uint64) writeRequest {
	request := s.newAppend(s.sessions[sessionIndex].id)
	request.commit.TtlMs = &ttl
	return request
}

func (s *scenario) newAcquisition(sessionIndex int) writeRequest {
	request := s.newAppend(s.sessions[sessionIndex].id)
	request.commit.AcquireWriter = true
	return request
}

// readStoredExtensions appends first, so the result also shows which extensions the leader has found.
func (s *scenario) readStoredExtensions(sessionIndex int) format.Extensions {
	id := s.sessions[sessionIndex].id
	s.requireWrite(s.newAppend(id))
	s.requireFlush()
	heads, err := bucket.ReadHeads(context.Background(), s.main, s.store.content, keyspace.AllHashes, []string{id})
	s.requireSuccess(err)
	return heads[id].Extensions
}

func (s *scenario) requireStoredExtensions(sessionIndex int, ttl uint64, hasWriter bool) {
	id, actual := s.sessions[sessionIndex].id, s.readStoredExtensions(sessionIndex).Decode()
	if actual.TTLMilliseconds != ttl || (actual.WriterEpoch != 0) != hasWriter {
		s.fail("session %q has the extensions %+v, expected the TTL %d and hasWriter %t", id, actual, ttl, hasWriter)
	}
}

func TestExtensionsSurviveSpillRestartSplitMergeAndRestore(t *testing.T) {
	runScenario(t, func(s *settings) { useBacklog(s); useShortErasure(s) }, func(s *scenario) {
		requireAll := func(hasWriter bool) {
			for index := range s.sessions {
				s.requireStoredExtensions(index, longTTL+uint64(index), hasWriter)
			}
		}
		s.store.outageCount++
		for index := range s.sessions {
			s.requireWrite(s.newTTLAppend(index, longTTL+uint64(index)))
		}
		s.spillEarlierWrites()
		if s.eventCounts["spill table"] == 0 {
			s.fail("no memtable was spilled")
		}
		s.loseAllPower()
		s.resumeWithoutStore()
		for index := range s.sessions {
			s.requireWrite(s.newAcquisition(index))
		}
		s.store.outageCount--
		requireAll(true)
		s.requireSuccess(s.splitAtHash(fmt.Sprintf("%x", uint64(keyspace.HashSessionID(s.sessions[0].id)))))
		requireAll(true)
		s.requireWrite(s.createTransientSession())
		s.waitForErasure()
		if len(s.segments) == 0 {
			s.fail("no merge has run")
		}
		requireAll(true)
		s.recoverFromBucket()
		s.removeAbandonedLogs()
		requireAll(false)
		s.requireWrite(s.newTTLAppend(0, 0))
		s.requireStoredExtensions(0, 0, false)
		s.deleteSession(1)
		s.requireStoredExtensions(1, 0, false)
	})
}

func TestProposedAndFragmentedWritesKeepExtensions(t *testing.T) {
	runScenario(t, useSmallFragments, func(s *scenario) {
		large := s.newLargeAppend(s.sessions[0].id)
		large.commit.AcquireWriter = true
		for _, submitted := range s.submitToLeader(s.newTTLAppend(0, longTTL), s.newAppend(s.sessions[0].id), large) {
			s.requireVersion(submitted)
		}
		s.requireStoredExtensions(0, longTTL, true)
	})
}

func TestExtensionsRequireAFinalizedCluster(t *testing.T) {
	runScenario(t, func(s *settings) { s.oldBinaryProbability, s.upgradeProbability = 1, 0 }, func(s *scenario) {
		for _, m := range s.machines {
			s.restartWithBinary(m, false)
			s.commitToAllSessions()
		}
		for _, request := range []writeRequest{s.newTTLAppend(0, longTTL), s.newAcquisition(0)} {
			_, err := s.writeSession(request, workloadAttemptLimit)
			s.requireErrorText(err, "run qcommit upgrade finalize")
		}
		if actual := s.readStoredExtensions(0); actual != "" {
			s.fail("the extensions are %q before the finalization, expected none", actual)
		}
		s.waitUntil("the finalization", func() error { return s.finalizeUpgrade(s.a) })
		_, err := s.writeSession(s.newTTLAppend(0, longTTL), workloadAttemptLimit)
		s.requireSuccess(err)
		s.requireStoredExtensions(0, longTTL, false)
	})
}

func TestRecoverEndsAnEpochWhoseSuccessorIsLost(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		flushed := s.requireWrite(s.newAcquisition(0)).Commit.WriterEpoch
		var lost uint64
		s.loseWithFollowers(func() { lost = s.requireWrite(s.newAcquisition(0)).Commit.WriterEpoch })
		s.waitUntil("the recovery", func() error {
			_ = s.recoverWithoutFollowers() // It is refused once it has finished.
			return s.checkReplication()
		})
		// The history's model does not know that a recovery ends an epoch.
		operationCount := len(s.operations)
		s.turns = []*turn{{id: s.sessions[0].id, epochs: []uint64{flushed, lost}}}
		s.checkEndedEpochs()
		s.deleteSession(0)
		s.operations = append(s.operations[:operationCount], s.operations[len(s.operations)-1])
	})
}
