package cachefill

import (
	"math"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// journal/saturated-nodes.md has the measurements behind these values.
// A node is congested if replication takes congestionFactor times its recent mean for longer than
// timeouts.LatencyBurst.
const congestionFactor = 2

// congestion detects that a node has no spare capacity, as after a failover at peak load. A lasting latency becomes
// the new mean, so every congestion ends. The zero value is valid, and it is safe for concurrent use.
type congestion struct {
	mutex sync.Mutex // guards the fields below
	// sampleSum and sampleCount describe the window since windowStart.
	sampleSum, windowStart time.Duration
	sampleCount            int
	meanSeconds            float64
	// lastNormalTime is the end of the last window with a normal latency.
	lastNormalTime, endTime time.Duration
}

func (c *congestion) recordLatency(latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sampleSum += latency
	c.sampleCount++
}

func (c *congestion) finishWindow(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var seconds float64
	if c.sampleCount > 0 {
		seconds = c.sampleSum.Seconds() / float64(c.sampleCount)
		weight := 1 - math.Exp(-(now-c.windowStart).Seconds()/timeouts.CongestionMemory.Seconds())
		if c.meanSeconds == 0 {
			weight = 1
		}
		c.meanSeconds += weight * (seconds - c.meanSeconds)
	}
	c.sampleSum, c.sampleCount, c.windowStart = 0, 0, now
	if seconds <= congestionFactor*c.meanSeconds {
		c.lastNormalTime = now
	} else if now-c.lastNormalTime >= timeouts.LatencyBurst {
		c.endTime = now + timeouts.CongestionMemory
	}
}

func (c *congestion) isActive(now time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now < c.endTime
}
