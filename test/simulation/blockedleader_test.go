package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/replication"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// useSmallDisks also gives the cluster enough partitions that none splits.
func useSmallDisks(s *settings) {
	useSmallSegments(s)
	s.partitionCount, s.sessionCount = 8, 16
}

// useSmallDisksWithWholeReserve gives the WAL a real node's reserve. A vote takes a whole block at any segment size.
func useSmallDisksWithWholeReserve(s *settings) {
	useSmallDisks(s)
	s.SegmentSize = 512 << 10
}

// getFirstReplica returns the replica of the first session on m.
func (s *scenario) getFirstReplica(m *machine) (replica *replication.Group) {
	for _, group := range m.node.Host().Groups() {
		if group.ID() <= uint64(keyspace.HashSessionID(s.sessions[0].id)) {
			replica = group
		}
	}
	return replica
}

// exceedVoterCapacity starts a store outage, and commits more to the first session than s.c can store.
func (s *scenario) exceedVoterCapacity() {
	s.store.outageCount++
	s.commitToAllSessions()
	s.c.disk.SetCapacity(s.c.disk.GetUsedBytes() + 256<<10)
	backlogSize := max(3<<20, 20*s.settings.SegmentSize)
	for usedBytes := s.a.disk.GetUsedBytes(); s.a.disk.GetUsedBytes() < usedBytes+backlogSize; {
		s.requireWrite(s.newLargeAppend(s.sessions[0].id))
	}
	if s.getFirstReplica(s.b).IsElected() { // The balancer reacts to the leaderships that s.c has handed over.
		s.a, s.b = s.b, s.a
	}
}

func (s *scenario) waitUntilBlocked(leader *machine) {
	s.waitUntil("the blockage of "+leader.address, func() error {
		if leader.node == nil || !s.getFirstReplica(leader).IsBlocked() {
			return errors.New("the replica is not a blocked leader")
		}
		return nil
	})
}

// blockLeader stops s.b, and leaves s.a with the uncommitted write pending.
func (s *scenario) blockLeader() (pending writeRequest, restart func()) {
	s.exceedVoterCapacity()
	pending = s.newAppend(s.sessions[0].id)
	s.dropMessages(s.b, func(message *rpb.RaftMessage) bool { return len(message.Entries) > 0 })
	s.submitToLeader(pending, s.newLargeAppend(s.sessions[0].id))
	s.sleep(50 * time.Millisecond)
	restart = s.b.holdDown(false)
	s.network.filterFrame = nil
	s.waitUntilBlocked(s.a)
	return pending, restart
}

// s.b has synced the last commit, but does not know that s.a has acknowledged it.
func TestNewBlockedLeaderServesNoRead(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		s.exceedVoterCapacity()
		groupID, commitIndex := s.getFirstReplica(s.a).ID(), s.getFirstReplica(s.a).AppliedIndex()
		s.dropMessages(s.b, func(message *rpb.RaftMessage) bool {
			return message.GroupId == groupID && message.Commit > commitIndex
		})
		s.deleteSession(0)
		defer s.a.holdDown(false)()
		s.waitUntilBlocked(s.b)
		s.network.filterFrame = nil
		s.pinnedMachine = s.b
		_, err := s.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 1)
		if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) {
			s.fail("the read returned the error %v, expected unavailable", err)
		}
		s.pinnedMachine = nil
		s.c.disk.SetCapacity(0)
		s.store.outageCount--
		s.readAllSessions()
	})
}

func TestBlockedLogWithMembershipChangeDrains(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		s.exceedVoterCapacity()
		s.sleep(time.Second)
		replica := s.getFirstReplica(s.a)
		appliedIndex := replica.AppliedIndex()
		defer s.b.holdDown(false)()
		target := replication.Target{Nodes: []replication.TargetNode{{ID: 1, Address: "absent:7400"}}}
		for _, member := range replica.Membership().Members {
			target.Nodes = append(target.Nodes, replication.TargetNode{ID: member.NodeId, Address: member.Address})
		}
		for end := s.scheduler.Elapsed() + time.Second; s.scheduler.Elapsed() < end; s.sleep(time.Millisecond) {
			s.a.node.Host().Post(func() { replica.SetTarget(target) }) // The agent restores the controller's target.
		}
		s.waitUntilBlocked(s.a)
		entries, err := replica.Log().Entries(appliedIndex+1, replica.GetStatus().LastIndex+1, 1<<20)
		s.requireSuccess(err)
		isChange := func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
		if !slices.ContainsFunc(entries, isChange) {
			s.fail("none of the %d uncommitted entries changes the membership", len(entries))
		}
		s.c.disk.SetCapacity(0)
		s.store.outageCount--
		s.requireFlush()
		s.readAllSessions()
	})
}

func TestLeaderWithFullLogHandsOver(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		s.store.outageCount++
		defer s.keepDisksFull(s.a)()
		for range 30 {
			s.requireWrite(s.newLargeAppend(s.sessions[0].id))
		}
		s.store.outageCount--
	})
}

// One node crashes at a random time of the blockage, and the third voter returns at another.
func TestBlockedPartitionSurvivesCrash(t *testing.T) {
	runScenario(t, useSmallDisksWithWholeReserve, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		_, restart := s.blockLeader()
		s.store.outageCount--
		s.scheduler.AfterFunc(s.random.drawDuration(time.Millisecond, 6*time.Second), restart)
		s.sleep(s.random.drawDuration(time.Millisecond, 3*time.Second))
		drawElement(s.random, s.a, s.c).holdDown(false)()
		s.requireFlush()
		s.readAllSessions()
	})
}

func (s *scenario) requireFirstSessionStat() (stat *pb.StatResponse) {
	s.waitUntil("a stat of "+s.sessions[0].id, func() (err error) {
		stat, err = s.statSession(s.sessions[0].id, 1)
		return err
	})
	return stat
}

func TestBacklogDrainsAfterManyElectionsBesideFullVoter(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		s.exceedVoterCapacity()
		for index := range 40 {
			restart := []*machine{s.a, s.b}[index%2].holdDown(false)
			s.sleep(2 * time.Second)
			restart()
			s.sleep(2 * time.Second)
		}
		s.store.outageCount--
		s.requireFlush()
		s.waitUntil("the catch-up of the full voter", s.checkReplication)
		defer s.b.holdDown(false)()
		s.commitToAllSessions()
		s.requireFlush()
		s.readAllSessions()
	})
}

// requireBlockage requires that the leader refuses a commit with the remedy, and that the status names s.c.
func (s *scenario) requireBlockage(leader *machine) {
	s.pinnedMachine = leader
	_, err := s.writeSession(s.newAppend(s.sessions[0].id), 1)
	if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) || !strings.Contains(err.Error(), "free space") {
		s.fail("the commit returned %v, expected unavailable with the remedy", err)
	}
	s.pinnedMachine = nil
	s.waitUntil("partition_blocked in the status", func() error {
		status, err := s.getStatus(leader)
		if err == nil && !slices.ContainsFunc(status.Problems, func(problem *pb.Problem) bool {
			return problem.Code == "partition_blocked" && strings.Contains(problem.Message, s.c.address+" is full")
		}) {
			return fmt.Errorf("the problems are %v", status.Problems)
		}
		return err
	})
}

func TestBlockedLeaderServesReadsAndResumes(t *testing.T) {
	configure := useSmallDisksWithWholeReserve
	if *checksKnownBugs {
		configure = useSmallDisks // elections-exhaust-wal-reserve
	}
	for _, remedy := range []string{"free space", "third voter"} {
		t.Run(remedy, func(t *testing.T) {
			runScenario(t, configure, func(s *scenario) {
				defer s.c.disk.SetCapacity(0)
				pending, restart := s.blockLeader()
				s.readAllSessions()
				s.store.outageCount--
				s.sleep(10 * time.Second)
				s.requireBlockage(s.a)
				s.readAllSessions()
				if remedy == "free space" {
					s.c.disk.SetCapacity(0)
					defer restart()
				} else {
					restart()
				}
				s.requireWrite(pending)
				s.requireFlush()
				s.commitToAllSessions()
			})
		})
	}
}
