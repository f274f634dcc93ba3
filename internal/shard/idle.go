package shard

import (
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A loop that has sent nothing but periodic heartbeats for timeouts.IdleDelay is idle, and ticks at
// timeouts.IdleTickInterval. Each frame says so, and its recipient then allows timeouts.IdleLeaderSilence of silence.
// Only the detection of a paused or unreachable idle leader gets slower: a closed connection still
// starts an election at once. journal/scale.md has the measurements.

// IsIdle reports whether the loop has sent only heartbeats for some seconds. Any task may call it.
func (l *Loop) IsIdle() bool { return l.isIdle.Load() }

// SetActivitySignal makes the loop notify signal whenever it stops being idle.
func (l *Loop) SetActivitySignal(signal sched.Signal) { l.activitySignal = signal }

// NoteActivity is called for everything that the loop sends except periodic heartbeats.
func (l *Loop) NoteActivity() {
	l.lastActivity = l.now
	if !l.IsIdle() {
		return
	}
	l.isIdle.Store(false)
	l.nextTick = min(l.nextTick, l.now+timeouts.TickInterval)
	l.connections.nextPeerCheck = min(l.connections.nextPeerCheck, l.now+timeouts.PeerCheckInterval)
	if l.activitySignal != nil {
		l.activitySignal.Notify()
	}
}

// scheduleTick runs at the start of a tick, so that the tick's frames announce the interval.
func (l *Loop) scheduleTick() {
	l.nextTick = l.now + timeouts.TickInterval
	if l.now-l.lastActivity > timeouts.IdleDelay {
		l.isIdle.Store(true)
		l.nextTick = l.now + timeouts.IdleTickInterval
	}
}
