package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (s *scenario) putObjects(contents map[string]string) {
	for key, data := range contents {
		_ = s.store.content.Put(context.Background(), key, []byte(data))
	}
}

func TestDeletedManifestIsPublishedAgainBeforeOlderOnesAreCollected(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		var newestKey string
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.isPut(format.ManifestPrefix) {
				newestKey = call.key
			}
			return storeOutcome{}
		}
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.requireFlush()
		_ = s.store.content.Delete(context.Background(), []string{newestKey})
		s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut(format.ManifestPrefix)} }
		s.sleep(2 * time.Minute)
		s.listKeys(newestKey[:strings.LastIndex(newestKey, "/")]) // It fails if the range has no manifest.
		s.store.intercept = nil
		s.sleep(2 * time.Second)
		s.recordExport()
	})
}

func TestIdlePartitionPublishesDeletedManifestAgain(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.publishChanges()
		s.sleep(2 * time.Minute)
		_ = s.store.content.Delete(context.Background(), s.listKeys(format.ManifestPrefix))
		s.sleep(62 * time.Second)
		s.recordExport()
	})
}

func TestOlderCopyOfBucketIsReportedAndLeftUnchanged(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.requireFlush()
		older := s.readObjects("")
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(20 * time.Second)
		s.startFromSnapshots(nil, getRestartDelay)
		current := s.readObjects(format.ObjectPrefix)
		_ = s.store.content.Delete(context.Background(), s.listKeys(""))
		s.putObjects(older)
		checkBucket := s.expectUnchangedData()
		s.waitForProblemCode("bucket_behind_log")
		s.commitToAllSessions()
		s.sleep(30 * time.Second)
		checkBucket()
		s.putObjects(current)
	})
}

func TestReplacedObjectIsKeptWhileItsReplacementIsMissing(t *testing.T) {
	for name, isInherited := range map[string]bool{"own": false, "inherited": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) { s.EraseDeadline, s.sessionCount = 4*time.Minute, 1 }, func(s *scenario) {
				if !isInherited {
					s.waitForInitialSplits()
				}
				s.commitToAllSessions()
				s.requireFlush()
				replacedKey := s.listDataKeys()[0]
				if !isInherited {
					s.requireWrite(writeRequest{commit: &pb.CommitRequest{SessionId: s.sessions[0].id, TrimBefore: new(uint64(1))}})
					s.requireFlush()
				}
				knownKeys, replacementKey := s.listDataKeys(), ""
				for ; replacementKey == ""; s.sleep(100 * time.Millisecond) {
					for _, key := range s.listDataKeys() {
						if !slices.Contains(knownKeys, key) {
							replacementKey = key
						}
					}
				}
				replacement := s.readObjects(replacementKey)
				// The scrub would store the object again from the leader's cache.
				s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut(replacementKey)} }
				_ = s.store.content.Delete(context.Background(), []string{replacementKey})
				s.sleep(50 * time.Second)
				s.listKeys(replacedKey) // It fails if the key is absent.
				s.putObjects(replacement)
				s.requireAbsence(replacedKey)
			})
		})
	}
}

func (s *scenario) listDataKeys() []string {
	return slices.DeleteFunc(s.listKeys(format.ObjectPrefix), func(key string) bool { return !strings.HasSuffix(key, ".data") })
}
