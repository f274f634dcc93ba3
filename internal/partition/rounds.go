package partition

import (
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/median"
)

// journal/data-plane.md has the measurements behind these values.
const (
	// Below minPacedRate submissions per second, each can have a replication round of its own.
	minPacedRate = 2000
	// roundShare is the interval between rounds as a share of the median replication latency.
	roundShare       = 0.4
	maxRoundInterval = 1500 * time.Microsecond
	rateWindow       = 50 * time.Millisecond
)

// roundPacer bounds a node's packets. A round costs the same packets and syncs however many commits it
// has, so a busy node starts only a few per replication latency.
type roundPacer struct {
	// interval is a time.Duration that any task may read.
	interval atomic.Int64
	latency  median.Estimator

	windowStart     time.Duration
	submissionCount int
}

// GetRoundInterval implements backend.Backend.
func (m *Manager) GetRoundInterval() time.Duration { return time.Duration(m.pacer.interval.Load()) }

func (r *roundPacer) addSubmissions(now time.Duration, count int) {
	if elapsed := now - r.windowStart; elapsed >= rateWindow {
		var interval time.Duration
		if float64(r.submissionCount) > minPacedRate*elapsed.Seconds() {
			interval = min(time.Duration(roundShare*float64(r.latency.Get())), maxRoundInterval)
		}
		r.interval.Store(int64(interval))
		r.windowStart = now
		r.submissionCount = 0
	}
	r.submissionCount += count
}
