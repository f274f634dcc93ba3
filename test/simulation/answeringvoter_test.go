package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// In each of these tests, two healthy and connected replicas must elect a leader without an operator.

func TestVoterThatReceivesNothingIsExcluded(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		defer s.blockLinks(func(_, to *machine) bool { return to == s.a })()
		s.sleep(10 * time.Second)
		s.rebootCleanly(s.b)
		s.commitToAllSessions()
	})
}

// C cannot sync the deletion of its record, which names B as the partner.
func TestRestartBesideStalledFormerPartnerNeedsNoOperator(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		releaseA := s.a.holdDown(false)
		s.requireExclusionRecords(true, s.b, s.c)
		s.c.isLogSyncStalled = true
		defer func() { s.c.isLogSyncStalled = false }()
		releaseA()
		s.commitToAllSessions()
		s.sleep(5 * time.Second)
		s.rebootCleanly(s.b)
		s.commitToAllSessions()
	})
}

func TestPausesBesideDeadNodeInStoreOutageCostOnlyTime(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		defer s.c.holdDown(false)()
		s.store.outageCount++
		defer func() { s.store.outageCount-- }()
		for _, m := range []*machine{s.a, s.b, s.a} {
			s.sleep(exclusionDelay)
			m.process.Pause()
			s.sleep(2 * timeouts.Takeover)
			m.process.Resume()
			s.commitToAllSessions()
		}
	})
}

// The learner becomes current while B is in its rejoin check, and could not commit a joint configuration.
func TestRestartDuringRepairNeedsNoOperator(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		g := s.selectGroup(0)
		var learner *machine
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if message.LearnerMembershipIndex != 0 {
				learner = to
			}
			return !hasType(message, raftpb.MsgSnap, raftpb.MsgTimeoutNow)
		}
		s.c.removePermanently()
		s.requireExclusionRecords(true, s.a, s.b)
		s.addMachine()
		s.main.Go(func() { s.waitForDecommission(s.c) })
		g.waitForState("a learner", func() bool { return learner != nil })
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if to == learner && hasType(message, raftpb.MsgSnap) && !s.b.hasRestarted {
				s.scheduler.AfterFunc(0, s.b.holdDown(false))
			}
			return !hasType(message, raftpb.MsgTimeoutNow)
		}
		s.b.hasRestarted = false
		g.waitForState("the restart", func() bool { return s.b.hasRestarted })
		s.sleep(5 * time.Second)
		s.commitToAllSessions()
		g.filter = nil
	})
}

// The added node has restarted, so its replica would not vote before it has B's report.
func TestMoveWaitsUntilLearnerCanVoteWithEachRemainingVoter(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		g := s.selectGroup(0)
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool {
			return message.LearnerMembershipIndex == 0 && !hasType(message, raftpb.MsgTimeoutNow)
		}
		added := g.startMove()
		g.isLinkDown = func(from, to *machine) bool { return from == s.b && to == added || from == added && to == s.b }
		added.holdDown(false)()
		s.sleep(time.Second)
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool { return !hasType(message, raftpb.MsgTimeoutNow) }
		g.waitForState("a current learner", func() bool {
			return added.getReplica(0) != nil && g.getLastIndex(added) >= g.getLastIndex(s.a)
		})
		s.sleep(10 * time.Second)
		for _, member := range s.a.getReplica(0).Membership().Members {
			if member.NodeId == added.lastNodeID && !member.IsLearner {
				s.fail("%s was promoted although it lacks the report of %s", added.address, s.b.address)
			}
		}
		g.filter, g.isLinkDown = nil, nil
		g.waitForMoveEnd()
	})
}
