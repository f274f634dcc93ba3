package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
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
		"acknowledged, at least %d per second",
		permittedRate, usedShare, throttledShare, commitShare, slices.Min(counts))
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
				runConfiguredLoad(t, func(s *settings) { s.BufferLimit, s.MemtableSize = 16<<20, 64<<10 },
					func(l *steadyLoad) { l.requireProportionalProgress(t, method, share) })
			})
		}
	}
}

// A merge that started again after a failed call would never end, because each of its GETs fails once.
func TestErasureKeepsItsProgressThroughFailedCalls(t *testing.T) {
	runConfiguredLoad(t, useLargeBuffer, func(l *steadyLoad) {
		s := &scenario{client: l.newClient()}
		s.timeout = time.Second
		deletion := s.createTransientSession()
		l.runFor(2 * time.Second)
		s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
		oldKeys, failureTimes := s.listKeys(format.ObjectPrefix), map[string]time.Duration{}
		l.store.intercept = func(call storeCall) storeOutcome {
			if call.method != "get" || !strings.HasSuffix(call.key, ".data") || !slices.Contains(oldKeys, call.key) {
				return storeOutcome{}
			}
			isRetry := l.store.scheduler.Elapsed()-failureTimes[call.key] < 500*time.Millisecond
			if !isRetry {
				failureTimes[call.key] = l.store.scheduler.Elapsed()
			}
			return storeOutcome{isFailure: !isRetry}
		}
		s.requireWrite(deletion)
		l.sleep(l.settings.EraseDeadline + time.Second)
		s.checkEraseDeadline(s.collectRemovals())
	})
}
