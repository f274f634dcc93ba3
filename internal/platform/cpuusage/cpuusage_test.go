package cpuusage

import (
	"testing"
	"time"
)

func TestUtilizationIsRelativeToTheAvailableTime(t *testing.T) {
	previous := sample{time: time.Unix(10, 0), used: 5, idle: map[int64]float64{0: 100, 1: 100, 2: 100, 3: 100}}
	for name, test := range map[string]struct {
		idle      map[int64]float64
		coreCount int
		expected  float64
	}{
		"own machine":      {map[int64]float64{0: 100, 1: 101, 2: 101, 3: 101}, 4, 0.25},
		"other processes":  {map[int64]float64{0: 100, 1: 100, 2: 100, 3: 100.5}, 4, 0.8},
		"kernel work":      {map[int64]float64{0: 100, 1: 100.5, 2: 101, 3: 101}, 4, 0.375},
		"quota":            {map[int64]float64{0: 100, 1: 101, 2: 101, 3: 101}, 1, 1},
		"changed affinity": {map[int64]float64{0: 100, 1: 101}, 4, 0.5},
	} {
		current := sample{time: time.Unix(11, 0), used: 6, idle: test.idle}
		if actual := getUtilization(previous, current, test.coreCount); actual != test.expected {
			t.Errorf("%s: the utilization is %v, expected %v", name, actual, test.expected)
		}
	}
}
