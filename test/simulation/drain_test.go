package simulation

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// commitUntilRefused returns after a round in which every session got buffer_full, or after maxRoundCount rounds.
func (s *scenario) commitUntilRefused(maxRoundCount int) {
	for range maxRoundCount {
		refusalCount := 0
		for _, written := range s.sessions {
			request := s.newAppend(written.id)
			request.commit.Messages = s.drawMessages(80)
			if _, err := s.writeSession(request, 2); isErrorCode(err, pb.ErrorCode_ERROR_CODE_BUFFER_FULL) {
				refusalCount++
			}
			s.sleep(20 * time.Millisecond)
		}
		if refusalCount == len(s.sessions) {
			return
		}
	}
}

// The quorum needs s.c, which has space only for the start of the backlog. The store answers, but uploads fail.
func TestFullVoterKeepsItsUnflushedEntries(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		s.store.intercept = func(call storeCall) storeOutcome {
			isUpload := strings.HasPrefix(call.method, "put") && strings.Contains(call.key, "objects/")
			return storeOutcome{isFailure: isUpload}
		}
		s.commitToAllSessions()
		s.sleep(time.Second)
		unflushedIndex := s.c.getReplica(0).AppliedIndex()
		s.c.disk.SetCapacity(s.c.disk.GetUsedBytes() + 256<<10)
		for usedBytes := s.a.disk.GetUsedBytes(); s.a.disk.GetUsedBytes() < usedBytes+2<<20; {
			s.requireWrite(s.newLargeAppend(s.sessions[0].id))
		}
		defer s.b.holdDown(false)()
		s.submitToLeader(s.newAppend(s.sessions[1].id))
		s.sleep(20 * time.Second)
		if index := s.c.getReplica(0).CheckpointIndex(); index >= unflushedIndex {
			s.fail("%s has a checkpoint at index %d, but index %d is unflushed", s.c.address, index, unflushedIndex)
		}
		s.c.disk.SetCapacity(0)
		s.store.intercept = nil
		s.requireFlush()
		s.readAllSessions()
	})
}

func TestFullFollowerStopsNoCommitsInAStoreOutage(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		defer s.keepDisksFull(s.c)()
		s.store.outageCount++
		for range 30 {
			s.requireWrite(s.newLargeAppend(s.sessions[0].id))
		}
		s.store.outageCount--
	})
}

func TestFullDisksDrainAfterANodeLoss(t *testing.T) {
	configure := func(s *settings) {
		useSmallSegments(s)
		s.nodeCount, s.partitionCount, s.sessionCount, s.DeadNodeTimeout = 4, 8, 32, 10*time.Second
	}
	runScenario(t, configure, func(s *scenario) {
		for _, m := range s.machines {
			m.disk.SetCapacity(m.disk.GetUsedBytes() + 1<<20)
			defer m.disk.SetCapacity(0)
		}
		s.store.outageCount++
		s.commitUntilRefused(20)
		defer s.b.holdDown(false)()
		s.sleep(30 * time.Second)
		s.store.outageCount--
		s.requireFlush()
		s.readAllSessions()
	})
}

func TestFullFollowerStopsNoCommitsWhileUploadsSucceed(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		defer s.keepDisksFull(s.c)()
		for range 30 {
			s.requireWrite(s.newLargeAppend(s.sessions[0].id))
		}
	})
}

func TestReadsUseTheBucketWhileAllDisksRefuseIndexFiles(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		defer s.failIndexFiles(s.machines...)()
		s.commitToAllSessions()
		s.requireFlush()
		s.loseAllPower()
		s.readAllSessions()
	})
}

// failIndexFiles makes every operation on an index file of targets fail, until release is called.
func (s *scenario) failIndexFiles(targets ...*machine) (release func()) {
	for _, m := range targets {
		m.disk.SetFaultInjector(func(_ memdisk.Operation, name string) error {
			if strings.HasPrefix(name, "index/") {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	return func() {
		for _, m := range targets {
			m.disk.SetFaultInjector(nil)
		}
	}
}
