package simulation

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestLatePutOfDeposedLeaderIsIgnoredAndCollected(t *testing.T) {
	for _, prefix := range []string{format.ObjectPrefix, format.ManifestPrefix} {
		t.Run(prefix, func(t *testing.T) {
			runScenario(t, useShortErasure, func(s *scenario) {
				const putDelay = 30 * time.Second
				var lateKey string
				s.store.intercept = func(call storeCall) (outcome storeOutcome) {
					if call.isPut(prefix) && lateKey == "" {
						lateKey, outcome = call.key, storeOutcome{effectDelay: putDelay, responseDelay: putDelay}
					}
					return outcome
				}
				s.commitToAllSessions()
				s.waitUntil("a PUT", func() error {
					if lateKey == "" {
						return errors.New("no PUT has started")
					}
					return nil
				})
				unblock := s.isolateMachine(s.a)
				s.requireFlush()
				for index := range s.sessions {
					s.deleteSession(index)
				}
				s.requireFlush()
				unblock()
				for s.store.pendingCounts[lateKey] > 0 {
					s.sleep(time.Millisecond)
				}
				s.recordExport()
				s.readAllSessions()
				s.requireAbsence(lateKey)
			})
		})
	}
}

func TestBufferIsKeptUntilManifestIsPublished(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut(format.ManifestPrefix)}
		}
		s.commitToAllSessions()
		// The first failed PUT ends the first flush, so only a later one can see a false publication.
		for range 3 {
			if s.flushSessions("", 1) == nil {
				s.fail("a flush succeeded although no manifest was stored")
			}
		}
		s.loseAllPower()
		// The commits are readable only if they are still in the log.
		s.store.outageCount++
		s.resumeWithoutStore()
		s.readAllSessions()
		_, _ = s.statSession(s.sessions[0].id, 100)
		s.recordExport()
		s.store.outageCount--
		s.store.intercept = nil
	})
}

func TestReadSurvivesCollectionOfItsObjects(t *testing.T) {
	configure := func(s *settings) {
		useShortErasure(s)
		s.DiskCacheSize = 0
	}
	runScenario(t, configure, func(s *scenario) {
		const getDelay = 20 * time.Second
		s.commitToAllSessions()
		lastIndex := s.a.getReplica(0).GetStatus().LastIndex
		s.requireFlush()
		s.waitForSyncedCheckpoints(lastIndex) // A restarted leader would otherwise serve the read from its log.
		s.loseAllPower()
		s.assignRoles()
		var delayedKey string
		s.store.intercept = func(call storeCall) (outcome storeOutcome) {
			if call.method == "get" && strings.HasSuffix(call.key, ".data") {
				delayedKey, outcome = call.key, storeOutcome{effectDelay: getDelay, responseDelay: getDelay}
			}
			return outcome
		}
		reader, readers := s.newClient(), sched.NewGroup(s.main, 0)
		reader.timeout, reader.pinnedMachine = 2*getDelay, s.a
		readers.Go(func() error {
			_, err := reader.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 1)
			return err
		})
		s.sleep(100 * time.Millisecond)
		s.store.intercept = nil
		if delayedKey == "" {
			s.fail("the read fetched no data object")
		}
		s.deleteSession(1)
		s.requireAbsence(delayedKey)
		if err := readers.Wait(); err != nil && !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_LEADER) {
			s.fail("the suspended read failed: %w", err)
		}
	})
}

func TestFlushSurvivesLostPutResponses(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.store.faults.lostResponse = 0.4
		for range 5 {
			s.commitToAllSessions()
			s.requireFlush()
		}
		s.store.faults = storeFaults{}
	})
}

func TestUploadsThatFinishInReverseOrderPublishPrefixes(t *testing.T) {
	runScenario(t, func(s *settings) { s.MemtableSize = 4 << 10 }, func(s *scenario) {
		delay := 6 * time.Second
		s.store.intercept = func(call storeCall) (outcome storeOutcome) {
			if call.isPut(format.ObjectPrefix) && strings.HasSuffix(call.key, ".data") && delay > 0 {
				outcome, delay = storeOutcome{effectDelay: delay, responseDelay: delay}, delay-2*time.Second
			}
			return outcome
		}
		for range 40 {
			s.commitToAllSessions()
			s.recordExport()
			s.sleep(200 * time.Millisecond)
		}
	})
}

// fillBuffer commits to sessionID until the admission has refused it for five seconds.
func (s *scenario) fillBuffer(sessionID string) {
	s.settings.largeMessageProbability = 1
	for lastSuccess := s.scheduler.Elapsed(); s.scheduler.Elapsed()-lastSuccess < 5*time.Second; {
		if _, err := s.writeSession(s.newAppend(sessionID), 1); !isErrorCode(err, pb.ErrorCode_ERROR_CODE_BUFFER_FULL) {
			lastSuccess = s.scheduler.Elapsed()
		}
	}
	s.settings.largeMessageProbability = 0
}

func TestFullBufferAndFullDisksDrainAfterRestart(t *testing.T) {
	runScenario(t, func(s *settings) { s.BufferLimit = 1 << 20 }, func(s *scenario) {
		s.store.outageCount++
		s.fillBuffer(s.sessions[0].id)
		s.requireWrite(s.newAppend(s.sessions[1].id)) // One session cannot take the whole buffer.
		for _, filled := range s.sessions {
			s.fillBuffer(filled.id)
		}
		var fullDisks []*memdisk.Disk
		for _, m := range s.machines {
			m.disk.SetCapacity(m.disk.GetUsedBytes())
			fullDisks = append(fullDisks, m.disk)
		}
		s.loseAllPower()
		s.store.outageCount--
		s.requireFlush()
		s.commitToAllSessions()
		for _, full := range fullDisks {
			full.SetCapacity(0)
		}
	})
}

func TestCommitsResumeSoonAfterStoreReturns(t *testing.T) {
	runScenario(t, func(s *settings) { s.BufferLimit = 1 << 20 }, func(s *scenario) {
		s.store.outageCount++
		for _, filled := range s.sessions {
			s.fillBuffer(filled.id)
		}
		s.store.outageCount--
		start := s.scheduler.Elapsed()
		s.commitToAllSessions()
		if delay := s.scheduler.Elapsed() - start; delay > 5*time.Second {
			s.fail("commits resumed %v of virtual time after the store returned; the limit is 5s", delay)
		}
	})
}

// The removed messages are in an object of the parent, which both halves must release. The splits
// follow each other as fast as the controller makes them.
func TestErasureMeetsDeadlineWhilePartitionsKeepSplitting(t *testing.T) {
	runScenario(t, func(s *settings) { s.EraseDeadline, s.sessionCount = 20*time.Second, 16 }, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		s.splitPartition(s.a)
		s.deleteSession(0)
		deadline := s.scheduler.Elapsed() + s.settings.EraseDeadline
		s.requireFlush()
		liveMarkers := s.recordExport()
		for depth := uint32(1); s.scheduler.Elapsed() < deadline; depth++ {
			for _, m := range s.machines {
				m.node.Host().Post(func() { m.node.Partitions().RequestSplit(0, depth) })
			}
			s.sleep(min(3*time.Second, deadline-s.scheduler.Elapsed()))
		}
		s.checkErasure(liveMarkers)
	})
}

// The right half stores a manifest without the parent's index file, and its leader never learns that.
// The file is then collected, although the newest published entry of that half still needs it.
func TestPartitionOpensAfterCollectionOfAncestorsIndexFile(t *testing.T) {
	runScenario(t, func(s *settings) { s.EraseDeadline, s.sessionCount = 20*time.Second, 16 }, func(s *scenario) {
		for _, committed := range s.sessions {
			request := s.newAppend(committed.id)
			request.commit.CommitId = "" // A deduplication section would keep the file referenced.
			s.requireWrite(request)
		}
		s.requireFlush()
		parentKeys := s.listKeys(format.ObjectPrefix + keyspace.AllHashes.String())
		var splitManifestKey string
		s.store.intercept = func(call storeCall) storeOutcome {
			if !call.isPut(format.ManifestPrefix + "8000000000000000-") {
				return storeOutcome{}
			}
			splitManifestKey = cmp.Or(splitManifestKey, call.key)
			if call.key == splitManifestKey {
				return storeOutcome{}
			}
			return storeOutcome{effectDelay: time.Millisecond, isFailure: true}
		}
		s.splitPartition(s.a)
		for _, key := range parentKeys {
			s.requireAbsence(key)
		}
		s.loseAllPower()
		for _, m := range s.machines {
			if err := m.disk.Remove("index"); err != nil {
				s.fail("remove the index files: %w", err)
			}
		}
		s.store.intercept = nil
		s.readAllSessions()
	})
}

func (s *scenario) listKeys(prefix string) (keys []string) {
	if err := objstore.ListAll(context.Background(), s.store.content, prefix, func(object objstore.ObjectInfo) error {
		keys = append(keys, object.Key)
		return nil
	}); err != nil || len(keys) == 0 {
		s.fail("the list of %s returned %d keys and the error %v", prefix, len(keys), err)
	}
	return keys
}
