package partition

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/experiment"
	"github.com/qcommit/qcommit/internal/platform/median"
)

// journal/data-plane.md has the measurements behind these values.
const (
	// Below minPacedRate submissions per second, each can have a replication round of its own.
	minPacedRate = 2000
	// roundShare is the interval between rounds as a share of the median replication latency.
	roundShare       = 0.4
	maxRoundInterval = 1500 * time.Microsecond
	// Above maxDirectAckRate response packets per second, tripling them costs more than the hop that it saves.
	maxDirectAckRate = 3000
	rateWindow       = 50 * time.Millisecond
)

// roundPacer bounds a node's packets. A round costs the same packets and syncs however many commits it
// has, so a busy node starts only a few per replication latency.
type roundPacer struct {
	// interval is a time.Duration that any task may read.
	interval        atomic.Int64
	limitsDirectAck bool
	latency         median.Estimator

	windowStart                    time.Duration
	submissionCount, responseCount int
}

// GetRoundInterval implements backend.Backend.
func (m *Manager) GetRoundInterval() time.Duration { return time.Duration(m.pacer.interval.Load()) }

func (r *roundPacer) addSubmissions(now time.Duration, submissions []backend.Submission) {
	if elapsed := now - r.windowStart; elapsed >= rateWindow {
		var interval time.Duration
		if float64(r.submissionCount) > minPacedRate*elapsed.Seconds() {
			interval = min(time.Duration(roundShare*float64(r.latency.Get())), maxRoundInterval)
		}
		if experiment.RoundInterval != nil {
			interval = *experiment.RoundInterval
		}
		r.interval.Store(int64(interval))
		r.limitsDirectAck = experiment.OmitsDirectAck || float64(r.responseCount) > maxDirectAckRate*elapsed.Seconds()
		r.windowStart = now
		r.submissionCount, r.responseCount = 0, 0
	}
	var clientBits uint64
	for _, submission := range submissions {
		if len(submission.Writes) > 0 && submission.Writes[0].ClientID != 0 {
			clientBits |= 1 << (submission.Writes[0].ClientID % 61)
		}
	}
	r.submissionCount += len(submissions)
	r.responseCount += bits.OnesCount64(clientBits)
}
