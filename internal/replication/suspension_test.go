package replication

import (
	"testing"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestSuspendedVotersNeedTheAnswerOfTheirLearner(t *testing.T) {
	verifier := fixedVerifier{state: DiskState{HasUnverifiedSuspension: true, SuspensionCount: 1}}
	g := &Group{host: &Host{
		peers: map[uint64]*peer{}, nodeID: 1, options: Options{Runtime: sched.NewSystemRuntime(), Verifier: verifier},
	}}
	g.knownMembership = &rpb.Membership{
		Members: []*rpb.Member{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}, {NodeId: 4, IsLearner: true}},
	}
	g.suspension.updateRound(verifier.state)
	for _, member := range g.knownMembership.Members[1:] {
		g.suspension.addReport(member.NodeId, &rpb.ReplicaReport{Round: &g.suspension.round})
		if hasPassed := g.passSuspensionCheck(); hasPassed != member.IsLearner {
			t.Errorf("passSuspensionCheck = %t after the answer of node %d", hasPassed, member.NodeId)
		}
	}
}
