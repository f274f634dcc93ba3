package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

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
