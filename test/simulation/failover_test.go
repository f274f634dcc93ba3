package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
)

// warmUp returns once the nodes have observed each other for long enough to use their shortest timeouts.
func (s *scenario) warmUp() {
	s.useEqualMachines()
	s.startSteadyLoad()
	s.sleep(11 * time.Second)
	s.assignRoles()
}

// probeFollowersOnce sends one read to each of B and C, and returns the one that answered as the leader, or nil.
func (s *scenario) probeFollowersOnce() (leader *machine) {
	probes := sched.NewGroup(s.main, 0)
	for _, m := range []*machine{s.b, s.c} {
		c := s.newClient()
		c.pinnedMachine, c.timeout = m, time.Second
		probes.Go(func() error {
			if _, err := c.statSession(s.sessions[0].id, 1); err == nil {
				leader = m
			}
			return nil
		})
	}
	_ = probes.Wait() // the tasks return no errors
	return leader
}

func TestOneProbeFindsTheSuccessorOfASilentLeader(t *testing.T) {
	for name, inject := range map[string]func(*scenario) func(){
		"pause":      func(s *scenario) func() { s.a.process.Pause(); return s.a.process.Resume },
		"partition":  func(s *scenario) func() { return s.isolateMachine(s.a) },
		"power loss": func(s *scenario) func() { return s.a.holdDown(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useThreePartitions, func(s *scenario) {
				s.warmUp()
				start, restore := s.scheduler.Elapsed(), inject(s)
				s.sleep(120 * time.Millisecond) // The SDKs probe after this silence.
				leader := s.probeFollowersOnce()
				if elapsed := s.scheduler.Elapsed() - start; leader == nil || elapsed > 250*time.Millisecond {
					s.fail("found a leader: %t, after %v; expected one within 250 ms", leader != nil, elapsed)
				}
				restore()
			})
		})
	}
}

func TestDistantFollowersElectWithoutASplitVote(t *testing.T) {
	runDistantElection(t, func(*scenario, *machine) {})
}

func TestHeartbeatOfStoppedLeaderDelaysNoElection(t *testing.T) {
	runDistantElection(t, func(s *scenario, leader *machine) {
		isInFlight := false
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			isHeartbeat := func(message *rpb.RaftMessage) bool { return hasType(message, raftpb.MsgHeartbeat) }
			isInFlight = isInFlight || route.from == leader.address && slices.ContainsFunc(frame.Messages, isHeartbeat)
			return true
		}
		for !isInFlight {
			s.sleep(time.Millisecond)
		}
	})
}

// runDistantElection stops a leader when waitForCrashTime returns.
func runDistantElection(t *testing.T, waitForCrashTime func(s *scenario, leader *machine)) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.useEqualMachines()
		for _, m := range s.machines {
			m.delayNetwork(40 * time.Millisecond)
		}
		s.sleep(5 * time.Second)
		leader := s.inspectGroups()[0].findLeader()
		term := leader.Term()
		waitForCrashTime(s, leader.machine)
		release := leader.machine.holdDown(false)
		s.sleep(320 * time.Millisecond) // An election takes three round trips.
		if next := s.inspectGroups()[0].findLeader(); next.Group == nil || next.Term() != term+1 {
			s.fail("expected a leader in term %d:\n%s", term+1, s.describeReplicas())
		}
		release()
	})
}

func TestSlowFollowerDoesNotSucceedTheLeader(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.warmUp()
		s.b.delaySyncs(10 * time.Millisecond)
		s.sleep(12 * time.Second)
		s.isWorkloadRunning = false
		s.sleep(300 * time.Millisecond) // A longer log would take precedence.
		release := s.a.holdDown(false)
		s.sleep(100 * time.Millisecond)
		if s.probeFollowersOnce() != s.c {
			s.fail("expected %s to lead:\n%s", s.c.address, s.describeReplicas())
		}
		release()
	})
}

func TestRecurringStallsRaiseTheSilenceTimeout(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.warmUp()
		before := s.sumTerms()
		for _, milliseconds := range []time.Duration{110, 150, 230, 300, 300} {
			s.a.process.Pause()
			s.sleep(milliseconds * time.Millisecond)
			s.a.process.Resume()
			s.sleep(5 * time.Second)
		}
		if count := s.sumTerms() - before; count != 0 {
			s.fail("the stalls caused %d elections", count)
		}
	})
}

func TestSurvivorsShareTheLeadershipsOfAFailedNode(t *testing.T) {
	runScenario(t, func(s *settings) { s.partitionCount = 6 }, func(s *scenario) {
		s.useEqualMachines()
		s.sleep(5 * time.Second)
		release := s.a.holdDown(false)
		s.sleep(100 * time.Millisecond)
		if first, second := s.countLedPartitions(s.b), s.countLedPartitions(s.c); first != 3 || second != 3 {
			s.fail("the survivors lead %d and %d partitions, expected 3 each", first, second)
		}
		release()
	})
}

func TestSaturatedLeaderHandsOverInOneTerm(t *testing.T) {
	runScenario(t, useThreePartitions, func(s *scenario) {
		s.warmUp()
		release := s.c.holdDown(false)
		for delay := 20 * time.Millisecond; delay <= 280*time.Millisecond; delay += 20 * time.Millisecond {
			s.network.sendDelays[s.a.address] = delay
			s.sleep(100 * time.Millisecond)
		}
		s.sleep(500 * time.Millisecond)
		index := slices.IndexFunc(s.inspectGroups(), func(view *groupView) bool {
			return view.id > uint64(keyspace.HashSessionID(s.sessions[0].id))
		}) - 1
		leader := s.inspectGroups()[index].findLeader()
		term := leader.Term()
		// The node's agent keeps restoring the target of the cluster map.
		target := replication.Target{LeaderNodeID: s.b.node.Host().NodeID()}
		for delay := time.Duration(0); delay < 500*time.Millisecond; delay += time.Millisecond {
			s.scheduler.AfterFunc(delay, func() { leader.SetTarget(target) })
		}
		s.sendWritesForOneSecond(s.a)
		s.sleep(500 * time.Millisecond)
		if next := s.inspectGroups()[index].findLeader(); next.machine != s.b || next.Term() != term+1 {
			s.fail("expected %s to lead in term %d:\n%s", s.b.address, term+1, s.describeReplicas())
		}
		delete(s.network.sendDelays, s.a.address)
		release()
	})
}
