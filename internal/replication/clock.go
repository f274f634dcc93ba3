package replication

import (
	"math"
	"time"
)

// Data expires when a commit time is old compared with a confirmed time. Two clocks must agree on each,
// and each errs toward keeping the data, so one wrong clock deletes nothing early.

// GetConfirmedTime returns a wall time that the clocks of this node and of another voter have both
// reached.
func (g *Group) GetConfirmedTime() time.Time {
	_, latest := g.getVoterTimeRange()
	return time.UnixMicro(min(latest, g.host.options.Runtime.Now().UnixMicro()))
}

// GetCommitTime returns a wall time that neither the clock of this node nor that of another voter has
// passed. It is this node's time unless the clocks of all voters in contact are later.
func (g *Group) GetCommitTime() time.Time {
	earliest, _ := g.getVoterTimeRange()
	return time.UnixMicro(max(earliest, g.host.options.Runtime.Now().UnixMicro()))
}

// getVoterTimeRange returns the bounds of the other voters' wall times at their last frames, in
// microseconds, or zeros. A voter that is out of contact counts only for latest: its clock has moved on
// since, so its last time would confirm a slow clock.
func (g *Group) getVoterTimeRange() (earliest, latest int64) {
	earliest = math.MaxInt64
	for _, member := range g.membership.Members {
		if member.ReplicaId == g.replicaID || member.IsLearner {
			continue
		}
		p := g.host.getMemberPeer(member)
		latest = max(latest, p.wallTime)
		if p.isLive(g.host.now) {
			earliest = min(earliest, p.wallTime)
		}
	}
	return min(earliest, latest), latest
}
