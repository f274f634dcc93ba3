package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// runFailoverScenario passes a copy of the bucket that lacks a flush of each session to test. Afterwards the original
// must have every object of its manifests.
func runFailoverScenario(t *testing.T, test func(s *scenario, failOver, failBack func())) {
	configure := func(s *settings) {
		s.FlushInterval, s.partitionCount, s.sessionCount, s.oldBinaryProbability = time.Second, 4, 12, 0
	}
	runScenario(t, configure, func(s *scenario) {
		s.waitForInitialSplits()
		original, replica := s.store.content, memstore.New()
		for key, data := range s.readObjects("") {
			s.requireSuccess(replica.Put(context.Background(), key, []byte(data)))
		}
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(2 * time.Minute) // The maintenance publishes its last manifests.
		test(s, func() { s.store.content = replica }, func() { s.store.content, s.store.intercept = original, nil })
		s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
		report, err := bucket.Verify(context.Background(), s.main, original, nil)
		if err != nil || len(report.Problems) > 0 {
			s.fail("Verify returned the problems %q and error %v, expected none", report.Problems, err)
		}
		s.recordExport()
	})
}

func TestFailbackDuringUploadRepeatsTheFlush(t *testing.T) {
	runFailoverScenario(t, func(s *scenario, failOver, failBack func()) {
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.isPut(format.ObjectPrefix) && strings.HasSuffix(call.key, ".data") {
				failOver()
				return storeOutcome{responseDelay: 2 * time.Second}
			}
			return storeOutcome{}
		}
		original := s.store.content
		s.commitToAllSessions()
		for deadline := s.main.Elapsed() + time.Minute; s.store.content == original; s.sleep(10 * time.Millisecond) {
			if s.main.Elapsed() > deadline {
				s.fail("no flush has stored a data object")
			}
		}
		s.sleep(time.Second)
		failBack()
	})
}

func TestManifestPutDoesNotMakeAnOlderCopyCurrent(t *testing.T) {
	runFailoverScenario(t, func(s *scenario, failOver, failBack func()) {
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.requireFlush()
		s.sleep(3 * time.Second)
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.isPut(format.ManifestPrefix) {
				failOver()
			}
			return storeOutcome{}
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.sleep(3 * time.Second)
		s.commitToAllSessions()
		s.sleep(10 * time.Second)
		failBack()
	})
}

func TestRejectedManifestDoesNotMakeAnOlderCopyCurrentInTheNextFailover(t *testing.T) {
	runFailoverScenario(t, func(s *scenario, failOver, failBack func()) {
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.isPut(format.ManifestPrefix) {
				failOver()
			}
			return storeOutcome{}
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.sleep(3 * time.Second)
		failBack()
		s.requireFlush()
		s.sleep(3 * time.Second)
		failOver()
		s.commitToAllSessions()
		s.sleep(10 * time.Second)
		failBack()
	})
}

func TestFailbackAfterManifestPutRepeatsThePublication(t *testing.T) {
	runFailoverScenario(t, func(s *scenario, _, failBack func()) {
		var lostKey string
		s.store.intercept = func(call storeCall) storeOutcome {
			if lostKey == "" && call.isPut(format.ManifestPrefix) {
				lostKey = call.key
				return storeOutcome{responseDelay: time.Millisecond} // The PUT has no effect on this bucket.
			}
			// Without LISTs, no later comparison publishes the manifest again.
			return storeOutcome{isFailure: lostKey != "" && call.method == "list" &&
				strings.HasPrefix(call.key, format.ManifestPrefix)}
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		if err := s.flushSessions(s.sessions[0].id, 1); err == nil {
			s.fail("the flush succeeded although the bucket lacks %q", lostKey)
		}
		failBack()
	})
}

func TestFailingListDoesNotRepeatUploads(t *testing.T) {
	runFailoverScenario(t, func(s *scenario, _, failBack func()) {
		isUploaded := map[string]bool{}
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.isPut(format.ObjectPrefix) && strings.HasSuffix(call.key, ".data") {
				isUploaded[call.key] = true
			}
			return storeOutcome{isFailure: call.method == "list"}
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.sleep(10 * time.Second)
		expectedCount := len(isUploaded)
		s.sleep(time.Minute)
		if expectedCount == 0 || len(isUploaded) != expectedCount {
			s.fail("the flush uploaded %d data objects in 10 s and %d in 70 s, expected one upload",
				expectedCount, len(isUploaded))
		}
		failBack()
	})
}

func TestMergeIsNotPublishedWithoutItsDataObject(t *testing.T) { runLostMergeObjectScenario(t, true) }

func TestMergeIsNotPublishedWithoutItsIndexFile(t *testing.T) { runLostMergeObjectScenario(t, false) }

func runLostMergeObjectScenario(t *testing.T, isData bool) {
	runFailoverScenario(t, func(s *scenario, _, failBack func()) {
		for range 3 {
			s.commitToAllSessions()
		}
		s.requireFlush()
		for index := range len(s.sessions) / 2 {
			s.deleteSession(index)
		}
		s.requireFlush()
		// The PUT succeeds without an effect, as if an older copy had received it.
		var lostKey string
		s.store.intercept = func(call storeCall) storeOutcome {
			if lostKey == "" && call.isPut(format.ObjectPrefix) && strings.HasSuffix(call.key, ".data") == isData {
				lostKey = call.key
				return storeOutcome{responseDelay: 5 * time.Second}
			}
			return storeOutcome{isFailure: call.method == "put" && call.key == lostKey} // No repair hides the loss.
		}
		useShortErasure(&s.settings)
		s.requireSuccess(s.changeSettings(s.b, func(values *clustersettings.Values) { *values = s.settings.Values }))
		for deadline := s.main.Elapsed() + 10*time.Minute; lostKey == ""; s.sleep(100 * time.Millisecond) {
			if s.main.Elapsed() > deadline {
				s.fail("no merge has stored an object with isData %t", isData)
			}
		}
		s.sleep(10 * time.Second)
		manifests, err := bucket.LoadManifests(context.Background(), s.store.content, keyspace.AllHashes)
		s.requireSuccess(err)
		missing, err := bucket.FindLostObjects(context.Background(), s.main, s.store.content, manifests)
		if err != nil || len(missing.Examples) > 0 {
			s.fail("FindLostObjects returned %q and error %v, expected none", missing.Examples, err)
		}
		failBack()
	})
}
