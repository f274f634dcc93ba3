package pacing

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	// A node is congested while its commits take congestionFactor times their recent mean.
	congestionFactor = 2
	// latencyTimeConstant is that of the mean. A constant higher latency is congestion for at most 0.7 times as long.
	latencyTimeConstant = 12 * time.Second
	// yieldTime is the pause after each step of background work on a congested node. It is far below the time after
	// which package objstore regards a transfer as stalled.
	yieldTime = 50 * time.Millisecond
)

// Congestion tells the Pacers of a node to yield while commits are much slower than usual, as in a burst or after
// a failover. The node then has all of its capacity for the backlog of requests. No sequence of latencies stays above
// twice its own mean, so background work cannot starve. The zero value is valid.
type Congestion struct {
	isCongested atomic.Bool

	// One task owns these fields, and calls the methods.
	sampleSum   time.Duration
	sampleCount int
	meanSeconds float64
}

// RecordLatency adds a sample to the current window.
func (c *Congestion) RecordLatency(latency time.Duration) {
	c.sampleSum += latency
	c.sampleCount++
}

// FinishWindow evaluates the samples of the last elapsed time. Without mayYield it only updates the mean.
func (c *Congestion) FinishWindow(elapsed time.Duration, mayYield bool) {
	if c.sampleCount == 0 {
		c.isCongested.Store(false)
		return
	}
	seconds := c.sampleSum.Seconds() / float64(c.sampleCount)
	c.sampleSum, c.sampleCount = 0, 0
	if c.meanSeconds == 0 {
		c.meanSeconds = seconds
	}
	c.meanSeconds += (1 - math.Exp(-elapsed.Seconds()/latencyTimeConstant.Seconds())) * (seconds - c.meanSeconds)
	c.isCongested.Store(mayYield && seconds > congestionFactor*c.meanSeconds)
}

type congestionKey struct{}

// WithCongestion returns a context whose paced work yields to the commits that congestion measures.
func WithCongestion(ctx context.Context, congestion *Congestion) context.Context {
	return context.WithValue(ctx, congestionKey{}, congestion)
}
