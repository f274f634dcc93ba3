package replication

import (
	"testing"
	"time"
)

func TestUtilizationFollowsTheLastWindow(t *testing.T) {
	var u utilization
	now := time.Duration(0)
	for _, busyTime := range []time.Duration{750 * time.Microsecond, 250 * time.Microsecond, time.Millisecond} {
		for range 2 * utilizationWindow / time.Millisecond {
			now += time.Millisecond
			u.addInterval(now-busyTime, now)
		}
		if expected := float64(busyTime) / float64(time.Millisecond); u.fraction != expected {
			t.Errorf("the utilization is %v, expected %v", u.fraction, expected)
		}
	}
}
