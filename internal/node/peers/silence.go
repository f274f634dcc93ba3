package peers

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

// LongestStall is the longest recent interval in which a running node made no progress.
type LongestStall struct {
	// candidates holds the stalls that are the longest now, or will be when longer ones expire.
	candidates []recordedStall
}

type recordedStall struct{ duration, expiry time.Duration }

// GetDuration returns 0 if all stalls have expired.
func (s *LongestStall) GetDuration(now time.Duration) (longest time.Duration) {
	for _, candidate := range s.candidates {
		if now < candidate.expiry {
			longest = max(longest, candidate.duration)
		}
	}
	return longest
}

// RecordStall ignores a duration that is too short to raise the timeout.
func (s *LongestStall) RecordStall(now, duration time.Duration) {
	if 2*duration <= timeouts.NodeSilence || duration > timeouts.MaxStall {
		return
	}
	retention := timeouts.StallRetention
	if duration > timeouts.NodeSilence {
		retention = timeouts.FalsePositiveRetention
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(candidate recordedStall) bool {
		return candidate.duration <= duration || candidate.expiry <= now
	})
	s.candidates = append(s.candidates, recordedStall{duration, now + retention})
}

// Keepalives is the state of failure detection for one peer.
type Keepalives struct {
	// IsFollower is true if the peer is a member of a group that this node led at its last tick.
	IsFollower bool
	// IsSending is true while this event loop sends keepalives. isReceiving is Frame.SendsKeepalives of the last frame.
	IsSending, isReceiving bool
	LastReceive            time.Duration
	// silenceStart is LastReceive plus the time since then in which this node's event loop was late.
	silenceStart time.Duration
	// measuredAt is when the peer's stalls have been observed for timeouts.StallRetention.
	measuredAt time.Duration
	stall      LongestStall
}

func (k *Keepalives) recordFrame(now time.Duration, frame *rpb.Frame) {
	if k.isReceiving {
		k.stall.RecordStall(now, now-k.LastReceive)
	}
	if k.measuredAt == 0 {
		k.measuredAt = now + timeouts.StallRetention
	}
	k.isReceiving, k.LastReceive, k.silenceStart = frame.SendsKeepalives, now, now
}

// DiscountLateness keeps the lateness of the local event loop from counting as silence of the peer.
func (k *Keepalives) DiscountLateness(now, lateness time.Duration) {
	k.silenceStart = min(now, k.silenceStart+lateness)
}

// GetSilenceDeadline returns when the silence of the peer ends its leaderships.
func (k *Keepalives) GetSilenceDeadline(now, localStall time.Duration) time.Duration {
	if !k.isReceiving || now < k.measuredAt {
		return math.MaxInt64
	}
	stall := max(k.stall.GetDuration(now), localStall)
	return k.silenceStart + max(timeouts.NodeSilence, 2*stall)
}

// IsOverdue reports whether the peer has probably failed or stalled.
func (k *Keepalives) IsOverdue(now time.Duration) bool {
	return k.isReceiving && now-k.silenceStart > timeouts.KeepaliveInterval+timeouts.PeerCheckInterval
}

// GetSilenceTimeout returns the silence that indicates a failure of a node.
func GetSilenceTimeout(isIdle bool) time.Duration {
	if isIdle {
		return timeouts.IdleLeaderSilence
	}
	return timeouts.LeaderSilence
}
