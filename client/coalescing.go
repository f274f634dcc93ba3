package client

import "time"

const (
	// A stream with at least minCoalescingCount small writes in flight waits up to coalescingDelay until a
	// quarter of them are unsent. At such rates, system calls cost more latency than the wait.
	minCoalescingCount = 24
	coalescingDelay    = 200 * time.Microsecond
	// Where writes take slowLatency, a stream with several in flight sends once per slowSendInterval, because
	// on such networks the packets themselves cause queueing (journal/data-plane.md).
	slowLatency      = 5 * time.Millisecond
	slowSendInterval = time.Millisecond
)

// getCoalescingDelay returns how long the sender of s waits for s.targetCount unsent attempts.
func (c *Client) getCoalescingDelay(s *stream, lastSendTime time.Time) (delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case s.class != smallWrites || s.isPingDue:
	case s.latency.Get() > slowLatency && s.inFlightCount-len(s.unsentIDs) > maxInlineCount:
		s.targetCount = maxBatchCount / 4
		delay = slowSendInterval - time.Since(lastSendTime)
	case s.inFlightCount >= minCoalescingCount:
		s.targetCount = min(s.inFlightCount, maxBatchCount) / 4
		delay = coalescingDelay
	}
	if len(s.unsentIDs) >= s.targetCount {
		return 0
	}
	return delay
}
