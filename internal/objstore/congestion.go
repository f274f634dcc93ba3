package objstore

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Times and rates in this file are in units of the store's initial stall timeout.
const (
	// A transfer with a lower rate than expectedRate raises the scale in proportion.
	expectedRate    = 4 << 20
	maxTimeoutScale = 32
	scaleHalfLife   = 30
	// A smaller transfer says little about the rate, and never waits for another.
	minLargeSize = 1 << 20
	// From congestedScale on, congestedTransferCount large uploads run at once.
	congestedScale         = 8
	congestedTransferCount = 2
	transferSlotCount      = 1024
	// An upload that is stragglerFactor times slower than a concurrent one has a bad connection.
	stragglerFactor = 8
	// From slowScale on, a stall is no evidence of a hung call.
	slowScale = 2
	// At fastRate, the receiver's buffers drain in a quarter of the stall timeout.
	fastRate = 4 * socketBufferSize
)

// link is one direction of the path to the store. While it is congested, its timeouts are longer and
// its large uploads wait for each other: a restarted transfer would be no faster, and the bandwidth
// that it had used would be lost. journal/scale.md has the measurements.
//
// Only a transfer that advances slowly is evidence of congestion. A stalled one is not, so hung calls
// and outages leave the timeouts short.
type link struct {
	stallTimeout time.Duration
	slots        *semaphore.Weighted
	outages      *outageDetector
	// isFast is true if the last large transfer had fastRate, and no call has hung since.
	isFast atomic.Bool

	mutex     sync.Mutex // guards the fields below
	scale     float64
	scaleTime time.Time
	// finishRate and finishTime describe the last large transfer that succeeded.
	finishRate float64
	finishTime time.Time
}

func newLink(stallTimeout time.Duration, outages *outageDetector) *link {
	return &link{stallTimeout: stallTimeout, outages: outages, slots: semaphore.NewWeighted(transferSlotCount)}
}

// getTimeoutScale returns the factor of all timeouts.
func (l *link) getTimeoutScale() float64 { return l.raiseScale(1) }

func (l *link) raiseScale(minimum float64) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	decayed := l.scale * math.Exp2(-float64(now.Sub(l.scaleTime))/float64(scaleHalfLife*l.stallTimeout))
	l.scale, l.scaleTime = min(max(decayed, minimum), maxTimeoutScale), now
	return l.scale
}

// recordProgress notes that a running transfer has just advanced to size bytes. One that is younger
// than a timeout is dominated by latency.
func (l *link) recordProgress(size int, elapsed float64) {
	if elapsed >= 1 && size >= transferChunkSize {
		l.raiseScale(expectedRate * elapsed / float64(size))
	}
}

// recordSuccess lowers the scale to twice what a large transfer needed.
func (l *link) recordSuccess(size int, elapsed float64) {
	if size < minLargeSize {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.scale = min(l.scale, 2*expectedRate*elapsed/float64(size))
	l.finishRate, l.finishTime = float64(size)/elapsed, time.Now()
	l.isFast.Store(l.finishRate >= fastRate)
}

// isStraggler reports whether a much faster transfer has finished since startTime.
func (l *link) isStraggler(startTime time.Time, rate float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.finishTime.After(startTime) && stragglerFactor*rate < l.finishRate
}

// acquireSlot waits until a transfer of size bytes may start.
func (l *link) acquireSlot(ctx context.Context, size int) (release func(), err error) {
	if size < minLargeSize {
		return func() {}, nil
	}
	var weight int64 = 1
	if l.getTimeoutScale() >= congestedScale {
		weight = transferSlotCount / congestedTransferCount
	}
	return func() { l.slots.Release(weight) }, l.slots.Acquire(ctx, weight)
}
