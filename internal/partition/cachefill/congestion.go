package cachefill

import (
	"math"
	"time"
)

// journal/saturated-nodes.md has the measurements behind these values.
const (
	// A node is congested if replication takes congestionFactor times its recent mean for longer than maxBurstDuration.
	congestionFactor = 2
	maxBurstDuration = 500 * time.Millisecond
	// congestionMemory is the time constant of that mean, and the time for which a congestion counts after its end.
	congestionMemory = 12 * time.Second
)

// congestion detects that a node has no spare capacity, as after a failover at peak load. A lasting latency becomes
// the new mean, so every congestion ends. The zero value is valid.
type congestion struct {
	// sampleSum and sampleCount describe the window since windowStart.
	sampleSum, windowStart time.Duration
	sampleCount            int
	meanSeconds            float64
	// lastNormalTime is the end of the last window with a normal latency.
	lastNormalTime, endTime time.Duration
}

func (c *congestion) recordLatency(latency time.Duration) {
	c.sampleSum += latency
	c.sampleCount++
}

func (c *congestion) finishWindow(now time.Duration) {
	var seconds float64
	if c.sampleCount > 0 {
		seconds = c.sampleSum.Seconds() / float64(c.sampleCount)
		weight := 1 - math.Exp(-(now-c.windowStart).Seconds()/congestionMemory.Seconds())
		if c.meanSeconds == 0 {
			weight = 1
		}
		c.meanSeconds += weight * (seconds - c.meanSeconds)
	}
	c.sampleSum, c.sampleCount, c.windowStart = 0, 0, now
	if seconds <= congestionFactor*c.meanSeconds {
		c.lastNormalTime = now
	} else if now-c.lastNormalTime >= maxBurstDuration {
		c.endTime = now + congestionMemory
	}
}

func (c *congestion) isActive(now time.Duration) bool { return now < c.endTime }
