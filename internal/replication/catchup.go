package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// catchUp delays the appends to a lagging follower that the quorum does not need. At full speed they
// would take the processors and the connections from commits. To raft this is a slow network, and its
// limit on bytes in flight bounds the queue.
//
// The follower advances twice as fast as the leader, or faster if that would exceed timeouts.CatchUp. Beyond that
// guaranteed progress, all groups share what the node's pacing.Scheduler admits.
type catchUp struct {
	queue []*raftpb.Message
	// The fields below describe the first delayed append and what was sent since.
	isStarted                     bool
	startTime                     time.Duration
	startIndex, startAppliedIndex uint64
}

func (c *catchUp) addMessage(message *raftpb.Message, now time.Duration, appliedIndex uint64) {
	if !c.isStarted || message.GetIndex() < c.startIndex {
		*c = catchUp{
			queue: c.queue, isStarted: true, startTime: now, startIndex: min(message.GetIndex(), appliedIndex),
			startAppliedIndex: appliedIndex,
		}
	}
	c.queue = append(c.queue, message)
}

// isDue reports whether the first queued append must leave for the guaranteed progress.
func (c *catchUp) isDue(now time.Duration, appliedIndex uint64) bool {
	elapsed, newCount := (now - c.startTime).Seconds(), appliedIndex-c.startAppliedIndex
	scheduledCount := uint64(float64(c.startAppliedIndex-c.startIndex) * elapsed / timeouts.CatchUp.Seconds())
	return c.queue[0].GetIndex() <= c.startIndex+newCount+max(newCount, scheduledCount)
}

// throttleAppend reports whether message was queued, or dropped as an empty append behind queued ones.
func (t *followerTracker) throttleAppend(message *raftpb.Message) bool {
	f := t.byReplicaID[message.GetTo()]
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
	f.catchUp.addMessage(message, t.host.Now(), t.appliedIndex)
	t.hasThrottledAppends = true
	return true
}

// sendThrottledAppends sends those that are due, and all to a follower that is no longer paced.
func (t *followerTracker) sendThrottledAppends() {
	if !t.hasThrottledAppends {
		return
	}
	t.hasThrottledAppends = false
	for _, member := range t.membership.Members {
		f := t.byReplicaID[member.ReplicaId]
		if f == nil {
			continue
		}
		c := &f.catchUp
		for len(c.queue) > 0 && (!f.isPaced || t.admitAppend(c, t.host.GetMemberPeer(member))) {
			t.group.send(c.queue[0])
			c.queue = slices.Delete(c.queue, 0, 1)
		}
		t.hasThrottledAppends = t.hasThrottledAppends || len(c.queue) > 0
	}
}

// admitAppend reports whether the first queued append may leave for p, and then charges it.
func (t *followerTracker) admitAppend(c *catchUp, p *peers.Peer) bool {
	size := 0
	for _, entry := range c.queue[0].GetEntries() {
		size += len(entry.GetData())
	}
	scheduler := t.host.GetScheduler()
	if !c.isDue(t.host.Now(), t.appliedIndex) {
		return scheduler.TryAcquire(pacing.CatchUp, int64(size)) && t.reserveFollowerSpace(p, size)
	}
	if !t.reserveFollowerSpace(p, size) {
		return false
	}
	scheduler.ChargeWork(pacing.CatchUp, int64(size))
	return true
}

// reserveFollowerSpace assumes that the buffer of p has the size of this node's.
func (t *followerTracker) reserveFollowerSpace(p *peers.Peer, size int) bool {
	bufferLimit := t.buffer.GetBufferLimit()
	if bufferLimit == 0 {
		return true
	}
	return p.Contact.CatchUpWindow.ReserveSpace(t.host.Now(), p.BufferLevel.Fill, float64(size)/float64(bufferLimit))
}

// updatePacedFollowers runs on each tick. hasQuorum says that the current followers suffice. No quorum
// needs a learner.
func (t *followerTracker) updatePacedFollowers(hasQuorum bool) {
	for _, member := range t.membership.Members {
		if f := t.byReplicaID[member.ReplicaId]; f != nil {
			f.isPaced = (hasQuorum || member.IsLearner) && !f.isCurrent
			f.catchUp.isStarted = f.catchUp.isStarted && f.isPaced && t.host.GetMemberPeer(member).IsLive(t.host.Now())
		}
	}
	t.sendThrottledAppends()
}
