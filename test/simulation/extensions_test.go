package simulation

import (
	"context"
	"fmt"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// No binary knows these tags, so the tests also show that unknown tags are kept.
const firstTestTag, secondTestTag = 200, 201

func (s *scenario) newExtensionWrite(sessionIndex int, tag uint8, value string) writeRequest {
	request := s.newAppend(s.sessions[sessionIndex].id)
	request.extensionEdits = []backend.ExtensionEdit{{Tag: tag, Value: value}}
	return request
}

// requireStoredExtensions appends first, so the result also shows which extensions the leader has found.
func (s *scenario) requireStoredExtensions(sessionIndex int, first, second string) {
	id := s.sessions[sessionIndex].id
	s.requireWrite(s.newAppend(id))
	s.requireFlush()
	heads, err := bucket.ReadHeads(context.Background(), s.main, s.store.content, keyspace.AllHashes, []string{id})
	s.requireSuccess(err)
	expected := format.Extensions("").WithValue(firstTestTag, first).WithValue(secondTestTag, second)
	if actual := heads[id].Extensions; actual != expected {
		s.fail("session %q has the extensions %q, expected %q", id, actual, expected)
	}
}

func TestExtensionsSurviveSpillRestartSplitMergeAndRestore(t *testing.T) {
	runScenario(t, func(s *settings) { useBacklog(s); useShortErasure(s) }, func(s *scenario) {
		requireAll := func() {
			for index := range s.sessions {
				s.requireStoredExtensions(index, fmt.Sprint("first", index), "second")
			}
		}
		s.store.outageCount++
		for index := range s.sessions {
			s.requireWrite(s.newExtensionWrite(index, firstTestTag, fmt.Sprint("first", index)))
		}
		s.spillEarlierWrites()
		if s.eventCounts["spill table"] == 0 {
			s.fail("no memtable was spilled")
		}
		s.loseAllPower()
		s.resumeWithoutStore()
		for index := range s.sessions {
			s.requireWrite(s.newExtensionWrite(index, secondTestTag, "second"))
		}
		s.store.outageCount--
		requireAll()
		s.requireSuccess(s.splitAtHash(fmt.Sprintf("%x", uint64(keyspace.HashSessionID(s.sessions[0].id)))))
		requireAll()
		s.requireWrite(s.createTransientSession())
		s.waitForErasure()
		if len(s.segments) == 0 {
			s.fail("no merge has run")
		}
		requireAll()
		s.recoverFromBucket()
		s.removeAbandonedLogs()
		requireAll()
		s.requireWrite(s.newExtensionWrite(0, firstTestTag, ""))
		s.requireStoredExtensions(0, "", "second")
		s.deleteSession(1)
		s.requireStoredExtensions(1, "", "")
	})
}

func TestProposedAndFragmentedWritesKeepExtensions(t *testing.T) {
	runScenario(t, useSmallFragments, func(s *scenario) {
		large := s.newLargeAppend(s.sessions[0].id)
		large.extensionEdits = []backend.ExtensionEdit{{Tag: secondTestTag, Value: "second"}}
		for _, submitted := range s.submitToLeader(
			s.newExtensionWrite(0, firstTestTag, "first"), s.newAppend(s.sessions[0].id), large) {
			s.requireVersion(submitted)
		}
		s.requireStoredExtensions(0, "first", "second")
	})
}

func TestExtensionsRequireAFinalizedCluster(t *testing.T) {
	runScenario(t, func(s *settings) { s.oldBinaryProbability, s.upgradeProbability = 1, 0 }, func(s *scenario) {
		for _, m := range s.machines {
			s.restartWithBinary(m, false)
			s.commitToAllSessions()
		}
		_, err := s.writeSession(s.newExtensionWrite(0, firstTestTag, "early"), workloadAttemptLimit)
		s.requireErrorText(err, "run qcommit upgrade finalize")
		s.requireStoredExtensions(0, "", "")
		s.waitUntil("the finalization", func() error { return s.finalizeUpgrade(s.a) })
		_, err = s.writeSession(s.newExtensionWrite(0, firstTestTag, "first"), workloadAttemptLimit)
		s.requireSuccess(err)
		s.requireStoredExtensions(0, "first", "")
	})
}
