package peers

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestCatchUpSendsHalfOfTheFreeSpacePerInterval(t *testing.T) {
	const appendFill = 1.0 / 64
	var window CatchUpWindow
	var now time.Duration
	for reportedFill, expectedCount := range map[float64]int{0: 32, 0.75: 8, 0.99: 1, 1.1: 1} {
		now += timeouts.TickInterval
		count := 0
		for count < 100 && window.ReserveSpace(now, reportedFill, appendFill) {
			count++
		}
		if count != expectedCount {
			t.Errorf("%d appends left at a fill of %v, expected %d", count, reportedFill, expectedCount)
		}
	}
}
