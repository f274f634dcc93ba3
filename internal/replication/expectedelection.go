package replication

import (
	"time"

	"go.etcd.io/raft/v3"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// isElectionExpected reports whether a replica that is not leading may soon lead or know another leader.
func (g *Group) isElectionExpected() bool {
	switch leader := g.Leader(); {
	case g.isClosed || g.isLeading:
		return false
	case leader != nil && g.state != raft.StateLeader:
		return g.host.GetMemberPeer(leader).Keepalives.IsOverdue(g.host.Now())
	}
	return g.host.Now() < g.election.expectedEnd
}

// ShouldHoldRequest reports whether a request that arrived at arrivedAt should still wait for an election.
func (g *Group) ShouldHoldRequest(arrivedAt time.Duration) bool {
	return g.isElectionExpected() && g.host.Now() < arrivedAt+timeouts.ElectionHold
}

// GetExpectedLeader returns the leader, or else the other replica that has this one's vote in a running election, or
// nil. A leader that steps down for a transfer thereby redirects the requests that it has already started.
func (g *Group) GetExpectedLeader() *rpb.Member {
	if leader := g.Leader(); leader != nil || !g.isElectionExpected() {
		return leader
	}
	if vote := g.node.BasicStatus().GetVote(); vote != g.replicaID && g.getLogEnd().term < g.term {
		return findMember(g.knownMembership, vote)
	}
	return nil
}
