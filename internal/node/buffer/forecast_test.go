package buffer

import (
	"math"
	"testing"
	"time"
)

func TestForecastOfSteadyBacklog(t *testing.T) {
	for _, test := range []struct {
		name                          string
		limit, growthRate, diskRate   int64
		expectedFull, expectedDrained int64
	}{
		// After 100 s, 200,000 bytes are buffered and 950,000 writable. They are 96% and 4% after 1,738 s more.
		{"disk", math.MaxInt64, 1000, 500, 1738, -1},
		{"limit", 500_001, 1000, 500, 280, -1},
		{"beyond the limit", 1000, 1000, 500, 0, -1},
		{"drain", math.MaxInt64, -800, -400, -1, 25},
		{"idle", math.MaxInt64, 0, 0, -1, -1},
	} {
		var forecast bufferForecast
		for second := range int64(101) {
			buffered, writable := 100_000+second*test.growthRate, 1_000_000-second*test.diskRate
			forecast.addSample(bufferSample{time.Duration(second) * time.Second, buffered, writable}, true)
		}
		getSeconds := func(seconds *int64) int64 {
			if seconds == nil {
				return -1
			}
			return *seconds
		}
		untilFull, untilDrained := forecast.predictSeconds(test.limit)
		if getSeconds(untilFull) != test.expectedFull || getSeconds(untilDrained) != test.expectedDrained {
			t.Errorf("%s: full in %d s and drained in %d s, expected %d and %d",
				test.name, getSeconds(untilFull), getSeconds(untilDrained), test.expectedFull, test.expectedDrained)
		}
	}
}
