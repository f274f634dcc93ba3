package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// runRepairScenario stops a follower of partition 0, and commits until its replica is replaced. injectFault is called
// for the first faultCount destinations, and one more spare node exists.
func runRepairScenario(t *testing.T, faultCount int, injectFault func(*groupScenario, *machine) (restore func())) {
	configure := func(s *settings) {
		s.nodeCount, s.partitionCount, s.DeadNodeTimeout = replicaCount+faultCount+1, 16, 5*time.Second
	}
	runScenario(t, configure, func(s *scenario) {
		g := s.selectGroup(0)
		var destinations []*machine
		var restores []func()
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			if message.LearnerMembershipIndex != 0 && len(destinations) < faultCount &&
				!slices.Contains(destinations, to) {
				destinations, restores = append(destinations, to), append(restores, injectFault(g, to))
			}
			return true
		}
		isFollower := func(m *machine) bool { return m != s.a && m.getReplica(0) != nil }
		defer s.machines[slices.IndexFunc(s.machines, isFollower)].holdDown(false)()
		g.waitForState("a learner", func() bool { return len(destinations) > 0 })
		isStopped := func(member *rpb.Member) bool { return s.findMachine(member.Address).node == nil }
		s.waitUntil("the repair of partition 0", func() error {
			s.commitToAllSessions()
			s.sleep(time.Second)
			if members := s.inspectGroups()[0].membership.Members; len(members) != replicaCount ||
				slices.ContainsFunc(members, isStopped) {
				return fmt.Errorf("the members are %v", members)
			}
			return nil
		})
		g.filter = nil
		for _, restore := range slices.Backward(restores) {
			restore()
		}
	})
}

func TestRepairTriesEveryDestination(t *testing.T) {
	runRepairScenario(t, 2, func(g *groupScenario, destination *machine) func() {
		previous := g.filter
		g.filter = func(from, to *machine, message *rpb.RaftMessage) bool {
			return to != destination && previous(from, to, message)
		}
		return func() {}
	})
}

func TestRepairReplacesDestinationWithStalledDisk(t *testing.T) {
	runRepairScenario(t, 1, func(g *groupScenario, destination *machine) func() {
		// After the snapshot, the log grows in memory.
		g.filter = func(_, _ *machine, _ *rpb.RaftMessage) bool {
			if destination.getReplica(0) != nil && g.getLastIndex(destination) > 0 {
				destination.disk.SetStalled(true)
			}
			return true
		}
		return func() { destination.disk.SetStalled(false) }
	})
}
