package replication

// HasWaitingBarrier reports whether a barrier waits for the next proposal or ReadIndex request.
func (g *Group) HasWaitingBarrier() bool { return len(g.barriers.waiting) > 0 }

// IsGateOpen reports whether the replica has proved that its disk is current.
func (g *Group) IsGateOpen() bool { return !g.gate.isClosed }
