package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// takeSnapshotsDuringExclusion returns snapshots of A and B that exclude C. The exclusion ends without a tombstone,
// and nothing is flushed afterwards, so only C reveals that they are old.
func (s *scenario) takeSnapshotsDuringExclusion() snapshots {
	s.takeUnrecordedSnapshots()
	s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut("")} }
	s.sleep(15 * time.Second) // The maintenance appends its last edit.
	reconnect := s.isolateMachine(s.c)
	s.requireExclusionRecords(true, s.a, s.b)
	saved := snapshots{}.takeSnapshots(s.a, s.b)
	reconnect()
	s.waitUntil("the return of "+s.c.address, s.checkReplication)
	s.requireExclusionRecords(false, s.a, s.b)
	return saved
}

// commitMarker returns a message of an acknowledged commit.
func (s *scenario) commitMarker() marker {
	for {
		s.requireWrite(s.newAppend(s.sessions[0].id))
		if markers := s.attempts[len(s.attempts)-1].markers; len(markers) > 0 {
			return markers[0]
		}
	}
}

// commitUnrecordedMarker omits the commit from the history, because only an abandoned log will have it.
func (s *scenario) commitUnrecordedMarker() marker {
	operationCount := len(s.operations)
	value := s.commitMarker()
	s.sleep(3 * time.Second)
	s.operations = s.operations[:operationCount]
	return value
}

func (s *scenario) requireAbandonedCopies(value marker, expectedCount int) {
	s.sleep(30 * time.Second) // A retired log would be removed meanwhile.
	s.waitForProblemCode("abandoned_log")
	if count := s.countAbandonedCopies(value); count != expectedCount {
		s.fail("%d abandoned logs hold the acknowledged commit, expected %d", count, expectedCount)
	}
	s.removeAbandonedLogs()
}

// rollBackTwoDisks returns the function that starts C.
func (s *scenario) rollBackTwoDisks() (release func()) {
	s.waitForInitialSplits()
	saved := s.takeSnapshotsDuringExclusion()
	for range 10 {
		s.commitToAllSessions()
	}
	s.sleep(time.Second) // C syncs the last commit too.
	release = s.c.holdDown(true)
	s.startFromSnapshots(saved, getRestartDelay)
	return release
}

func (s *scenario) recoverFromThirdDisk() {
	s.sleep(10 * time.Second)
	s.store.intercept, s.network.filterFrame = nil, nil
	request := &pb.RecoverRequest{LostNodes: []string{s.a.address, s.b.address}, Force: true}
	if _, err := s.callRecover(s.c, request); err != nil {
		s.fail("recover: %w", err)
	}
}

func TestIntactThirdDiskKeepsUnflushedCommitsOfTwoOldDisks(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		release := s.rollBackTwoDisks()
		s.scheduler.AfterFunc(7*time.Second, release)
		s.commitToAllSessions()
		s.store.intercept, s.isRecovering = nil, false
	})
}

func TestPositionRecordsRevealTwoDisksFromExclusion(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		saved := s.takeSnapshotsDuringExclusion()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut("") && !call.isPut("witness/")}
		}
		s.commitToAllSessions()
		s.sleep(3 * time.Second)
		release := s.c.holdDown(true)
		s.startFromSnapshots(saved, getRestartDelay)
		s.requireNoService(30 * time.Second)
		release()
		s.recoverFromThirdDisk()
		s.removeAbandonedLogs()
	})
}

func TestLateThirdDiskKeepsAndReportsOverwrittenCommit(t *testing.T) {
	for _, needsSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot=", needsSnapshot), func(t *testing.T) {
			runScenario(t, useExclusions, func(s *scenario) {
				s.waitForInitialSplits()
				s.selectGroup(0)
				// Only the last commit can reveal the loss: no transfer adds entries, and C follows no other group.
				isReturning := false
				s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
					frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
						return hasType(message, raftpb.MsgTimeoutNow) ||
							isReturning && route.to == s.c.address && message.GroupId != 0
					})
					return true
				}
				saved := s.takeSnapshotsDuringExclusion()
				value := s.commitUnrecordedMarker()
				release := s.c.holdDown(true)
				s.startFromSnapshots(saved, getRestartDelay)
				s.store.intercept = nil
				for range 10 {
					s.commitToAllSessions()
				}
				if needsSnapshot {
					s.requireFlush()
					s.sleep(30 * time.Second)
					s.loseAllPower()
					s.commitToAllSessions()
				}
				isReturning = true
				release()
				s.sleep(5 * time.Second)
				s.network.filterFrame = nil
				if s.countAbandonedCopies(value) == 0 {
					s.fail("%s has not quarantined its log", s.c.address)
				}
				s.requireAbandonedCopies(value, 1)
			})
		})
	}
}

func TestOldDisksKeepTheirCommitsWhenIsolatedThirdNodeReturns(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		saved := s.takeSnapshotsDuringExclusion()
		s.commitToAllSessions()
		s.sleep(3 * time.Second) // C observes the positions of A and B.
		unblock := s.isolateMachine(s.c)
		s.isRecovering = true
		s.a.replaceDisk(saved[s.a])
		s.b.replaceDisk(saved[s.b])
		s.sleep(3 * time.Second) // C steps down if it leads, and so appends no attempt of the next commit.
		value := s.commitUnrecordedMarker()
		unblock()
		s.recoverFromThirdDisk()
		s.requireAbandonedCopies(value, 2)
	})
}

// An empty append after the first index shows C no conflict, and C answers it with its commit index.
func TestLeaderBelowCommitIndexOfFollowerRetires(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		release := s.rollBackTwoDisks()
		s.sleep(20 * time.Second)
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			for _, message := range frame.Messages {
				if route.to == s.c.address && raftpb.MessageType(message.Type) == raftpb.MsgApp {
					message.LogTerm, message.Index, message.Entries = 1, 1, nil
				}
			}
			return true
		}
		release()
		s.recoverFromThirdDisk()
		s.removeAbandonedLogs()
	})
}

// C finds its disk old last, so A and B join the old cluster through it, and C then joins through them.
func TestRecoverFromBucketAfterAllNodesRejoinWithoutReplicas(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		clusterID, saved := s.a.node.Host().ClusterID(), snapshots{}.takeSnapshots(s.machines...)
		s.loseAllPower() // Each start writes a position record that the snapshot lacks.
		s.commitToAllSessions()
		s.sleep(5 * time.Second)
		s.requireFlush()
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.address == s.c.address && strings.HasPrefix(call.key, "witness/") {
				return storeOutcome{isFailure: true}
			}
			return storeOutcome{}
		}
		s.startFromSnapshots(saved, getRestartDelay)
		s.sleep(10 * time.Second)
		s.store.intercept = nil
		s.waitUntil("the return of all nodes with new IDs", func() error {
			for _, m := range s.machines {
				if m.mayRetire || m.node == nil || m.node.Host().ClusterID() != clusterID {
					return fmt.Errorf("%s has not retired and joined cluster %016x", m.address, clusterID)
				}
			}
			return nil
		})
		s.recoverFromBucket()
		s.removeAbandonedLogs()
	})
}
