package replication

import (
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
)

// LeaderView is what one voter can attest about the leader of its group.
type LeaderView struct {
	MembershipIndex uint64
	VoterCount      int
	// Term and LeaderNodeID are 0 unless the replica knows a leader, and its log ends in that leader's term.
	Term, LeaderNodeID uint64
	// Leader is nil unless that is another node.
	Leader *peers.Peer
}

// GetLeaderView returns false unless the replica is a voter that takes part in its group, and has applied every
// membership that it knows.
func GetLeaderView(g *Group) (view LeaderView, isValid bool) {
	isUnapplied := func(appended *rpb.Membership) bool {
		term, err := g.log.Term(appended.Index)
		return appended.Index > g.membership.Index && err == nil && term == appended.Term
	}
	if !isVoter(g.membership, g.replicaID) || g.rejoinCheck.IsPending() || g.membership.OutgoingReplicaId != 0 ||
		g.knownMembership.Index > g.membership.Index ||
		slices.ContainsFunc(g.metadata.AppendedMemberships, isUnapplied) {
		return view, false
	}
	view = LeaderView{MembershipIndex: g.membership.Index, VoterCount: g.GetVoterCount()}
	// The term of raft can be ahead of g.term until the group is processed.
	if leader := g.Leader(); leader != nil && g.getLogEnd().term == g.node.BasicStatus().GetTerm() &&
		g.getLogEnd().term == g.term {
		view.Term, view.LeaderNodeID, view.Leader = g.term, leader.NodeId, g.host.FindPeer(leader.NodeId)
	}
	return view, true
}
