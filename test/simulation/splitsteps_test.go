package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The first of four partitions splits into these groups. The controller splits none by itself.
const leftHalfID, rightHalfID = 0, 1 << 61

// splitScenario has one session in each half. Its filter applies to the left half.
type splitScenario struct {
	*groupScenario
	// rightFilter is nil to deliver every message of the right half.
	rightFilter messageFilter
	// splitIndex is 0 until A has sent the split entry.
	splitIndex uint64
}

func runSplitScenario(t *testing.T, script func(*splitScenario)) {
	configure := func(s *settings) { s.partitionCount, s.DiskCacheSize, s.oldBinaryProbability = 4, 0, 0 }
	runScenario(t, configure, func(base *scenario) {
		s := &splitScenario{groupScenario: base.selectGroup(leftHalfID)}
		right := &session{id: "b/"}
		for number := 0; uint64(keyspace.HashSessionID(right.id))-rightHalfID >= 1<<56; number++ {
			right.id = fmt.Sprint("b/", number)
		}
		s.sessions = append(s.sessions, right)
		s.network.filterFrame = s.filterHalves
		script(s)
		s.filter, s.rightFilter = nil, nil
	})
}

func (s *splitScenario) filterHalves(route link, frame *rpb.Frame) bool {
	frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
		s.splitIndex = max(s.splitIndex, findSplitEntry(message))
		return message.GroupId == rightHalfID && s.rightFilter != nil &&
			!s.rightFilter(s.findMachine(route.from), s.findMachine(route.to), message)
	})
	return s.filterFrame(route, frame)
}

// proposeSplit commits to the right half until A has sent the split entry, so that the split has unflushed commits.
func (s *splitScenario) proposeSplit() {
	s.commitToAllSessions()
	s.a.process.Go(func() {
		// The loop below requires the split.
		_, _ = s.a.node.Agent().Split(context.Background(), &pb.SplitRequest{Hash: "0"})
	})
	for s.splitIndex == 0 {
		_, _ = s.writeSession(s.newAppend(s.sessions[1].id), 1) // The history check verifies the outcome.
	}
}

// blockSplit proposes the split, whose read of the WAL takes between 30 and 90 s on blocked.
func (s *splitScenario) blockSplit(blocked *machine) {
	blocked.readLatency = time.Minute
	s.proposeSplit()
	s.sleep(time.Second)
	blocked.readLatency = 0
	if blocked.getReplica(rightHalfID) != nil {
		s.fail("%s has split, but the script depends on a blocked split", blocked.address)
	}
}

// discardLeftLog returns when A can only send a snapshot of the left half to lagging.
func (s *splitScenario) discardLeftLog(lagging *machine) {
	s.waitForState("a checkpoint after the log of "+lagging.address, func() bool {
		s.requireWrite(s.newAppend(s.sessions[0].id))
		return s.flushSessions(s.sessions[0].id, 1) == nil &&
			s.a.getReplica(leftHalfID).CheckpointIndex() > max(s.splitIndex, s.getLastIndex(lagging))
	})
}

// sendSnapshotsToFollowers commits the split with only C. Both followers are then sent a later snapshot of the left
// half before they have split, and no message of the right half.
func (s *splitScenario) sendSnapshotsToFollowers(isCommitKnown bool, editSnapshot func(*rpb.RaftMessage)) {
	s.rightFilter = loseAllMessages
	s.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
		if s.splitIndex != 0 && !isCommitKnown {
			message.Commit = min(message.Commit, s.splitIndex-1)
		}
		return !hasType(message, raftpb.MsgTimeoutNow) && (s.splitIndex == 0 || to != s.b)
	}
	s.blockSplit(s.c)
	s.discardLeftLog(s.b)
	s.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
		return !hasType(message, raftpb.MsgTimeoutNow) && from != s.c && to != s.c
	}
	s.discardLeftLog(s.c)
	isSent := false
	s.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
		if to == s.c && hasType(message, raftpb.MsgSnap) {
			isSent = true
			editSnapshot(message)
		}
		if to == s.c && hasType(message, raftpb.MsgHeartbeat) {
			message.Commit = 0
		}
		return !hasType(message, raftpb.MsgTimeoutNow) // As the leader, B could send C entries instead of a snapshot.
	}
	s.waitForState("a snapshot for C", func() bool { return isSent })
	s.sleep(time.Second)
	s.filter = nil
}

// The commits before the split are on the disks of A and C only, so C must not discard them for a snapshot.
func TestSnapshotDoesNotDiscardLogOfUnappliedSplit(t *testing.T) {
	for name, isCommitKnown := range map[string]bool{"blocked split": true, "unknown commit index": false} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *splitScenario) {
				s.sendSnapshotsToFollowers(isCommitKnown, func(*rpb.RaftMessage) {})
				s.a.replaceDisk(s.newDisk())
			})
		})
	}
}

// The snapshots of release 0.3.0 do not name the splits, so both followers can start the right half empty.
func TestEmptyReplicasOfRightHalfElectNoLeader(t *testing.T) {
	runSplitScenario(t, func(s *splitScenario) {
		s.sendSnapshotsToFollowers(false, s.removeSplitPositions)
		s.rightFilter = func(_, _ *machine, message *rpb.RaftMessage) bool {
			message.Entries = nil
			return true
		}
		s.waitForState("a snapshot of the right half", func() bool {
			return s.b.getReplica(rightHalfID).AppliedIndex() > 0
		})
		release := s.a.holdDown(false)
		s.rightFilter = nil
		s.sleep(15 * time.Second)
		for _, m := range []*machine{s.b, s.c} {
			if m.getReplica(rightHalfID).IsElected() {
				s.fail("%s leads the right half without the entries up to index %d", m.address, s.splitIndex)
			}
		}
		release()
	})
}

func (s *splitScenario) removeSplitPositions(message *rpb.RaftMessage) {
	snapshot, checkpoint := &raftpb.Snapshot{}, &rpb.Checkpoint{}
	err := proto.Unmarshal(message.Snapshot, snapshot)
	if err == nil {
		err = checkpoint.UnmarshalVT(snapshot.Data)
	}
	if err == nil {
		snapshot.Data, err = proto.Marshal(&rpb.Checkpoint{
			FormatVersion: checkpoint.FormatVersion, Membership: checkpoint.Membership, State: checkpoint.State,
		})
	}
	if err == nil {
		message.Snapshot, err = proto.Marshal(snapshot)
	}
	if err != nil {
		s.fail("edit a snapshot: %w", err)
	}
}

func TestVoterThatHasYetToSplitStaysInRightHalf(t *testing.T) {
	for name, isCrashed := range map[string]bool{"running": false, "crashed": true} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *splitScenario) {
				s.blockSplit(s.c)
				if isCrashed {
					defer s.c.holdDown(false)()
				}
				s.sleep(10 * time.Second)
				if membership := s.a.getReplica(rightHalfID).Membership(); membership.Index != s.splitIndex {
					s.fail("the right half has changed its membership to %v", membership)
				}
			})
		})
	}
}

// The left half can be moved while the right half still needs the split of C for its quorum.
func TestRemovedReplicaSplitsBeforeItsDeletion(t *testing.T) {
	runSplitScenario(t, func(s *splitScenario) {
		s.rightFilter = loseAllMessages
		s.blockSplit(s.c)
		removedID := s.c.getReplica(leftHalfID).ReplicaID()
		s.startMove()
		s.waitForState("the removal of C from the left half", func() bool {
			return !slices.ContainsFunc(s.inspectGroups()[0].membership.Members, func(member *rpb.Member) bool {
				return member.ReplicaId == removedID
			})
		})
		s.c.readLatency = 300 * time.Millisecond // C learns of its removal during the replay.
		s.c.holdDown(false)()
		s.waitForState("the split of C", func() bool { return s.c.getReplica(rightHalfID) != nil })
		s.c.readLatency, s.rightFilter = 0, nil
		s.waitForMoveEnd()
	})
}

// requirePromptCommits requires a commit to each half, long before a blocked split ends.
func (s *splitScenario) requirePromptCommits() {
	startTime := s.scheduler.Elapsed()
	s.commitToAllSessions()
	if duration := s.scheduler.Elapsed() - startTime; duration > 5*time.Second {
		s.fail("the commits took %v, although two replicas are healthy", duration)
	}
}

func TestReplicaWithBlockedSplitReceivesNoLeadership(t *testing.T) {
	runSplitScenario(t, func(s *splitScenario) {
		s.blockSplit(s.c)
		s.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if to == s.c && hasType(message, raftpb.MsgTimeoutNow) {
				s.fail("the leadership was transferred to %s, which cannot apply entries", to.address)
			}
			return true
		}
		for _, m := range []*machine{s.a, s.b} {
			m.node.Host().Post(m.node.Host().Drain)
		}
		s.sleep(3 * time.Second)
		s.a.holdDown(false)()
		s.b.holdDown(false)()
	})
}

func TestElectedReplicaWithBlockedSplitHandsOver(t *testing.T) {
	runSplitScenario(t, func(s *splitScenario) {
		s.filter = func(_, _ *machine, message *rpb.RaftMessage) bool {
			if s.splitIndex != 0 {
				message.Commit = min(message.Commit, s.splitIndex-1)
			}
			return !hasType(message, raftpb.MsgTimeoutNow)
		}
		s.proposeSplit()
		s.sleep(time.Second)
		s.c.readLatency = time.Minute
		s.filter = func(from, _ *machine, message *rpb.RaftMessage) bool {
			return from == s.c || hasType(message, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp)
		}
		s.waitForElection(s.c)
		s.filter = nil
		s.requirePromptCommits()
		if s.c.getReplica(rightHalfID) != nil {
			s.fail("C has split, but the script depends on a blocked split")
		}
		s.c.readLatency = 0
	})
}
