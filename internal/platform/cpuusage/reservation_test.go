package cpuusage

import (
	"testing"
	"time"
)

func TestCoreIsSpareOnlyAtModerateLoadOnUnsharedProcessors(t *testing.T) {
	for name, test := range map[string]struct {
		usedCores, foreignCores float64
		coreCount               int
		expected                bool
	}{
		"moderate load":   {1.6, 0.2, 4, true},
		"low load":        {0.6, 0, 4, false},
		"high load":       {2.4, 0, 4, false},
		"another process": {1, minReservingCores, 4, false},
		"quota":           {1, 0, 3, false},
	} {
		idle := 100 + 2*(4-test.usedCores-test.foreignCores)/4
		previous := sample{time: time.Unix(10, 0), used: 5, idle: map[int64]float64{0: 100, 1: 100, 2: 100, 3: 100}}
		current := sample{
			time: time.Unix(12, 0), used: 5 + 2*test.usedCores,
			idle: map[int64]float64{0: idle, 1: idle, 2: idle, 3: idle},
		}
		if actual := hasSpareCore(previous, current, test.coreCount); actual != test.expected {
			t.Errorf("%s: hasSpareCore = %v; expected %v", name, actual, test.expected)
		}
	}
}
