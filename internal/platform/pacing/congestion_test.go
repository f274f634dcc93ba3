package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const testWindow = 50 * time.Millisecond

// recordWindows returns for how much of duration the node was congested.
func recordWindows(congestion *Congestion, latency, duration time.Duration) (congestedTime time.Duration) {
	for range duration / testWindow {
		congestion.RecordLatency(latency)
		congestion.FinishWindow(testWindow, true)
		if congestion.isCongested.Load() {
			congestedTime += testWindow
		}
	}
	return congestedTime
}

func TestCongestionEndsAlthoughLatencyStaysHigh(t *testing.T) {
	for _, test := range []struct{ before, after, minTime, maxTime time.Duration }{
		{time.Second, time.Second, 0, 0},
		{10 * time.Millisecond, 19 * time.Millisecond, 0, 0},
		{10 * time.Millisecond, 40 * time.Millisecond, 4 * time.Second, 5 * time.Second},
		{time.Millisecond, time.Second, 8 * time.Second, 9 * time.Second},
	} {
		var congestion Congestion
		actual := recordWindows(&congestion, test.before, time.Minute)
		actual += recordWindows(&congestion, test.after, time.Minute)
		if actual < test.minTime || actual > test.maxTime {
			t.Errorf("%+v: the node was congested for %v", test, actual)
		}
	}
}

func TestPacerYieldsDuringCongestion(t *testing.T) {
	for name, test := range map[string]struct {
		expected time.Duration
		prepare  func(*Schedule, *Congestion)
	}{
		"keeps its rate after the original deadline": {3 * time.Second, func(*Schedule, *Congestion) {}},
		"removed limit": {0, func(schedule *Schedule, _ *Congestion) { schedule.RemoveLimit() }},
		"may not yield": {time.Second, func(_ *Schedule, congestion *Congestion) {
			congestion.RecordLatency(time.Second)
			congestion.FinishWindow(testWindow, false)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var congestion Congestion
			recordWindows(&congestion, time.Millisecond, time.Minute)
			recordWindows(&congestion, time.Second, testWindow)
			schedule := NewSchedule(sched.NewSystemRuntime(), testRate, 3*time.Second/2)
			test.prepare(schedule, &congestion)
			timer := time.AfterFunc(2*time.Second, func() { congestion.FinishWindow(testWindow, true) })
			defer timer.Stop()
			actual := measureWork(NewPacer(WithSchedule(WithCongestion(t.Context(), &congestion), schedule)))
			if actual.Round(time.Second/2) != test.expected {
				t.Errorf("%s: the work took %v, expected %v", name, actual, test.expected)
			}
		})
	}
}
