package partition

import (
	"testing"
	"time"
)

func TestRoundsArePacedOnlyUnderLoad(t *testing.T) {
	const latency = 2 * time.Millisecond
	for _, test := range []struct {
		submissionsPerMillisecond int
		isPaced                   bool
	}{{1, false}, {10, true}} {
		var pacer roundPacer
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			pacer.addSubmissions(now, test.submissionsPerMillisecond)
			pacer.latency.Add(latency)
			if now%(10*time.Millisecond) == 0 {
				pacer.latency.Add(time.Second)
			}
		}
		interval := time.Duration(pacer.interval.Load())
		if (interval > 0) != test.isPaced || interval > latency*2/3 {
			t.Errorf("%+v: interval is %v", test, interval)
		}
	}
}
