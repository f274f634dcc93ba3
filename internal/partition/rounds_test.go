package partition

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestRoundsArePacedByTheQueueingDelayAndOnlyUnderLoad(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		submissionsPerMillisecond             int
		minLatency, latency, expectedInterval time.Duration
	}{
		"rare submissions":      {1, millisecond, 2 * millisecond, 0},
		"queueing":              {10, millisecond, 2 * millisecond, millisecond / 2},
		"the same on slow disk": {10, 4 * millisecond, 5 * millisecond, millisecond / 2},
		"no queueing":           {10, 4 * millisecond, 4 * millisecond, 0},
		"saturation":            {10, millisecond, 50 * millisecond, timeouts.MaxRoundInterval},
	} {
		var pacer roundPacer
		pacer.addLatency(0, test.minLatency)
		for now := time.Duration(0); now < time.Second; now += millisecond {
			pacer.addSubmissions(now, test.submissionsPerMillisecond)
			pacer.addLatency(now, test.latency)
			if now%(10*millisecond) == 0 {
				pacer.addLatency(now, time.Second)
			}
		}
		if interval := time.Duration(pacer.interval.Load()); (interval - test.expectedInterval).Abs() > millisecond/10 {
			t.Errorf("%s: interval is %v; expected %v", name, interval, test.expectedInterval)
		}
	}
}

func TestMinimumLatencyExpiresAfterTwoPeriods(t *testing.T) {
	var minimum recentMinimum
	minimum.addSample(0, time.Millisecond)
	for index, expected := range []time.Duration{time.Millisecond, time.Second} {
		minimum.addSample(time.Duration(index+1)*(timeouts.MinimumLatencyPeriod+1), time.Second)
		if actual := minimum.getMinimum(); actual != expected {
			t.Errorf("minimum after %d periods is %v; expected %v", index+1, actual, expected)
		}
	}
}
