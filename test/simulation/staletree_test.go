package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// In these scenarios a replica's tree falls behind the newest published manifest.

// useFrequentFlushes seals more memtables per second than the scenarios let a node sync files.
func useFrequentFlushes(s *settings) {
	useShortErasure(s)
	s.MemtableSize, s.DedupWindow, s.DiskCacheSize = 4<<10, 3*time.Second, 0
	s.clientCount, s.thinkTime, s.removalProbability = 4, 40*time.Millisecond, 0.1
}

func TestSlowCacheFillDoesNotDelayErasure(t *testing.T) {
	runScenario(t, func(s *settings) {
		useFrequentFlushes(s)
		s.DiskCacheSize, s.ResidentLimit, s.SpillDelay = 16<<20, 64<<20, time.Minute
	}, func(s *scenario) {
		s.store.latency = 5 * time.Millisecond
		s.c.syncDelays = map[string]time.Duration{"cache": 200 * time.Millisecond}
		s.checkErasureUnderLoad(3 * s.settings.EraseDeadline / 2)
	})
}

// The follower applies entries only as fast as it spills, so the manifests that it reaches have been collected.
func TestSlowSpillsDoNotDelayErasure(t *testing.T) {
	runScenario(t, func(s *settings) {
		useFrequentFlushes(s)
		s.ResidentLimit, s.SpillDelay = 128<<10, 100*time.Millisecond
	}, func(s *scenario) {
		s.store.latency = 5 * time.Millisecond
		s.c.syncDelays = map[string]time.Duration{"backlog": 400 * time.Millisecond}
		failureEnd := s.scheduler.Elapsed() + 3*time.Second
		s.store.intercept = func(call storeCall) storeOutcome {
			isAffected := isIndexRead(call) && call.address == s.c.address
			return storeOutcome{isFailure: isAffected && s.scheduler.Elapsed() < failureEnd}
		}
		s.checkErasureUnderLoad(3 * s.settings.EraseDeadline / 2)
	})
}

// The left half deletes the parent's objects as soon as the bucket has a manifest of the right half without them.
// The right half's leader keeps its previous tree until the response to that PUT arrives.
func TestReadWaitsForTreeThatReplacesCollectedObjects(t *testing.T) {
	runScenario(t, useShortErasureAndSmallCache, func(s *scenario) {
		const rightHash, responseDelay = 1 << 63, 5 * time.Second
		sessionID := "right"
		for keyspace.HashSessionID(sessionID) < rightHash {
			sessionID += "/"
		}
		s.commitMoreThanCacheSize(sessionID)
		s.requireFlush()
		parentKeys := s.listDataKeys()
		rightPrefix := fmt.Sprintf("%s%016x", format.ManifestPrefix, uint64(rightHash))
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.method == "put" && strings.HasPrefix(call.key, rightPrefix) {
				return storeOutcome{effectDelay: time.Millisecond, responseDelay: responseDelay}
			}
			return storeOutcome{}
		}
		s.splitPartition(s.a)
		s.requireAbsence(parentKeys[0])
		s.timeout = 2 * responseDelay
		s.requireReadWithoutStoreError(sessionID)
		s.store.intercept = nil
	})
}

// The followers are still fetching the result of a compaction when the leader has collected its inputs, and stops.
func TestNewLeaderWithOldTreeFailsNoReadAndRepeatsNoCompaction(t *testing.T) {
	runScenario(t, useShortErasureAndSmallCache, func(s *scenario) {
		const responseDelay = 8 * time.Second
		s.commitMoreThanCacheSize(s.sessions[0].id)
		s.commitToAllSessions()
		s.requireFlush()
		s.deleteSession(1)
		s.requireFlush()
		replacedKey := s.listDataKeys()[0]
		s.sleep(time.Second) // The followers open the tree with the delete, and its batch stage continues.
		s.store.intercept = func(call storeCall) storeOutcome {
			if isIndexRead(call) && call.address != s.a.address {
				return storeOutcome{effectDelay: time.Millisecond, responseDelay: responseDelay}
			}
			return storeOutcome{}
		}
		s.requireAbsence(replacedKey)
		release := s.a.holdDown(false)
		s.store.intercept = nil
		isRead := false
		s.main.Go(func() {
			s.timeout = 2 * responseDelay
			s.requireReadWithoutStoreError(s.sessions[0].id)
			isRead = true
		})
		for ; !isRead; s.sleep(pollInterval) {
			status, _ := s.getStatus(s.b) // It fails during the controller's election.
			for _, problem := range status.GetProblems() {
				if problem.Code == "compaction_failing" {
					s.fail("the status has %v", problem)
				}
			}
		}
		release()
	})
}

func isIndexRead(call storeCall) bool {
	return call.method == "get" && strings.Contains(call.key, ".index")
}

func useShortErasureAndSmallCache(s *settings) {
	useShortErasure(s)
	s.DiskCacheSize, s.MemoryCacheSize = 0, 16<<10
}

func (s *scenario) commitMoreThanCacheSize(sessionID string) {
	request := s.newAppend(sessionID)
	for range 1000 {
		request.commit.Messages = append(request.commit.Messages, s.drawMessages(1)...)
	}
	s.requireWrite(request)
}

func (s *scenario) requireReadWithoutStoreError(sessionID string) {
	s.waitUntil("a read", func() error {
		_, err := s.readSession(&pb.ReadRequest{SessionId: sessionID}, 1)
		if isErrorCode(err, pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE) {
			s.fail("no store call has failed, but the read did: %w", err)
		}
		return err
	})
}
