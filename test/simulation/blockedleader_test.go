package simulation

import (
	"context"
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
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// useSmallDisks also gives the cluster enough partitions that none splits.
func useSmallDisks(s *settings) {
	useSmallSegments(s)
	s.partitionCount, s.sessionCount = 8, 16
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

// installUnpublishedSnapshot lets s.c replace its log while every PUT of a manifest fails.
func (s *scenario) installUnpublishedSnapshot() {
	lastIndex := s.getFirstReplica(s.a).GetStatus().LastIndex
	s.store.intercept = func(call storeCall) storeOutcome {
		return storeOutcome{isFailure: call.isPut(format.ManifestPrefix)}
	}
	s.store.outageCount--
	s.waitUntil("the commit of the blocked log", func() error {
		if index := s.getFirstReplica(s.a).AppliedIndex(); index < lastIndex {
			return fmt.Errorf("the applied index is %d, expected at least %d", index, lastIndex)
		}
		return nil
	})
}

func TestBacklogDrainsBesideFullVoter(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		pending, restart := s.blockLeader()
		defer restart()
		s.readAllSessions()
		s.store.outageCount--
		s.requireFlush()
		s.readAllSessions()
		s.requireWrite(pending)
		s.commitToAllSessions()
	})
}

func TestNewLeaderReadsAndDrainsBesideFullVoter(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		s.exceedVoterCapacity()
		s.sleep(time.Second) // s.b learns the commit index.
		defer s.a.holdDown(false)()
		s.waitUntilBlocked(s.b)
		s.readAllSessions()
		s.store.outageCount--
		s.requireFlush()
		s.readAllSessions()
	})
}

// s.b has synced the last commit, but does not know that s.a has acknowledged it.
func TestBlockedLeaderServesNoUndecidedSession(t *testing.T) {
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
		s.sleep(time.Second) // s.b reads its unapplied entries.
		s.pinnedMachine = s.b
		_, err := s.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 1)
		if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) {
			s.fail("the read returned the error %v, expected unavailable", err)
		}
		s.pinnedMachine = nil
		s.store.outageCount--
		s.readAllSessions()
	})
}

// checkSyncedCopies fails an acknowledgment before the publication.
func TestRetryOfBlockedWriteWaitsForPublication(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		pending, restart := s.blockLeader()
		defer restart()
		s.installUnpublishedSnapshot()
		if _, err := s.writeSession(pending, 5); err == nil {
			s.fail("the retry succeeded before the publication")
		}
		s.store.intercept = nil
		s.requireWrite(pending)
	})
}

func TestUnpublishedSnapshotSurvivesLossOfLeader(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		_, restart := s.blockLeader()
		s.installUnpublishedSnapshot()
		defer s.a.holdDown(true)()
		s.c.disk.SetCapacity(0)
		s.store.intercept = nil
		restart()
		s.requireFlush()
		s.readAllSessions()
		s.commitToAllSessions()
	})
}

func TestRecoverKeepsCommitsOfUnpublishedSnapshot(t *testing.T) {
	configure := func(s *settings) {
		useSmallDisks(s)
		s.sessionCount = 1
	}
	runScenario(t, configure, func(s *scenario) {
		_, restart := s.blockLeader()
		s.installUnpublishedSnapshot()
		s.a, s.c = s.c, s.a
		s.emptyFollowerDisks()
		restart()
		s.a.disk.SetCapacity(0)
		s.store.intercept = nil
		s.requireSuccess(s.recoverWithoutFollowers())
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

// One node crashes at a random time of the drain, and the third voter returns at another.
func TestBlockedFlushSurvivesCrash(t *testing.T) {
	configure := func(s *settings) {
		useSmallDisks(s)
		if *checksKnownBugs {
			return // elections-exhaust-wal-reserve
		}
		s.SegmentSize = 512 << 10 // This gives a real node's reserve. A vote takes a whole block at any segment size.
	}
	runScenario(t, configure, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		_, restart := s.blockLeader()
		s.store.outageCount--
		if s.random.drawChance(0.5) {
			s.scheduler.AfterFunc(s.random.drawDuration(time.Millisecond, 3*time.Second), restart)
		} else {
			defer restart()
		}
		s.sleep(s.random.drawDuration(time.Millisecond, 3*time.Second))
		drawElement(s.random, s.a, s.c).holdDown(false)()
		s.requireFlush()
		s.readAllSessions()
	})
}

// The uploads of s.a end, but no voter gets its snapshot.
func TestReadersIgnoreUncommittedFlush(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		_, restart := s.blockLeader()
		defer restart()
		committedVersion := s.requireFirstSessionStat().Version
		groupID, offerError := s.getFirstReplica(s.a).ID(), errors.New("the leader has sent no uncommitted snapshot")
		s.dropMessages(s.c, func(message *rpb.RaftMessage) bool {
			isOffer := message.GroupId == groupID && isUncommittedSnapshot(message)
			if isOffer {
				offerError = nil
			}
			return isOffer
		})
		s.store.outageCount--
		s.waitUntil("the end of the uploads", func() error { return offerError })
		defer s.a.holdDown(false)()
		s.network.filterFrame = nil

		check, hash := bucket.NewIndexCheck(s.main, s.store.content), keyspace.HashSessionID(s.sessions[0].id)
		manifests, err := check.LoadManifests(context.Background())
		s.requireSuccess(err)
		manifests = slices.DeleteFunc(manifests, func(m *format.Manifest) bool {
			return !keyspace.GetRange(m).ContainsSession(hash)
		})
		adopted, unpublished, err := check.AdoptFlushes(context.Background(), manifests)
		s.requireSuccess(err)
		if adopted[0].LastVersion > committedVersion || len(unpublished) > 0 {
			s.fail("the adopted manifest has version %d and lacks %v; expected at most %d and no missing change",
				adopted[0].LastVersion, unpublished, committedVersion)
		}
	})
}

func (s *scenario) requireFirstSessionStat() (stat *pb.StatResponse) {
	s.waitUntil("a stat of "+s.sessions[0].id, func() (err error) {
		stat, err = s.statSession(s.sessions[0].id, 1)
		return err
	})
	return stat
}

func TestCommitsResumeBeforePublicationOfBlockedFlush(t *testing.T) {
	runScenario(t, useSmallDisks, func(s *scenario) {
		defer s.c.disk.SetCapacity(0)
		pending, restart := s.blockLeader()
		s.installUnpublishedSnapshot()
		restart()
		s.commitToAllSessions()
		s.requireWrite(pending)
		s.store.intercept = nil
	})
}

func TestUnpublishedSnapshotConfirmsNoFlush(t *testing.T) {
	configure := func(s *settings) {
		useSmallDisks(s)
		s.sessionCount = 1
	}
	runScenario(t, configure, func(s *scenario) {
		_, restart := s.blockLeader()
		s.installUnpublishedSnapshot()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: strings.HasPrefix(call.key, format.ManifestPrefix)}
		}
		defer s.a.holdDown(false)()
		s.c.disk.SetCapacity(0)
		restart()
		for range 2 {
			isFlushed := s.requireFirstSessionStat().Flushed
			if err := s.flushSessions(s.sessions[0].id, 3); err == nil || isFlushed {
				s.fail("the flush returned %v and stat flushed=%t, expected an error and false", err, isFlushed)
			}
			s.b.holdDown(false)()
			s.c.holdDown(false)()
		}
		s.store.intercept = nil
		s.requireFlush()
		if !s.requireFirstSessionStat().Flushed {
			s.fail("stat did not return flushed after a flush")
		}
	})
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
		defer s.b.holdDown(false)()
		s.store.outageCount--
		s.requireFlush()
		s.readAllSessions()
	})
}
