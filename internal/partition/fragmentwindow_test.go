package partition

import (
	"testing"
	"time"
)

func TestFragmentWindowFollowsQueueingDelay(t *testing.T) {
	var window fragmentWindow
	var now time.Duration
	// runRounds returns the size of the last round.
	runRounds := func(roundCount int, latency time.Duration) (size uint64) {
		for range roundCount {
			for size = 0; window.hasCapacity(); size++ {
				window.addFragment(size, now)
			}
			now += latency
			for index := range size {
				window.completeFragment(index, now)
			}
		}
		return size
	}
	for _, phase := range []struct {
		roundCount   int
		latency      time.Duration
		expectedSize uint64
	}{
		{30, 4 * time.Millisecond, maxWindowSize},
		{30, 10 * time.Millisecond, minWindowSize},
		{1100, 10 * time.Millisecond, maxWindowSize}, // The minimum of 4 ms has expired.
	} {
		if size := runRounds(phase.roundCount, phase.latency); size != phase.expectedSize {
			t.Fatalf("the window has %d fragments after %+v", size, phase)
		}
	}
}
