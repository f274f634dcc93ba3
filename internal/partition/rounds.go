package partition

import (
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/median"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// roundShare is the interval between rounds as a share of the queueing delay. journal/latency-tail.md and
// journal/saturated-nodes.md have the measurements.
const roundShare = 0.5

// roundPacer bounds a node's packets. A round costs the same packets and syncs however many commits it has, so a busy
// node collects commits for a part of the queueing delay: the median replication latency above the recent minimum.
// A saturated node thus spends less on rounds. A slow network or disk adds no wait, because none would shorten it.
type roundPacer struct {
	// interval is a time.Duration that any task may read.
	interval   atomic.Int64
	latency    median.Estimator
	minLatency recentMinimum

	windowStart     time.Duration
	submissionCount int
}

// GetRoundInterval implements backend.Backend.
func (s *Shard) GetRoundInterval() time.Duration { return time.Duration(s.pacer.interval.Load()) }

func (r *roundPacer) addLatency(now, latency time.Duration) {
	r.latency.Add(latency)
	r.minLatency.addSample(now, latency)
}

func (r *roundPacer) addSubmissions(now time.Duration, count int) {
	if elapsed := now - r.windowStart; elapsed >= timeouts.SubmissionRateWindow {
		queueingDelay := max(0, r.latency.Get()-r.minLatency.getMinimum())
		interval := min(time.Duration(roundShare*float64(queueingDelay)), timeouts.MaxRoundInterval)
		if time.Duration(r.submissionCount)*interval < elapsed {
			interval = 0 // Submissions are further apart than that, so waiting would rarely save a round.
		}
		r.interval.Store(int64(interval))
		r.windowStart = now
		r.submissionCount = 0
	}
	r.submissionCount += count
}
