package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (s *scenario) recoverWithoutFollowers() error {
	_, err := s.callRecover(s.a, &pb.RecoverRequest{LostNodes: []string{s.b.address, s.c.address}, Force: true})
	return err
}

// A's uncommitted entries make its log longer than the index of the newest manifest.
func TestRecoverRefusesDeposedLeader(t *testing.T) {
	runScenario(t, func(s *settings) { s.MaxProposalCount, s.FragmentSize = 100, 128<<10 }, func(s *scenario) {
		s.commitToAllSessions()
		unblock := s.isolateMachine(s.a)
		for index := range 100 {
			s.submitWrites(s.a, time.Duration(index)*time.Millisecond, s.newAppend(s.sessions[0].id))
		}
		s.publishChanges()
		own, other := s.a.node.Host().GetGroup(0), s.b.node.Host().GetGroup(0)
		if own.GetStatus().LastIndex < other.GetStatus().LastIndex {
			s.fail("the deposed leader's log is the shorter one")
		}
		// The restart discards the successor's appends in the blocked connections, which would truncate the log.
		s.a.holdDown(false)()
		s.sleep(time.Second)
		s.b.replaceDisk(s.newDisk())
		s.c.replaceDisk(s.newDisk())
		unblock()
		s.requireErrorText(s.recoverWithoutFollowers(), "older than the bucket: the log, whose last manifest")
		s.recoverFromBucket()
		s.removeAbandonedLogs()
	})
}

// After its power loss, the survivor may not know that the edit of the newest manifest is committed.
func TestRecoverAcceptsSurvivorWithUnappliedEdit(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.store.intercept = func(call storeCall) storeOutcome {
			if !call.isPut("manifests/") {
				return storeOutcome{}
			}
			return storeOutcome{effectDelay: time.Millisecond, isFailure: true}
		}
		s.main.Go(func() { _ = s.flushSessions("", 3) })
		s.sleep(2 * time.Second)
		s.b.replaceDisk(s.newDisk())
		s.c.replaceDisk(s.newDisk())
		s.a.holdDown(true)()
		s.store.intercept = nil
		s.sleep(2 * time.Second)
		if err := s.recoverWithoutFollowers(); err != nil {
			s.fail("recover: %w", err)
		}
	})
}

func TestRecoverSurvivesCrashAtEveryDiskOperation(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		for operationNumber := 1; operationNumber <= 8; operationNumber++ {
			s.commitToAllSessions()
			s.sleep(6 * time.Second) // The survivor stores the commits and the cluster map.
			s.b.replaceDisk(s.newDisk())
			s.c.replaceDisk(s.newDisk())
			s.sleep(2 * time.Second)
			s.a.runDiskFault(func(device *memdisk.Disk) {
				device.CrashAtOperation(operationNumber)
				_ = s.recoverWithoutFollowers()
				device.CrashAtOperation(0)
			})
			s.a.holdDown(true)()
			s.waitUntil("the repeated recovery", func() error {
				_ = s.recoverWithoutFollowers() // It is refused if the first one has finished.
				return s.checkReplication()
			})
			s.readAllSessions()
		}
	})
}

func TestLostNodesDoNotFormQuorumAfterRecover(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		releaseB, releaseC := s.b.holdDown(true), s.c.holdDown(true)
		if err := s.recoverWithoutFollowers(); err != nil {
			s.fail("recover: %w", err)
		}
		releaseA := s.a.holdDown(true)
		s.b.mayRetire, s.c.mayRetire = true, true
		releaseB()
		releaseC()
		s.requireNoService(10 * time.Second)
		releaseA()
		s.removeAbandonedLogs() // A node that was declared lost keeps its unflushed writes.
	})
}

func TestRecoverFromBucketKeepsCommitsOfHealthyPartitions(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.isRecovering = true
		s.startWorkload()
		s.sleep(2 * time.Second)
		if _, err := s.callRecover(s.a, &pb.RecoverRequest{FromBucket: true, Force: true}); err != nil {
			s.fail("recover: %w", err)
		}
		s.sleep(3 * time.Second)
		s.recoverFromBucket()
		s.sleep(5 * time.Second)
	})
}

func TestInterruptedRecoverFromBucketLeavesOldCluster(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut("objects/")} }
		if _, err := s.callRecover(s.a, &pb.RecoverRequest{FromBucket: true, Force: true}); err == nil {
			s.fail("recover succeeded although a partition did not flush")
		}
		s.store.intercept = nil
	})
}

// withholdEntriesFromC drops the appends and snapshots for C, once it has every manifest of the bucket.
func (s *scenario) withholdEntriesFromC() {
	s.commitToAllSessions()
	s.requireFlush()
	s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
	s.assignRoles()
	s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
			return route.to == s.c.address && (hasType(message, raftpb.MsgApp) || hasType(message, raftpb.MsgSnap))
		})
		return true
	}
}

// recoverAfterMissedReplacement replaces B, destroys the disks of A and of the replacement, and returns the error of
// recover. C's own membership then seems to keep a quorum without the lost nodes.
func (s *scenario) recoverAfterMissedReplacement() error {
	added := s.addMachine()
	s.b.isLeaving = true
	s.waitForDecommission(s.b)
	s.b.removePermanently()
	s.a.replaceDisk(s.newDisk())
	added.replaceDisk(s.newDisk())
	s.network.filterFrame = nil
	s.sleep(2 * time.Second)
	err := s.recoverWithoutNodes(s.c, s.a, added)
	if isSilentHolderRefusal(err, s.b) { // C's map lacks the end of the decommissioning.
		s.b.isDeclaredLost = true
		err = s.recoverWithoutNodes(s.c, s.a, added, s.b)
	}
	return err
}

func TestRecoverForcesSurvivorThatMissedMembershipChange(t *testing.T) {
	runScenario(t, func(s *settings) {
		s.partitionCount = 8                 // The added node causes no split.
		s.DeadNodeTimeout = 15 * time.Second // C's controller has missed the decommissioning too.
	}, func(s *scenario) {
		s.withholdEntriesFromC()
		if err := s.recoverAfterMissedReplacement(); err != nil {
			s.fail("recover: %w", err)
		}
		s.waitForDecommission(s.b)
	})
}

// C's replica cannot continue both halves.
func TestRecoverRefusesSurvivorThatMissedSplit(t *testing.T) {
	runScenario(t, func(s *settings) {
		useThreePartitions(s)
		s.DeadNodeTimeout = 15 * time.Second
	}, func(s *scenario) {
		s.withholdEntriesFromC()
		if err := s.splitAtHash(fmt.Sprintf("%016x", keyspace.HashSessionID(s.sessions[0].id))); err != nil {
			s.fail("split: %w", err)
		}
		err := s.recoverAfterMissedReplacement()
		if err == nil || !strings.Contains(err.Error(), "older than the bucket") {
			s.fail("recover returned %v, expected the refusal of a replica that is older than the bucket", err)
		}
		s.recoverFromBucket()
		s.removeAbandonedLogs()
	})
}
