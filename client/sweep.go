package client

import (
	"context"
	"time"
)

const (
	sweepInterval = 25 * time.Millisecond
	// A stream that expects input is pinged after one ping interval without any, and replaced after another. The
	// interval is a quarter of a call's timeout, within these bounds, which leaves the call time for a retry.
	minPingInterval, maxPingInterval = 250 * time.Millisecond, 1500 * time.Millisecond
)

// trackLocked adds call to the pending calls. One periodic sweep replaces a timer per call, and
// runs only while there are any.
func (c *Client) trackLocked(call *call) {
	if c.pending.isEmpty() {
		c.sweepTimer.Reset(sweepInterval)
	}
	c.pending.add(call)
}

// sweepLocked enforces deadlines, and detects overdue attempts and dead connections.
func (c *Client) sweepLocked() {
	now := time.Now()
	for _, s := range c.streams {
		c.checkSilenceLocked(s, now)
	}
	isDue := func(call *call) bool { return c.getInterruption(call, now) != nil || call.isOverdue(now) }
	for _, call := range c.pending.filter(isDue) {
		if cause := c.getInterruption(call, now); cause != nil {
			c.abortLocked(call, cause)
		} else if call.isOverdue(now) {
			c.handleOverdueCallLocked(call, now)
		}
	}
	if !c.pending.isEmpty() {
		c.sweepTimer.Reset(sweepInterval)
	}
}

func (c *Client) getInterruption(call *call, now time.Time) error {
	if !now.Before(call.deadline) || c.isLeaderSearchExpired(call, now) {
		return context.DeadlineExceeded
	}
	return call.ctx.Err()
}

func (call *call) getPingInterval() time.Duration {
	timeout := call.deadline.Sub(call.startTime) - call.getWaitDuration()
	return min(max(timeout/4, minPingInterval), maxPingInterval)
}

// checkSilenceLocked closes s only after an unanswered ping, so that a pause of this process does not count as silence.
func (c *Client) checkSilenceLocked(s *stream, now time.Time) {
	interval := maxPingInterval // A handshake takes several round trips, and later calls gain from it too.
	if s.connection != nil {
		interval = s.pingInterval
		if s.connection.hasNewInput.Swap(false) {
			s.silenceStart, s.isPingOutstanding = time.Time{}, false
		}
	}
	switch {
	case s.failure != nil:
		if now.After(s.redialTime) {
			delete(c.streams, s.streamKey)
		}
	case s.inFlightCount == 0 && s.connection != nil:
	case s.silenceStart.IsZero():
		s.silenceStart = now
	case now.Sub(s.silenceStart) < interval:
	case s.isPingOutstanding:
		c.failStreamLocked(s, newUnavailableError("%s: nothing received for %v", s.address, 2*interval))
	default:
		s.isPingDue, s.isPingOutstanding, s.silenceStart = true, true, now
		notify(s.hasWork)
	}
}
