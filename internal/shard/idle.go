package shard

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// The loops of a node that has sent nothing but periodic heartbeats for timeouts.IdleDelay are idle, and tick at
// timeouts.IdleTickInterval. Each frame says so, and its recipient then allows timeouts.IdleLeaderSilence of silence.
// Only the detection of a paused or unreachable idle leader gets slower: a closed connection still
// starts an election at once. journal/scale.md has the measurements.

// IsIdle reports whether the node has sent only heartbeats for some seconds.
func (s *Set) IsIdle() bool { return s.loops[0].IsIdle() }

// SetActivitySignal makes the node notify signal whenever it stops being idle. It is exclusive.
func (s *Set) SetActivitySignal(signal sched.Signal) { s.loops[0].activitySignal = signal }

// IsIdle reports whether the loop ticks at the idle interval. Any task may call it.
func (l *Loop) IsIdle() bool { return l.isIdle.Load() }

// NoteActivity is called for everything that the loop sends except periodic heartbeats.
func (l *Loop) NoteActivity() {
	// The loops share the cache line of lastActivity, so they write it rarely.
	if l.now-time.Duration(l.set.lastActivity.Load()) > time.Millisecond {
		l.set.lastActivity.Store(int64(l.now))
	}
	if !l.IsIdle() {
		return
	}
	l.endIdleness()
	for _, other := range l.set.loops {
		if other != l {
			other.Post(other.endIdleness)
		}
	}
}

func (l *Loop) endIdleness() {
	if !l.isIdle.Swap(false) {
		return
	}
	l.nextTick = min(l.nextTick, l.now+timeouts.TickInterval)
	l.connections.nextPeerCheck = min(l.connections.nextPeerCheck, l.now+timeouts.PeerCheckInterval)
	if l.activitySignal != nil {
		l.activitySignal.Notify()
	}
}

// scheduleTick runs at the start of a tick, so that the tick's frames announce the interval.
func (l *Loop) scheduleTick() {
	l.nextTick = l.now + timeouts.TickInterval
	if l.now-time.Duration(l.set.lastActivity.Load()) > timeouts.IdleDelay {
		l.isIdle.Store(true)
		l.nextTick = l.now + timeouts.IdleTickInterval
	} else {
		l.endIdleness() // A loop that was not idle yet has ended the silence.
	}
}
