package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// moveSteps names the membership changes of a move or a replacement, in order.
var moveSteps = []string{"learner", "promotion", "demotion", "removal"}

// moveScenario replaces the replica of C in the first partition, and stops at one of moveSteps.
type moveScenario struct {
	*groupScenario
	stepNumber int
	// changeIndexes holds the log indexes of the membership changes that A has sent.
	changeIndexes []uint64
}

// runAtMoveSteps runs script for each step after the addition of the learner.
func runAtMoveSteps(t *testing.T, script func(*moveScenario)) {
	t.Parallel()
	for stepNumber := 1; stepNumber < len(moveSteps); stepNumber++ {
		t.Run(moveSteps[stepNumber], func(t *testing.T) {
			runScenario(t, useCurrentBinaries, func(s *scenario) {
				script(&moveScenario{groupScenario: s.selectGroup(0), stepNumber: stepNumber})
			})
		})
	}
}

func useCurrentBinaries(s *settings) { s.oldBinaryProbability = 0 }

// getStepIndex returns the log index of the selected step, or 0 if A has not sent it.
func (s *moveScenario) getStepIndex() uint64 {
	if len(s.changeIndexes) <= s.stepNumber {
		return 0
	}
	return s.changeIndexes[s.stepNumber]
}

// filterFromStep keeps A the leader, and applies filter from the first message with the selected step on.
func (s *moveScenario) filterFromStep(filter messageFilter) {
	s.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
		if index := findMembershipEntry(message); index != 0 && !slices.Contains(s.changeIndexes, index) {
			s.changeIndexes = append(s.changeIndexes, index)
		}
		return !hasType(message, raftpb.MsgTimeoutNow) && (s.getStepIndex() == 0 || filter(from, to, message))
	}
}

// startMove adds a machine and decommissions C.
func (g *groupScenario) startMove() (added *machine) {
	added = g.addMachine()
	g.waitUntil("the join of "+added.address, g.checkMachines)
	g.c.isLeaving = true
	g.main.Go(func() {
		g.waitForDecommission(g.c)
		g.c.removePermanently()
	})
	return added
}

func (g *groupScenario) waitForMoveEnd() {
	g.waitForState("the removal of "+g.c.address, func() bool { return g.c.isRemoved })
}

// Only C learns that the step is committed. The longest log is that of C or of the new replica, and its
// owner can be a learner in its own membership.
func TestMoveSurvivesLossOfLeader(t *testing.T) {
	for name, isLongestOnC := range map[string]bool{"longest log on old replica": true, "on new replica": false} {
		t.Run(name, func(t *testing.T) {
			runAtMoveSteps(t, func(s *moveScenario) {
				s.filterFromStep(func(_, to *machine, message *rpb.RaftMessage) bool {
					if to == s.b || (to == s.c) != isLongestOnC {
						truncateAppend(message, s.getStepIndex())
					}
					if to != s.c {
						message.Commit = min(message.Commit, s.getStepIndex()-1)
					}
					return true
				})
				s.startMove()
				s.waitForState("the commit of the step", func() bool {
					return s.getStepIndex() != 0 && s.a.getReplica(0).AppliedIndex() >= s.getStepIndex()
				})
				s.proposeCommit()
				s.a.replaceDisk(s.newDisk())
				s.filter = nil
				s.commitToAllSessions()
				s.waitForMoveEnd()
			})
		})
	}
}

// crashAtStep stops targets when A sends the selected step, and requires a commit without them. start begins the move.
func (s *moveScenario) crashAtStep(start func() (targets []*machine)) {
	var targets []*machine
	s.filterFromStep(func(from, to *machine, message *rpb.RaftMessage) bool {
		return excludeMachines(targets...)(from, to, message)
	})
	targets = start()
	s.waitForState("the step", func() bool { return s.getStepIndex() != 0 })
	for _, target := range targets {
		defer target.holdDown(false)()
	}
	s.filter = nil
	s.sleep(time.Second)
	s.commitToAllSessions()
}

// The old and the new replica of a move are usually in one zone.
func TestMoveSurvivesOutageOfOldAndNewReplica(t *testing.T) {
	runAtMoveSteps(t, func(s *moveScenario) {
		s.crashAtStep(func() []*machine { return []*machine{s.c, s.startMove()} })
		s.waitForMoveEnd()
	})
}

func TestReplacementSurvivesCrashOfNewReplica(t *testing.T) {
	runAtMoveSteps(t, func(s *moveScenario) {
		s.crashAtStep(func() []*machine {
			s.c.replaceDisk(s.newDisk())
			return []*machine{s.c}
		})
	})
}

func TestMoveKeepsHealthyVoterWhileAnotherIsDown(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		g := s.selectGroup(0)
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool {
			return !hasType(message, raftpb.MsgSnap, raftpb.MsgTimeoutNow)
		}
		g.startMove()
		leader := s.a.getReplica(0)
		g.waitForState("a learner", func() bool { return len(leader.Membership().Members) > replicaCount })
		release, expected := s.b.holdDown(false), leader.Membership()
		g.sleep(time.Second)
		g.filter = nil
		g.sleep(20 * time.Second)
		if membership := leader.Membership(); membership.Index != expected.Index {
			s.fail("the membership is %v while %s is down, expected %v", membership, s.b.address, expected)
		}
		release()
		g.waitForMoveEnd()
	})
}

func TestRepairReplacesDestinationThatLeaderCannotReach(t *testing.T) {
	t.Run("before the snapshot", func(t *testing.T) { checkUnreachableDestination(t, false) })
	t.Run("after the snapshot", func(t *testing.T) { checkUnreachableDestination(t, true) })
}

func checkUnreachableDestination(t *testing.T, receivesSnapshot bool) {
	configure := func(s *settings) { s.nodeCount, s.partitionCount, s.DeadNodeTimeout = 5, 8, 5*time.Second }
	runScenario(t, configure, func(s *scenario) {
		g := s.selectGroup(0)
		var unreachable *machine
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if unreachable == nil && message.LearnerMembershipIndex != 0 {
				unreachable = to
			}
			return to != unreachable || receivesSnapshot && (to.getReplica(0) == nil || g.getLastIndex(to) == 0)
		}
		isFollower := func(m *machine) bool { return m != s.a && m.getReplica(0) != nil }
		release := s.machines[slices.IndexFunc(s.machines, isFollower)].holdDown(false)
		g.waitForState("a learner", func() bool { return unreachable != nil })
		s.waitUntil("the repair of all groups", func() error {
			if view := s.inspectGroups()[0]; len(view.membership.Members) != replicaCount {
				return fmt.Errorf("the members are %v", view.membership.Members)
			}
			return nil
		})
		g.filter = nil
		release()
	})
}

// A node deletes no replica before it has read its position record.
func TestReplicaThatAppliesItsRemovalBeforeItsPositionRecordIsReadIsDeleted(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(base *scenario) {
		s := &moveScenario{groupScenario: base.selectGroup(0), stepNumber: len(moveSteps) - 1}
		s.filterFromStep(func(_, to *machine, message *rpb.RaftMessage) bool {
			if to == s.c && findMembershipEntry(message) == s.getStepIndex() {
				message.Commit = s.getStepIndex() // Under load, the next append carries it.
			}
			return true
		})
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.address != s.c.address {
				return storeOutcome{}
			}
			return storeOutcome{responseDelay: 20 * time.Second, isFailure: true}
		}
		s.c.holdDown(false)()
		s.startMove()
		s.waitForState("the applied removal", func() bool {
			replica := s.c.getReplica(0)
			return s.getStepIndex() != 0 && replica != nil && replica.Membership().Index == s.getStepIndex()
		})
		s.store.intercept, s.filter = nil, nil
		s.waitForMoveEnd()
	})
}
