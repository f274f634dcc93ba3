package replication

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A host that has sent nothing but periodic heartbeats for idleDelay is idle, and ticks at
// timeouts.IdleTickInterval. Each frame says so, and its recipient then allows timeouts.IdleLeaderSilence of silence.
// Only the detection of a paused or unreachable idle leader gets slower: a closed connection still
// starts an election at once. journal/scale.md has the measurements.
const (
	idleDelay = 5 * time.Second
)

// IsIdle reports whether the host has sent only heartbeats for some seconds. Any task may call it.
func (h *Host) IsIdle() bool { return h.isIdle.Load() }

// SetActivitySignal makes the host notify signal whenever it stops being idle.
func (h *Host) SetActivitySignal(signal sched.Signal) { h.activitySignal = signal }

// noteActivity is called for everything that the host sends except periodic heartbeats.
func (h *Host) noteActivity() {
	h.lastActivity = h.now
	if !h.IsIdle() {
		return
	}
	h.isIdle.Store(false)
	h.nextTick = min(h.nextTick, h.now+timeouts.TickInterval)
	h.nextPeerCheck = min(h.nextPeerCheck, h.now+timeouts.PeerCheckInterval)
	if h.activitySignal != nil {
		h.activitySignal.Notify()
	}
}

// scheduleTick runs at the start of a tick, so that the tick's frames announce the interval.
func (h *Host) scheduleTick() {
	h.nextTick = h.now + timeouts.TickInterval
	if h.now-h.lastActivity > idleDelay {
		h.isIdle.Store(true)
		h.nextTick = h.now + timeouts.IdleTickInterval
	}
}

// getSilenceTimeout returns the silence that indicates a failure of a node.
func getSilenceTimeout(isIdle bool) time.Duration {
	if isIdle {
		return timeouts.IdleLeaderSilence
	}
	return timeouts.LeaderSilence
}
