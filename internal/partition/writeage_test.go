package partition

import (
	"testing"
	"time"
)

func TestLongerWindowDoesNotMoveDedupHorizonBack(t *testing.T) {
	var horizon dedupHorizon
	for _, step := range []struct{ now, window, expected time.Duration }{
		{0, time.Minute, -time.Minute},
		{10 * time.Second, time.Second, 9 * time.Second},
		{20 * time.Second, time.Minute, 9 * time.Second},
		{80 * time.Second, time.Minute, 20 * time.Second},
	} {
		horizon.advance(step.now, step.window)
		if horizon.time != step.expected {
			t.Errorf("horizon at %v = %v; expected %v", step.now, horizon.time, step.expected)
		}
	}
}
