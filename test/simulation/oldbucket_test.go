package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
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
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut(format.ManifestPrefix)}
		}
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
		deletedKeys := s.listKeys(format.ManifestPrefix)
		_ = s.store.content.Delete(context.Background(), deletedKeys)
		s.sleep(62 * time.Second)
		if keys := s.listKeys(format.ManifestPrefix); !slices.Contains(keys, slices.Max(deletedKeys)) {
			s.fail("the bucket has the manifests %v, expected %s", keys, slices.Max(deletedKeys))
		}
		s.recordExport()
	})
}

// startWithOlderBucket returns the objects of the current bucket, and the history's length at the copy.
func (s *scenario) startWithOlderBucket() (current map[string]string, operationCount int) {
	s.waitForInitialSplits()
	s.commitToAllSessions()
	s.requireFlush()
	operationCount = len(s.operations)
	older := s.readObjects("")
	s.commitToAllSessions()
	s.requireFlush()
	s.sleep(20 * time.Second)
	s.startFromSnapshots(nil, getRestartDelay)
	current = s.readObjects(format.ObjectPrefix)
	_ = s.store.content.Delete(context.Background(), s.listKeys(""))
	s.putObjects(older)
	return current, operationCount
}

func TestOlderCopyOfBucketIsReportedAndLeftUnchanged(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		current, _ := s.startWithOlderBucket()
		checkBucket := s.expectUnchangedData()
		s.waitForProblemCode("bucket_behind_log")
		s.commitToAllSessions()
		s.sleep(30 * time.Second)
		checkBucket()
		s.putObjects(current)
	})
}

func TestReplacedObjectIsKeptWhileItsReplacementIsMissing(t *testing.T) {
	for name, isInherited := range map[string]bool{"own": false, "inherited": true, "fast clock": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) { s.EraseDeadline, s.sessionCount = 4*time.Minute, 1 }, func(s *scenario) {
				if !isInherited {
					s.waitForInitialSplits()
				}
				s.commitToAllSessions()
				s.requireFlush()
				replacedKey := s.listDataKeys()[0]
				if !isInherited {
					trim := &pb.CommitRequest{SessionId: s.sessions[0].id, TrimBefore: new(uint64(1))}
					s.requireWrite(writeRequest{commit: trim})
					s.requireFlush()
				}
				if name == "fast clock" {
					s.assignRoles()
					s.a.jumpClock(48 * time.Hour)
					defer s.a.jumpClock(-48 * time.Hour)
				}
				knownKeys, replacementKey := s.listDataKeys(), ""
				for ; replacementKey == ""; s.sleep(100 * time.Millisecond) {
					for _, key := range s.listDataKeys() {
						if !slices.Contains(knownKeys, key) && s.isPublishedReplacement(key) {
							replacementKey = key
						}
					}
				}
				replacement := s.readObjects(replacementKey)
				// The scrub would store the object again from the leader's cache.
				s.store.intercept = func(call storeCall) storeOutcome {
					return storeOutcome{isFailure: call.isPut(replacementKey)}
				}
				_ = s.store.content.Delete(context.Background(), []string{replacementKey})
				s.sleep(50 * time.Second)
				s.listKeys(replacedKey) // It fails if the key is absent.
				s.putObjects(replacement)
				s.requireAbsence(replacedKey)
			})
		})
	}
}

// isPublishedReplacement is false before the edit of the merge, when the loss of key would only repeat that merge.
func (s *scenario) isPublishedReplacement(key string) bool {
	manifests, err := bucket.LoadManifests(context.Background(), s.store.content, keyspace.AllHashes)
	s.requireSuccess(err)
	id, _, _ := format.ParseObjectKey(key)
	for _, manifest := range manifests {
		for _, written := range format.ListUnconfirmedReplacements(manifest) {
			if format.ContainsReplacement(written, id) {
				return true
			}
		}
	}
	return false
}

func (s *scenario) listDataKeys() []string {
	return slices.DeleteFunc(s.listKeys(format.ObjectPrefix), func(key string) bool {
		return !strings.HasSuffix(key, ".data")
	})
}

func TestOlderCopyOfBucketYieldsToLogAfterDeletionOfItsManifests(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		current, _ := s.startWithOlderBucket()
		s.waitForProblemCode("bucket_behind_log")
		_ = s.store.content.Delete(context.Background(), s.listKeys(format.ManifestPrefix))
		s.commitToAllSessions()
		s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
		s.putObjects(current)
	})
}

func TestRecoverFromOlderCopyOfBucket(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		_, operationCount := s.startWithOlderBucket()
		s.waitForProblemCode("bucket_behind_log")
		s.recoverFromBucket()
		s.removeAbandonedLogs()
		s.operations = s.operations[:operationCount] // The history continues from the copy.
	})
}

// The leader's first comparison with the bucket has passed, and its periodic one is not due.
func TestLeaderPublishesNothingBesideForeignManifest(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		ctx, id := context.Background(), s.sessions[0].id
		s.waitForInitialSplits()
		s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
		s.requireFlush()
		s.requireWrite(s.newAppend(id))
		manifests, err := bucket.LoadManifests(ctx, s.store.content, keyspace.AllHashes)
		s.requireSuccess(err)
		var foreignKeys []string
		for _, foreign := range manifests {
			foreign.LogIndex += 1000
			foreignKeys = append(foreignKeys, format.GetManifestID(foreign).GetKey())
			s.requireSuccess(bucket.PublishManifest(ctx, s.store.content, foreign))
		}
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.isPut(format.ManifestPrefix) {
				s.fail("%s published %s, although its log lacks a manifest of the bucket", call.address, call.key)
			}
			return storeOutcome{}
		}
		if s.flushSessions(id, 3) == nil {
			s.fail("a flush succeeded, although a foreign manifest hides it")
		}
		s.store.intercept = nil
		s.requireSuccess(s.store.content.Delete(ctx, foreignKeys))
		s.loseAllPower()
	})
}
