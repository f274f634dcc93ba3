package router

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A stream with at least minCoalescingCount small writes in flight waits up to timeouts.SendCoalescingDelay until a
// quarter of them are unsent. At such rates, system calls cost more latency than the wait.
const minCoalescingCount = 24

// getCoalescingDelayLocked returns how long the sender of s waits for s.targetCount unsent attempts.
func (s *stream) getCoalescingDelayLocked(lastSendTime time.Duration) (delay time.Duration) {
	switch {
	case s.class != smallWrites || s.isPingDue:
	case s.latency.Get() > timeouts.SlowWriteLatency && s.inFlightCount-len(s.unsentIDs) > maxInlineCount:
		s.targetCount = maxBatchCount / 4
		delay = lastSendTime + timeouts.SlowSendInterval - s.dispatcher.runtime.Elapsed()
	case s.inFlightCount >= minCoalescingCount:
		s.targetCount = min(s.inFlightCount, maxBatchCount) / 4
		delay = timeouts.SendCoalescingDelay
	}
	if len(s.unsentIDs) >= s.targetCount {
		return 0
	}
	return delay
}
