package partition

import (
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/median"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// journal/data-plane.md and journal/saturated-nodes.md have the measurements behind these values.
// roundShare is the interval between rounds as a share of the median replication latency.
const roundShare = 0.4

// roundPacer bounds a node's packets. A round costs the same packets and syncs however many commits it
// has, so a busy node starts only a few per replication latency. A saturated node has a higher latency, and so
// spends less on rounds.
type roundPacer struct {
	// interval is a time.Duration that any task may read.
	interval atomic.Int64
	latency  median.Estimator

	windowStart     time.Duration
	submissionCount int
}

// GetRoundInterval implements backend.Backend.
func (s *Shard) GetRoundInterval() time.Duration { return time.Duration(s.pacer.interval.Load()) }

func (r *roundPacer) addSubmissions(now time.Duration, count int) {
	if elapsed := now - r.windowStart; elapsed >= timeouts.SubmissionRateWindow {
		interval := min(time.Duration(roundShare*float64(r.latency.Get())), timeouts.MaxRoundInterval)
		if time.Duration(r.submissionCount)*interval < elapsed {
			interval = 0 // Submissions are further apart than that, so waiting would rarely save a round.
		}
		r.interval.Store(int64(interval))
		r.windowStart = now
		r.submissionCount = 0
	}
	r.submissionCount += count
}
