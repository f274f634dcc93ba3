package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// The copy is outdated for only one partition.
func TestPartlyOutdatedCopyOfBucketReceivesNoFlush(t *testing.T) {
	for name, sharesLocation := range map[string]bool{"other location": false, "same location": true} {
		t.Run(name, func(t *testing.T) {
			configure := func(s *settings) { s.FlushInterval, s.sessionCount = time.Second/4, 12 }
			runScenario(t, configure, func(s *scenario) {
				s.waitForInitialSplits()
				s.commitToAllSessions()
				s.requireFlush()
				s.sleep(2 * time.Minute) // The maintenance publishes its last manifests.
				copied := *s.store
				copied.content, copied.pendingCounts = memstore.New(), map[string]int{}
				for key, data := range s.readObjects("") {
					s.requireSuccess(copied.content.Put(context.Background(), key, []byte(data)))
				}
				copied.intercept = func(call storeCall) storeOutcome {
					if call.isPut(format.ManifestPrefix) || call.isPut(format.ObjectPrefix) {
						s.fail("%s stored %s in the outdated copy", call.address, call.key)
					}
					return storeOutcome{}
				}
				s.requireWrite(s.newAppend(s.sessions[0].id))
				s.requireFlush()
				if !sharesLocation {
					s.store.intercept = func(call storeCall) storeOutcome {
						return storeOutcome{isFailure: call.isPut(format.ObjectPrefix)}
					}
					s.commitToAllSessions() // These flushes can be due before the controller has any report.
				}
				for _, m := range s.machines {
					m.copiedStore, m.sharesStoreLocation = &copied, sharesLocation
				}
				s.startFromSnapshots(nil, getRestartDelay)
				s.waitForProblemCode("bucket_behind_log")
				s.sleep(2 * time.Second) // Each node reports once a second.
				s.commitToAllSessions()
				s.sleep(10 * time.Second)
				s.store.intercept = nil
				for _, m := range s.machines {
					m.copiedStore = nil
				}
				s.startFromSnapshots(nil, getRestartDelay)
				s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
				s.recordExport()
			})
		})
	}
}
