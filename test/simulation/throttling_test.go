package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (l *steadyLoad) getHighestFill() (fill float64) {
	for _, m := range l.machines {
		fill = max(fill, m.node.Partitions().GetBufferUsage().Fill)
	}
	return fill
}

// requireProportionalProgress permits share of the calls with method that the load needs. The nodes must use most of
// those calls, send few others, acknowledge commits in proportion, and refuse the rest with buffer_full.
func (l *steadyLoad) requireProportionalProgress(t *testing.T, method string, share float64) {
	const baselineSeconds, measuredSeconds = 20, 60
	limit := l.store.getCallLimit(method)
	*limit = callLimit{}
	l.runFor(baselineSeconds * time.Second)
	permittedRate := share * float64(limit.acceptedCount) / baselineSeconds
	*limit = callLimit{callsPerSecond: permittedRate}
	l.runFor(time.Minute)
	*limit = callLimit{callsPerSecond: permittedRate}
	var counts []int
	acknowledgedCount := 0
	for range measuredSeconds {
		counts = append(counts, l.runAnsweredSecond())
		acknowledgedCount += counts[len(counts)-1]
	}
	commitShare := float64(acknowledgedCount) / measuredSeconds / loadCommitRate
	usedShare := float64(limit.acceptedCount) / measuredSeconds / permittedRate
	throttledShare := float64(limit.throttledCount) / float64(limit.acceptedCount+limit.throttledCount)
	t.Logf("%.1f calls/s are permitted and %.2f of them used, %.2f of the calls throttled, %.2f of the commits "+
		"acknowledged, at least %d per second", permittedRate, usedShare, throttledShare, commitShare, slices.Min(counts))
	if commitShare < share/2 || usedShare < 0.6 || throttledShare > 0.5 {
		l.fail("commitShare is %.2f, usedShare %.2f and throttledShare %.2f; expected at least %.2f, at least 0.6 "+
			"and at most 0.5", commitShare, usedShare, throttledShare, share/2)
	}
	for seconds := 0; l.getHighestFill() > 0.01; seconds++ {
		if seconds == 120 {
			l.fail("the fill is %.2f after %d s without commits, expected empty buffers", l.getHighestFill(), seconds)
		}
		l.sleep(time.Second)
	}
}

func TestFlushesUseTheCallsThatAThrottlingStorePermits(t *testing.T) {
	for _, method := range []string{"get", "put"} {
		for _, share := range []float64{0.2, 0.6} {
			t.Run(fmt.Sprintf("%s/%v", method, share), func(t *testing.T) {
				runConfiguredLoad(t, func(s *settings) { s.BufferLimit, s.MemtableSize = 8<<20, 64<<10 },
					func(l *steadyLoad) { l.requireProportionalProgress(t, method, share) })
			})
		}
	}
}
