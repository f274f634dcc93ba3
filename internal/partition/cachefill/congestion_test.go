package cachefill

import (
	"testing"
	"time"
)

func TestCongestionIgnoresBurstsAndEndsAtAnyLatency(t *testing.T) {
	const window = 50 * time.Millisecond
	for _, test := range []struct{ latency, duration, minTime, maxTime time.Duration }{
		{19 * time.Millisecond, time.Hour, 0, 0},
		{time.Second, 400 * time.Millisecond, 0, 0},
		{40 * time.Millisecond, time.Second, 12 * time.Second, 13 * time.Second},
		{time.Second, time.Hour, 19 * time.Second, 21 * time.Second},
	} {
		var detector congestion
		var activeTime time.Duration
		for now := window; now < 2*time.Minute; now += window {
			latency := 10 * time.Millisecond
			if now > time.Minute && now <= time.Minute+test.duration {
				latency = test.latency
			}
			detector.recordLatency(latency)
			detector.finishWindow(now)
			if detector.isActive(now) {
				activeTime += window
			}
		}
		if activeTime < test.minTime || activeTime > test.maxTime {
			t.Errorf("%+v: the node was congested for %v", test, activeTime)
		}
	}
}
