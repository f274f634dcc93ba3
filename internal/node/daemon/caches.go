package daemon

import (
	"context"
	"math"
	"time"

	"github.com/qcommit/qcommit/internal/node"
)

const (
	// The default memory cache holds about 25 s of typical commits at cachedWriteRate writes per second. Each
	// further one adds cachePerWriteRate, up to maxExtraCacheSize.
	cachedWriteRate   = 13_000
	cachePerWriteRate = 38 << 10
	maxExtraCacheSize = 768 << 20
)

// getExtraCacheSize returns the spare memory that the memory cache may take at writeRate writes per second.
// Otherwise a higher rate would also send a larger share of the tail reads to the disk, where each costs three times as
// much and delays the syncs. See journal/cpu-per-commit.md.
func (o *Options) getExtraCacheSize(writeRate float64) int64 {
	size := max(0, writeRate-cachedWriteRate) * cachePerWriteRate
	return min(int64(min(size, maxExtraCacheSize)), o.SpareMemorySize/8)
}

// getMaxExtraCacheSize bounds the results of getExtraCacheSize.
func (o *Options) getMaxExtraCacheSize() int64 { return o.getExtraCacheSize(math.Inf(1)) }

// adjustCaches returns when ctx ends.
func (o *Options) adjustCaches(ctx context.Context, running *node.Node) {
	for ticks := time.Tick(releaseInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			running.SetExtraCacheSize(o.getExtraCacheSize(running.GetWriteRate()))
		}
	}
}
