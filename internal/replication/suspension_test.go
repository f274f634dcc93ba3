package replication

import (
	"testing"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

type storeWithoutNotice struct{ GuardedStore }

func (storeWithoutNotice) HasFenceNotice() bool { return false }

func TestSuspendedVotersNeedTheAnswerOfTheirLearner(t *testing.T) {
	h := &Host{
		peers: map[uint64]*peer{}, nodeID: 1,
		options: Options{Runtime: sched.NewSystemRuntime(), Store: storeWithoutNotice{}},
	}
	h.witness = newWitness(h)
	check := &h.witness.suspensionCheck
	check.count.Add(1)
	g := &Group{host: h}
	g.knownMembership = &rpb.Membership{
		Members: []*rpb.Member{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}, {NodeId: 4, IsLearner: true}},
	}
	for _, member := range g.knownMembership.Members[1:] {
		check.addReport(h.now, member.NodeId, &rpb.ReplicaReport{})
		if hasPassed := g.passSuspensionCheck(); hasPassed != member.IsLearner {
			t.Errorf("passSuspensionCheck = %t after the answer of node %d", hasPassed, member.NodeId)
		}
	}
}
