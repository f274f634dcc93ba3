package partition

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// recentMinimum tracks the replication latency without queueing: that of the network and the disks.
type recentMinimum struct {
	// current and previous are the minimums of two periods, or 0.
	current, previous time.Duration
	periodStart       time.Duration
}

func (m *recentMinimum) addSample(now, latency time.Duration) {
	latency = max(1, latency)
	if now-m.periodStart > timeouts.MinimumLatencyPeriod || m.current == 0 {
		m.current, m.previous, m.periodStart = latency, m.current, now
	}
	m.current = min(m.current, latency)
}

func (m *recentMinimum) getMinimum() time.Duration {
	return min(m.current, cmp.Or(m.previous, m.current))
}
