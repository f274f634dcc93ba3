package replication

import rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"

// LoadingStateMachine is implemented by a StateMachine that can follow the log before it is ready.
type LoadingStateMachine interface {
	// IsLoading reports whether the replica applies and releases entries, but cannot lead yet.
	IsLoading() bool
}

func (g *Group) isLoading() bool {
	machine, canLoad := g.machine.(LoadingStateMachine)
	return canLoad && !g.gate.IsClosed() && machine.IsLoading()
}

// isPromotable reports whether the learner member should vote. One that is still loading does so only
// in a group that lacks a voter, so that a planned move never replaces a replica that could lead.
func (g *Group) isPromotable(member *rpb.Member) bool {
	if g.isServiceable(member) {
		return true
	}
	voterCount := 1
	for _, other := range g.membership.Members {
		if !other.IsLearner && other.ReplicaId != g.replicaID && g.host.getMemberPeer(other).isLive(g.host.now) {
			voterCount++
		}
	}
	f := g.leadership.getFollower(member.ReplicaId)
	return f.isCurrent && f.isLoading && voterCount < len(g.target.Nodes)
}

// queryUnreadyFollowers keeps isLoading up to date. Only a new or lagging replica can start to load.
func (g *Group) queryUnreadyFollowers() {
	for _, member := range g.membership.Members {
		switch f := g.leadership.followers[member.ReplicaId]; {
		case f == nil:
		case !f.isCurrent:
			f.readyAt = 0
		case f.readyAt == 0:
			g.query(g.host.getMemberPeer(member))
		}
	}
}
