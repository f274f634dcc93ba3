package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxCatchUpTime is when a paced follower has been offered the whole log.
	maxCatchUpTime = 20 * time.Second
	// minCatchUpRate, in bytes per second, spares a short log the wait.
	minCatchUpRate = 4 << 20
	// maxCatchUpFill is MaxFollowerFill for a lagging follower. The difference has room for the last appends
	// of several leaders, which are far larger than those to a current follower.
	maxCatchUpFill = 1
)

// catchUpWindow limits the delayed appends of all groups to one node, in each TickInterval, to half of the
// free space that the node has reported, as other leaders send too. Its next report would come too late to stop them.
type catchUpWindow struct {
	endTime  time.Duration
	freeFill float64
}

// reserveSpace reports whether an append that takes fill of the buffer may leave. The first of each
// interval always may, because it can be the one that releases the buffer.
func (w *catchUpWindow) reserveSpace(now time.Duration, reportedFill, fill float64) bool {
	if now >= w.endTime {
		*w = catchUpWindow{endTime: now + TickInterval, freeFill: (maxCatchUpFill - reportedFill) / 2}
	} else if w.freeFill < fill {
		return false
	}
	w.freeFill -= fill
	return true
}

// catchUp delays the appends to a lagging follower that the quorum does not need. At full speed they
// would take the processors and the connections from commits. To raft this is a slow network, and its
// limit on bytes in flight bounds the queue.
//
// The follower advances twice as fast as the leader, or faster if that would exceed maxCatchUpTime.
type catchUp struct {
	queue []*raftpb.Message
	// The fields below describe the first delayed append and what was sent since.
	isStarted                     bool
	startTime                     time.Duration
	startIndex, startAppliedIndex uint64
	sentBytes                     int
}

func (c *catchUp) addMessage(message *raftpb.Message, now time.Duration, appliedIndex uint64) {
	if !c.isStarted || message.GetIndex() < c.startIndex {
		*c = catchUp{queue: c.queue, isStarted: true, startTime: now, startIndex: min(message.GetIndex(), appliedIndex), startAppliedIndex: appliedIndex}
	}
	c.queue = append(c.queue, message)
}

// isDue reports whether the first queued append may leave.
func (c *catchUp) isDue(now time.Duration, appliedIndex uint64) bool {
	elapsed, newCount := (now - c.startTime).Seconds(), appliedIndex-c.startAppliedIndex
	scheduledCount := uint64(float64(c.startAppliedIndex-c.startIndex) * elapsed / maxCatchUpTime.Seconds())
	return c.queue[0].GetIndex() <= c.startIndex+newCount+max(newCount, scheduledCount) || float64(c.sentBytes) <= minCatchUpRate*elapsed
}

// delayAppend reports whether message was queued, or dropped as an empty append behind queued ones.
func (g *Group) delayAppend(message *raftpb.Message) bool {
	f := g.leadership.followers[message.GetTo()]
	switch {
	case f == nil:
		return false
	case message.GetType() == raftpb.MsgSnap:
		f.catchUp = catchUp{}
		return false
	case message.GetType() != raftpb.MsgApp || !f.isPaced:
		return false
	case len(message.GetEntries()) == 0:
		return len(f.catchUp.queue) > 0
	}
	f.catchUp.addMessage(message, g.host.now, g.appliedIndex)
	g.leadership.hasDelayedAppends = true
	return true
}

// sendDelayedAppends sends those that are due, and all to a follower that is no longer paced.
func (g *Group) sendDelayedAppends() {
	l := &g.leadership
	if !l.hasDelayedAppends {
		return
	}
	l.hasDelayedAppends = false
	for _, member := range g.membership.Members {
		f := l.followers[member.ReplicaId]
		if f == nil {
			continue
		}
		c := &f.catchUp
		for len(c.queue) > 0 && (!f.isPaced || c.isDue(g.host.now, g.appliedIndex)) {
			size := 0
			for _, entry := range c.queue[0].GetEntries() {
				size += len(entry.GetData())
			}
			if f.isPaced && !g.reserveFollowerSpace(g.host.getMemberPeer(member), size) {
				break
			}
			c.sentBytes += size
			g.send(c.queue[0])
			c.queue = slices.Delete(c.queue, 0, 1)
		}
		l.hasDelayedAppends = l.hasDelayedAppends || len(c.queue) > 0
	}
}

// reserveFollowerSpace assumes that the buffer of p has the size of this node's.
func (g *Group) reserveFollowerSpace(p *peer, size int) bool {
	machine, canBuffer := g.machine.(BufferingStateMachine)
	if !canBuffer {
		return true
	}
	return p.catchUpWindow.reserveSpace(g.host.now, p.bufferFill, float64(size)/float64(machine.GetBufferLimit()))
}

// updatePacedFollowers runs on each tick. hasQuorum says that the current followers suffice.
func (g *Group) updatePacedFollowers(hasQuorum bool) {
	for _, member := range g.membership.Members {
		if f := g.leadership.followers[member.ReplicaId]; f != nil {
			f.isPaced = hasQuorum && !f.isCurrent
			f.catchUp.isStarted = f.catchUp.isStarted && f.isPaced && g.host.getMemberPeer(member).isLive(g.host.now)
		}
	}
	g.sendDelayedAppends()
}
