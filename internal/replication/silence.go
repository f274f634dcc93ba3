package replication

import (
	"math"
	"slices"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A node that is not idle sends its followers a frame at least every timeouts.KeepaliveInterval, which costs
// nothing under load. They give it up after timeouts.NodeSilence, or later if it or they have recently
// stalled. journal/failure-detection.md has the measurements.
const (
	// A stall raises the timeout for stallRetention, or for falsePositiveRetention if it exceeded
	// timeouts.NodeSilence. One above maxStallDuration was a failure, and has no effect.
	stallRetention         = 10 * time.Second
	falsePositiveRetention = 5 * time.Minute
	maxStallDuration       = time.Second
)

// longestStall is the longest recent interval in which a running node made no progress.
type longestStall struct {
	// candidates holds the stalls that are the longest now, or will be when longer ones expire.
	candidates []recordedStall
}

type recordedStall struct{ duration, expiry time.Duration }

func (s *longestStall) getDuration(now time.Duration) (longest time.Duration) {
	for _, candidate := range s.candidates {
		if now < candidate.expiry {
			longest = max(longest, candidate.duration)
		}
	}
	return longest
}

// recordStall ignores a duration that is too short to raise the timeout.
func (s *longestStall) recordStall(now, duration time.Duration) {
	if 2*duration <= timeouts.NodeSilence || duration > maxStallDuration {
		return
	}
	retention := stallRetention
	if duration > timeouts.NodeSilence {
		retention = falsePositiveRetention
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(candidate recordedStall) bool {
		return candidate.duration <= duration || candidate.expiry <= now
	})
	s.candidates = append(s.candidates, recordedStall{duration, now + retention})
}

// keepalives is the state of failure detection for one peer.
type keepalives struct {
	// isFollower is true if the peer is a member of a group that this node led at its last tick.
	isFollower bool
	// isSending and isReceiving hold Frame.SendsKeepalives of the last frame in each direction.
	isSending, isReceiving bool
	lastReceive            time.Duration
	// silenceStart is lastReceive plus the time since then in which this node's event loop was late.
	silenceStart time.Duration
	// measuredAt is when the peer's stalls have been observed for stallRetention.
	measuredAt time.Duration
	stall      longestStall
}

func (k *keepalives) recordFrame(now time.Duration, frame *rpb.Frame) {
	if k.isReceiving {
		k.stall.recordStall(now, now-k.lastReceive)
	}
	if k.measuredAt == 0 {
		k.measuredAt = now + stallRetention
	}
	k.isReceiving, k.lastReceive, k.silenceStart = frame.SendsKeepalives, now, now
}

func (h *Host) announceKeepalives(p *peer, frame *rpb.Frame) {
	p.keepalives.isSending = p.keepalives.isFollower && !p.isIdle && !h.IsIdle()
	frame.SendsKeepalives = p.keepalives.isSending
}

// getSilenceDeadline returns when the silence of p ends its leaderships.
func (h *Host) getSilenceDeadline(p *peer) time.Duration {
	k := &p.keepalives
	if !k.isReceiving || h.now < k.measuredAt {
		return math.MaxInt64
	}
	stall := max(k.stall.getDuration(h.now), h.loopStall.getDuration(h.now))
	return k.silenceStart + max(timeouts.NodeSilence, 2*stall)
}

// isKeepaliveOverdue reports whether p has probably failed or stalled.
func (h *Host) isKeepaliveOverdue(p *peer) bool {
	return p.keepalives.isReceiving &&
		h.now-p.keepalives.silenceStart > timeouts.KeepaliveInterval+timeouts.PeerCheckInterval
}

// checkPeersIfDue sends keepalives, detects silent leaders and requests latency samples.
func (h *Host) checkPeersIfDue() {
	lateness := h.now - h.nextPeerCheck
	if lateness < 0 {
		return
	}
	if h.IsIdle() {
		h.nextPeerCheck = math.MaxInt64
		return
	}
	h.loopStall.recordStall(h.now, lateness)
	h.sampleLatencies(lateness)
	h.nextPeerCheck = h.now + h.drawDelay(timeouts.PeerCheckInterval)
	for _, p := range h.sortedPeers {
		if p.keepalives.isSending && p.lastSend+timeouts.KeepaliveInterval < h.nextPeerCheck {
			h.getFrame(p, true)
		}
		p.keepalives.silenceStart = min(h.now, p.keepalives.silenceStart+lateness)
		if deadline := h.getSilenceDeadline(p); deadline > h.now+min(lateness, timeouts.PeerCheckInterval) {
			h.nextPeerCheck = min(h.nextPeerCheck, deadline)
		} else {
			h.forgetSilentLeader(p)
		}
	}
}

func (h *Host) forgetSilentLeader(p *peer) {
	for _, group := range h.sortedGroups {
		if group.Leader().GetNodeId() == p.nodeID && group.node.BasicStatus().Lead == group.leaderID {
			group.logger.Info("the leader is silent", "leader", p.address, "duration", h.now-p.keepalives.lastReceive)
			group.election.forgetLeader()
		}
	}
}

// drawDelay returns a random delay of one to two times base.
func (h *Host) drawDelay(base time.Duration) time.Duration {
	return base + time.Duration(h.options.Runtime.Uint64()%uint64(base))
}
