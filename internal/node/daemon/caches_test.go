package daemon

import (
	"math"
	"testing"

	"github.com/qcommit/qcommit/internal/node"
)

func TestCacheTakesSpareMemoryOnlyAtHighRates(t *testing.T) {
	for _, test := range []struct{ systemSize, writeRate, expectedMiB int64 }{
		{64 << 30, cachedWriteRate, 0}, {64 << 30, cachedWriteRate + 1024, 38}, {64 << 30, 1e6, 768},
		{4 << 30, 1e6, 204}, {2 << 30, 1e6, 0},
	} {
		options := Options{Settings: node.GetDefaultSettings()}
		options.planMemory(math.MaxInt64, test.systemSize)
		if actual := options.getExtraCacheSize(float64(test.writeRate)) >> 20; actual != test.expectedMiB {
			t.Errorf("%+v: the cache may take %d MiB", test, actual)
		}
	}
}
