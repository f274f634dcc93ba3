package replication

import (
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
)

// frameDiscarder is the Host of node 1.
type frameDiscarder struct{ Host }

func (frameDiscarder) Now() time.Duration                    { return 0 }
func (frameDiscarder) NodeID() uint64                        { return 1 }
func (frameDiscarder) GetMemberPeer(*rpb.Member) *peers.Peer { return nil }
func (frameDiscarder) GetFrame(*peers.Peer, bool) *rpb.Frame { return &rpb.Frame{} }

func TestSuspendedVotersNeedTheAnswerOfTheirLearner(t *testing.T) {
	verifier := fixedVerifier{state: DiskState{HasUnverifiedSuspension: true, SuspensionCount: 1}}
	g := &Group{}
	g.knownMembership = &rpb.Membership{
		Members: []*rpb.Member{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}, {NodeId: 4, IsLearner: true}},
	}
	g.suspension.updateRound(verifier.state)
	for _, member := range g.knownMembership.Members[1:] {
		g.suspension.addReport(member.NodeId, &rpb.ReplicaReport{Round: &g.suspension.round})
		hasPassed := g.suspension.passCheck(frameDiscarder{}, verifier.state, 0, g.knownMembership)
		if hasPassed != member.IsLearner {
			t.Errorf("passCheck = %t after the answer of node %d", hasPassed, member.NodeId)
		}
	}
}
