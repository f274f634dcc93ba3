package client

import (
	"context"
	"time"
)

const (
	sweepInterval = 25 * time.Millisecond
	// A stream with attempts in flight is pinged after one ping interval without input, and is silent after
	// another. The other replicas are then probed, which is before their election ends.
	minPingInterval, maxPingInterval = 60 * time.Millisecond, time.Second
	// slowPingRetention is how long a slow answer to a ping extends the ping interval.
	slowPingRetention = 5 * time.Second
	// minStallTimeout is the age of a small write that also causes probes, for a leader that has lost its followers.
	minStallTimeout = 200 * time.Millisecond
	// falseAlarmDelay is how long old writes cause no probes after their leader has answered one. It
	// bounds the load that probes add to an overloaded cluster.
	falseAlarmDelay = time.Second
	// After these periods of silence a connection is replaced. The longer one allows a message of
	// 16 MiB at 5 Mbit/s.
	smallWritesCloseTimeout = 3 * time.Second
	bulkCloseTimeout        = 30 * time.Second
)

// trackLocked adds call to the pending calls. One periodic sweep replaces a timer per call, and
// runs only while there are any.
func (c *Client) trackLocked(call *call) {
	if c.pending.isEmpty() {
		c.sweepTimer.Reset(sweepInterval)
	}
	c.pending.add(call)
}

// sweepLocked enforces deadlines and detects stalls.
func (c *Client) sweepLocked() {
	now := time.Now()
	if now.Sub(c.slowPingTime) > slowPingRetention {
		c.pingInterval = minPingInterval
	}
	for _, s := range c.streams {
		c.checkSilenceLocked(s, now)
	}
	isDue := func(call *call) bool { return c.getInterruption(call, now) != nil || c.isStalledLocked(call, now) }
	for _, call := range c.pending.filterDue(now, isDue) {
		if cause := c.getInterruption(call, now); cause != nil {
			c.abortLocked(call, cause)
		} else if c.isStalledLocked(call, now) {
			c.handleStallLocked(call, now)
		}
	}
	if !c.pending.isEmpty() {
		c.sweepTimer.Reset(sweepInterval)
	}
}

func (c *Client) getInterruption(call *call, now time.Time) error {
	if !now.Before(call.deadline) && !c.isDeadlineSuspended(call) {
		return context.DeadlineExceeded
	}
	return call.ctx.Err()
}

func (c *Client) isStalledLocked(call *call, now time.Time) bool {
	if call.state != callInFlight || call.queue == nil {
		return false
	}
	isLate := now.Sub(call.attempt.startTime) > max(minStallTimeout, 2*c.pingInterval)
	return call.attempt.stream.isSilent(now, c.pingInterval) || call.class == smallWrites && call.isWrite() && isLate
}

// isSilent requires an unanswered ping, so that a pause of this process does not count as silence.
func (s *stream) isSilent(now time.Time, timeout time.Duration) bool {
	return s.isPingOutstanding && now.Sub(s.activityTime) > timeout
}

// adaptPingIntervalLocked runs before the input of s is handled. Without it, an overloaded or distant client
// would add a ping and three probes to each commit. After a failover, s has no attempt in flight.
func (c *Client) adaptPingIntervalLocked(s *stream, now time.Time) {
	if !s.isPingOutstanding || s.class != smallWrites || s.inFlightCount == 0 {
		return
	}
	if interval := min(2*now.Sub(s.activityTime), maxPingInterval); interval >= c.pingInterval {
		c.pingInterval, c.slowPingTime = interval, now
	}
}

func (c *Client) checkSilenceLocked(s *stream, now time.Time) {
	closeTimeout := bulkCloseTimeout
	if s.class == smallWrites || c.isForwarder {
		closeTimeout = smallWritesCloseTimeout
	}
	switch {
	case s.failure != nil:
		if now.After(s.redialTime) {
			delete(c.streams, s.streamKey)
		}
	case s.isSilent(now, closeTimeout):
		c.failStreamLocked(s, newUnavailableError("%s: nothing received for %v", s.address, closeTimeout))
	case s.inFlightCount > 0 && !s.isPingOutstanding && now.Sub(s.activityTime) > c.pingInterval:
		s.isPingDue, s.isPingOutstanding, s.activityTime = true, true, now
		notify(s.hasWork)
	}
}

// handleStallLocked moves call if its partition has another leader, and otherwise looks for one.
// The attempt stays in flight meanwhile, because the node may only be slow.
func (c *Client) handleStallLocked(call *call, now time.Time) {
	target, s := c.findPartitionLocked(call.hash), call.attempt.stream
	switch {
	case target.leader != "" && target.leader != s.address:
		c.abandonAttemptLocked(call)
		c.retryLocked(call, newUnavailableError("no response from %s", s.address))
	case target.leader != "" && s.class == smallWrites && s.isSilent(now, c.pingInterval):
		c.suspectLeaderLocked(target, s.address, newUnavailableError("no response from %s", s.address))
		fallthrough
	case s.isSilent(now, c.pingInterval) || now.Sub(target.confirmationTime) >= falseAlarmDelay:
		if now.Sub(target.probeTime) >= getProbeInterval(max(now.Sub(call.attempt.startTime), minStallTimeout)/2) {
			c.probeLocked(target, call, now)
		}
	}
}
