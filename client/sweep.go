package client

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	sweepInterval = 25 * time.Millisecond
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
	for _, call := range c.pending.filter(func(call *call) bool { return c.getInterruption(call, now) != nil }) {
		if cause := c.getInterruption(call, now); cause != nil {
			c.abortLocked(call, cause)
		}
	}
	c.handleOverdueCallsLocked(now)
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
	return min(max(timeout/4, timeouts.MinPingInterval), timeouts.MaxPingInterval)
}

// checkSilenceLocked closes s only after an unanswered ping, so that a pause of this process does not count as silence.
func (c *Client) checkSilenceLocked(s *stream, now time.Time) {
	s.recordNewInput()
	interval := s.pingInterval
	switch {
	case s.failure != nil:
		if now.After(s.redialTime) {
			delete(c.streams, s.streamKey)
		}
	case s.inFlightCount == 0 || s.connection == nil:
	case s.silenceStart.IsZero():
		s.silenceStart = now
	case now.Sub(s.silenceStart) < interval:
	case s.isPingOutstanding:
		failure := newUnavailableError("%s: no answer to a ping within %v", s.address, interval)
		c.closeIdleStreamsLocked(s.silenceStart, failure)
		c.failStreamLocked(s, failure)
	default:
		s.isPingDue, s.isPingOutstanding, s.silenceStart = true, true, now
		notify(s.hasWork)
	}
}

// closeIdleStreamsLocked closes the idle streams without input since pingTime. A firewall that has dropped one
// connection has often dropped all, and a retry would otherwise wait for an unanswered ping on each in turn.
func (c *Client) closeIdleStreamsLocked(pingTime time.Time, failure *Error) {
	for key, s := range c.streams {
		s.recordNewInput()
		if s.connection != nil && s.failure == nil && s.inFlightCount == 0 && s.lastInputTime.Before(pingTime) {
			c.failStreamLocked(s, failure)
			delete(c.streams, key)
		}
	}
}

func (s *stream) recordNewInput() {
	if s.connection == nil {
		return
	}
	hasNewInput := s.connection.hasNewInput.Swap(false)
	if hasNewInput {
		s.silenceStart, s.isPingOutstanding = time.Time{}, false
		s.lastInputTime = time.Now()
	}
}

// closeIfAbandonedLocked closes s if it is silent and its attempts have moved. TCP retransmits their bytes at growing
// intervals, so the connection would stay silent for seconds after its node has returned.
func (c *Client) closeIfAbandonedLocked(s *stream) {
	s.recordNewInput()
	if s.inFlightCount == 0 && !s.silenceStart.IsZero() {
		c.failStreamLocked(s, newUnavailableError("no response from %s", s.address))
	}
}
