package router

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// trackLocked adds call to the pending calls. One periodic sweep replaces a timer per call, and
// runs only while there are any.
func (d *dispatcher) trackLocked(call *call) {
	d.pending.add(call)
	if !d.isSweepScheduled {
		d.scheduleSweepLocked()
	}
}

func (d *dispatcher) scheduleSweepLocked() {
	if d.isSweepScheduled = !d.pending.isEmpty() || d.hasSubscriptionsLocked(); d.isSweepScheduled {
		d.runAfter(timeouts.SweepInterval, d.sweepLocked)
	}
}

// sweepLocked enforces deadlines, and detects overdue attempts and dead connections.
func (d *dispatcher) sweepLocked() {
	now := d.runtime.Elapsed()
	d.streams.removeStreamsLocked(func(s *stream) bool { return s.failure != nil && now > s.redialTime })
	for _, s := range d.streams.ordered {
		s.checkSilenceLocked(now)
		s.checkSubscriptionsLocked()
	}
	for _, call := range d.pending.filter(func(call *call) bool {
		return d.isCreditOverdue(call, now) || d.getInterruption(call, now) != nil
	}) {
		if d.isCreditOverdue(call, now) {
			d.refuseWaitingCallLocked(call)
		} else if cause := d.getInterruption(call, now); cause != nil {
			d.abortLocked(call, cause)
		}
	}
	d.handleOverdueCallsLocked(now)
	d.releaseOverdueSlotsLocked(now)
	for _, target := range d.partitions {
		d.sweepCreditsLocked(&target.credits)
	}
	d.scheduleSweepLocked()
}

func (d *dispatcher) getInterruption(call *call, now time.Duration) error {
	if now >= call.deadline || d.isLeaderSearchExpired(call, now) {
		return context.DeadlineExceeded
	}
	return call.ctx.Err()
}

func (call *call) getPingInterval() time.Duration {
	timeout := call.deadline - call.startTime - call.getWaitDuration()
	return min(max(timeout/4, timeouts.MinPingInterval), timeouts.MaxPingInterval)
}

// checkSilenceLocked closes s only after an unanswered ping, so that a pause of this process does not count as silence.
func (s *stream) checkSilenceLocked(now time.Duration) {
	d := s.dispatcher
	s.recordNewInput()
	interval := s.pingInterval
	if s.inFlightCount == 0 {
		interval = timeouts.MaxPingInterval
	}
	switch {
	case s.failure != nil:
	case s.isIdleLocked() || s.connection == nil:
	case s.silenceStart == 0:
		s.silenceStart = now
	case now-s.silenceStart < interval:
	case s.isPingOutstanding:
		failure := newUnavailableError("%s: no answer to a ping within %v", s.address, interval)
		d.streams.closeIdleStreamsLocked(s.silenceStart, failure)
		d.failStreamLocked(s, failure)
	default:
		s.isPingDue, s.isPingOutstanding, s.silenceStart = true, true, now
		s.hasWork.Notify()
	}
}

func (s *stream) recordNewInput() {
	if s.connection != nil && s.connection.TakeNewInput() {
		s.silenceStart, s.isPingOutstanding = 0, false
		s.lastInputTime = s.dispatcher.runtime.Elapsed()
	}
}

// closeIfAbandonedLocked closes s if it is silent and its attempts have moved. TCP retransmits their bytes at growing
// intervals, so the connection would stay silent for seconds after its node has returned.
func (s *stream) closeIfAbandonedLocked() {
	d := s.dispatcher
	s.recordNewInput()
	if s.inFlightCount == 0 && s.silenceStart != 0 {
		d.failStreamLocked(s, newUnavailableError("no response from %s", s.address))
	}
}
