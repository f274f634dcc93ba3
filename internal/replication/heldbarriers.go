package replication

import (
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// maxBarrierHoldTime bounds the wait of a barrier for an election, up to the next tick.
	maxBarrierHoldTime = 250 * time.Millisecond
	// maxElectionDuration is the time without a leader from which barriers fail at once.
	maxElectionDuration = 2 * time.Second
)

// heldBarriers wait for the result of an election. Clients search for a leader with one read per replica, so
// they learn the result at once and without polling.
type heldBarriers struct {
	callbacks []func(isConfirmed bool)
	deadline  time.Duration
}

// isElectionExpected reports whether a replica that is not leading may soon lead or know another leader.
func (g *Group) isElectionExpected() bool {
	switch leader := g.Leader(); {
	case g.isClosed || g.isLeading:
		return false
	case leader != nil && g.state != raft.StateLeader:
		return g.host.isKeepaliveOverdue(g.host.getMemberPeer(leader))
	}
	return g.host.now < g.election.expectedEnd
}

func (g *Group) holdBarrier(callback func(isConfirmed bool)) {
	if len(g.heldBarriers.callbacks) == 0 {
		g.heldBarriers.deadline = g.host.now + maxBarrierHoldTime
	}
	g.heldBarriers.callbacks = append(g.heldBarriers.callbacks, callback)
}

func (g *Group) releaseHeldBarriers() {
	held := g.heldBarriers
	if len(held.callbacks) == 0 || g.isElectionExpected() && g.host.now < held.deadline {
		return
	}
	g.heldBarriers = heldBarriers{}
	for _, callback := range held.callbacks {
		g.startBarrier(callback)
	}
}
