package pacing

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// A burst has burstFactor times the mean request rate.
	burstFactor = 1.4
	// minBurstCount is the least number of requests in a window that starts a burst. Fewer would exceed burstFactor
	// by chance, and need no more processors than a node has to spare.
	minBurstCount = 100
)

// BurstDetector finds the periods in which a node receives many more requests than it did just before. Requests then
// queue for the processors, so work that can wait should wait. The mean follows a lasting increase, and so ends each
// burst within about timeouts.MeanRatePeriod: a longer delay would only move work to a time without more capacity.
// It is safe for concurrent use. See journal/latency-tail.md.
type BurstDetector struct {
	runtime sched.Runtime
	// endTime is a value of Runtime.Elapsed.
	endTime atomic.Int64
	// HandleStart, if set before the first request, is called at the start of each burst. It must not block.
	HandleStart func(isInBurst func() bool)

	mutex       sync.Mutex // guards the fields below
	windowStart time.Duration
	windowCount int
	// meanCount is the moving average of the requests per timeouts.BurstWindow.
	meanCount float64
}

// RecordRequests counts requests that have just arrived.
func (d *BurstDetector) RecordRequests(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.runtime.Elapsed()
	if elapsed := now - d.windowStart; elapsed >= timeouts.BurstWindow {
		weight := 1 - math.Exp(-float64(elapsed)/float64(timeouts.MeanRatePeriod))
		d.meanCount += weight * (float64(d.windowCount)*float64(timeouts.BurstWindow)/float64(elapsed) - d.meanCount)
		d.windowStart, d.windowCount = now, 0
	}
	d.windowCount += count
	if float64(d.windowCount) < max(minBurstCount, burstFactor*d.meanCount) {
		return
	}
	// The burst continues through one window that is below the threshold.
	previousEndTime := time.Duration(d.endTime.Swap(int64(d.windowStart + 3*timeouts.BurstWindow)))
	if previousEndTime <= now && d.HandleStart != nil {
		d.HandleStart(d.IsInBurst)
	}
}

// IsInBurst returns false for a nil receiver.
func (d *BurstDetector) IsInBurst() bool {
	return d != nil && d.runtime.Elapsed() < time.Duration(d.endTime.Load())
}
