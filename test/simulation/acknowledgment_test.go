package simulation

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (g *groupScenario) readVersion() (version uint64) {
	g.waitUntil("a stat", func() error {
		response, err := g.statSession(g.sessions[0].id, 1)
		version = response.GetVersion()
		return err
	})
	return version
}

// requireDiscarded requires that a new leader has overwritten proposed, and that it was not acknowledged.
func (g *groupScenario) requireDiscarded(proposed *attempt, previousVersion uint64) {
	if version := g.readVersion(); version != previousVersion {
		g.fail("the script did not overwrite the entry: version %d, expected %d", version, previousVersion)
	}
	if proposed.outcome.GetCommit() != nil {
		g.fail("a new leader overwrote an acknowledged commit")
	}
}

// This is figure 8 of the Raft paper: an entry of an earlier term is on two disks, and is still overwritten.
func TestEntryOfEarlierTermIsNotAcknowledged(t *testing.T) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		g := s.selectGroup(0)
		version := g.readVersion()
		g.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
			return from != s.a && to != s.a && !hasType(message, raftpb.MsgApp)
		}
		proposed, index := g.proposeCommit()
		newLeader, follower := g.waitForElection(s.b, s.c), s.b
		if newLeader == s.b {
			follower = s.c
		}
		g.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
			truncateAppend(message, index)
			return from != newLeader && to != newLeader
		}
		g.waitForEntry(follower, index)
		g.sleep(pollInterval) // A receives the response.
		if appliedIndex := s.a.getReplica(g.groupID).AppliedIndex(); appliedIndex >= index {
			s.fail("A has applied index %d, expected less than the uncommitted index %d", appliedIndex, index)
		}
		g.filter = excludeMachines(s.a)
		g.requireDiscarded(proposed, version)
		g.filter = nil
	})
}

// suspendReplacement replaces C by a new machine, until A has proposed a change to a membership of four
// replicas with voterCount voters. With 3 that is the learner's promotion, and with 4 the removal of C.
// No follower has the change. resume completes the replacement.
func (g *groupScenario) suspendReplacement(voterCount int) (added *machine, resume func()) {
	leader := g.a.getReplica(g.groupID)
	isProposed := func() bool {
		hasFourMembers := len(leader.Membership().Members) == 4
		return hasFourMembers && leader.GetVoterCount() == voterCount && leader.HasPendingMembership()
	}
	g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool {
		isSuspended := hasType(message, raftpb.MsgApp) && isProposed()
		return !isSuspended && !hasType(message, raftpb.MsgTimeoutNow)
	}
	added = g.addMachine()
	g.waitUntil("the join of "+added.address, g.checkMachines)
	g.c.isLeaving = true
	g.main.Go(func() {
		g.waitForDecommission(g.c)
		g.c.removePermanently()
	})
	g.waitForState("the proposal of the membership change", isProposed)
	return added, func() {
		g.filter = nil
		g.waitForState("the removal of "+g.c.address, func() bool { return g.c.isRemoved })
	}
}

// replicateOnlyTo proposes a commit that only A and holder sync. With deliversResponse, A learns that
// and must not acknowledge the commit.
func (g *groupScenario) replicateOnlyTo(holder *machine, deliversResponse bool) (proposed *attempt, index uint64) {
	var confirmedIndex uint64
	g.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
		if hasType(message, raftpb.MsgAppResp) && deliversResponse && from == holder && !message.Reject {
			confirmedIndex = max(confirmedIndex, message.Index)
			return true
		}
		if hasType(message, raftpb.MsgAppResp) {
			return message.Reject || message.Index <= g.a.getReplica(g.groupID).AppliedIndex()
		}
		return to == holder || !hasType(message, raftpb.MsgApp)
	}
	proposed, index = g.proposeCommit()
	g.waitForEntry(holder, index)
	if deliversResponse {
		g.waitForState("the response of "+holder.address, func() bool { return confirmedIndex >= index })
		g.sleep(pollInterval) // A receives it.
		if proposed.outcome.GetCommit() != nil {
			g.fail("A acknowledged a commit that only it and %s hold", holder.address)
		}
	}
	return proposed, index
}

// failOverAfterChange lets B and added apply the pending change without the entry at index, and cuts off A.
func (g *groupScenario) failOverAfterChange(added *machine, index uint64) {
	previousIndex := g.a.getReplica(g.groupID).Membership().Index
	g.filter = func(from, _ *machine, message *rpb.RaftMessage) bool {
		truncateAppend(message, index-1)
		return from != g.c
	}
	for _, m := range []*machine{g.b, added} {
		g.waitForState("the membership change on "+m.address, func() bool {
			return m.getReplica(g.groupID).Membership().Index > previousIndex
		})
	}
	g.filter = excludeMachines(g.a)
}

func TestEntryOnLeaderAndLearnerIsNotAcknowledged(t *testing.T) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		g := s.selectGroup(0)
		version := g.readVersion()
		learner, resume := g.suspendReplacement(3)
		proposed, _ := g.replicateOnlyTo(learner, true)
		g.filter = excludeMachines(s.a, learner)
		g.requireDiscarded(proposed, version)
		resume()
	})
}

// After the promotion the commit is on only two of four voters, but every quorum has one of them.
func TestEntrySyncedTwiceDuringPromotionSurvivesFailover(t *testing.T) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		g := s.selectGroup(0)
		previousVersion := g.readVersion()
		added, resume := g.suspendReplacement(3)
		_, index := g.replicateOnlyTo(s.c, false)
		g.failOverAfterChange(added, index)
		if version := g.readVersion(); version <= previousVersion {
			s.fail("the session has version %d, expected the commit after version %d", version, previousVersion)
		}
		resume()
	})
}

// After the removal of C, the two voters without the commit are a quorum.
func TestEntryOnTwoOfFourVotersIsNotAcknowledged(t *testing.T) {
	runScenario(t, useUnfragmentedCommits, func(s *scenario) {
		g := s.selectGroup(0)
		version := g.readVersion()
		added, resume := g.suspendReplacement(4)
		proposed, index := g.replicateOnlyTo(s.c, true)
		g.failOverAfterChange(added, index)
		g.requireDiscarded(proposed, version)
		resume()
	})
}

func TestSingleVoterAcceptsNoWrite(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		g := s.selectGroup(0)
		releaseB, releaseC := s.b.holdDown(true), s.c.holdDown(true)
		request := &pb.RecoverRequest{LostNodes: []string{s.b.address, s.c.address}, Force: true}
		if _, err := callMachine(s.simulatedCluster, s.a,
			time.Minute, func(ctx context.Context) (*pb.RecoverResponse, error) {
				return s.a.node.Agent().Recover(ctx, request)
			}); err != nil {
			s.fail("recover: %w", err)
		}
		s.pinnedMachine, s.timeout = s.a, 5*time.Second
		g.readVersion() // The single voter leads and serves reads.
		_, err := s.writeSession(s.newAppend(s.sessions[0].id), 1)
		if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) {
			s.fail("a commit to a single voter returned the error %v, expected unavailable", err)
		}
		s.b.replaceDisk(s.newDisk())
		s.c.replaceDisk(s.newDisk())
		releaseB()
		releaseC()
	})
}
