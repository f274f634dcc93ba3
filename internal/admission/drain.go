package admission

import (
	"slices"
	"time"
)

const (
	// The estimate covers the last drainWindow, and at least minimumWindowSamples releases.
	drainWindow          = 20 * time.Second
	minimumWindowSamples = 16
	// Releases within sampleInterval are one sample, which bounds the number of samples.
	sampleInterval = 200 * time.Millisecond
	// The store counts as down after twice the longest recent gap, but not before minimumStallTimeout.
	minimumStallTimeout = 15 * time.Second
)

// drainEstimator fits a line to the cumulative released bytes at the times of the releases. Unlike a
// moving average, its result does not decay between releases.
type drainEstimator struct {
	lastCounter int64
	totalBytes  int64
	samples     []drainSample
	rate        float64
	longestGap  time.Duration // between two samples
}

type drainSample struct {
	time       time.Duration
	totalBytes int64
}

// addSample returns the bytes released since the last call. A counter that decreases releases nothing.
func (e *drainEstimator) addSample(now time.Duration, counter int64) int64 {
	releasedBytes := max(0, counter-e.lastCounter)
	e.lastCounter = counter
	if releasedBytes == 0 {
		return 0
	}
	e.totalBytes += releasedBytes
	if len(e.samples) > 1 && e.isStalled(now) {
		e.samples = e.samples[:0] // an outage says nothing about the rate after it
	}
	if last := len(e.samples) - 1; last >= 0 && now-e.samples[last].time < sampleInterval {
		e.samples[last].totalBytes = e.totalBytes
	} else {
		e.samples = append(e.samples, drainSample{time: now, totalBytes: e.totalBytes})
	}
	for len(e.samples) > minimumWindowSamples && now-e.samples[0].time > drainWindow {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	if e.startsWithOutage() {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	e.fitLine()
	return releasedBytes
}

// startsWithOutage reports whether the first gap, which could not be compared with an earlier one,
// would count as an outage after the later ones.
func (e *drainEstimator) startsWithOutage() bool {
	last := len(e.samples) - 1
	if last < 2 || e.samples[last].time-e.samples[1].time < minimumStallTimeout {
		return false
	}
	var longestGap time.Duration
	for index := 2; index <= last; index++ {
		longestGap = max(longestGap, e.samples[index].time-e.samples[index-1].time)
	}
	return e.samples[1].time-e.samples[0].time > max(minimumStallTimeout, 2*longestGap)
}

func (e *drainEstimator) fitLine() {
	e.rate, e.longestGap = 0, 0
	if len(e.samples) < 2 {
		return
	}
	var sumX, sumY, sumXX, sumXY float64
	for index, sample := range e.samples[1:] {
		x, y := (sample.time - e.samples[0].time).Seconds(), float64(sample.totalBytes-e.samples[0].totalBytes)
		sumX, sumY, sumXX, sumXY = sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
		e.longestGap = max(e.longestGap, sample.time-e.samples[index].time)
	}
	count := float64(len(e.samples))
	e.rate = (count*sumXY - sumX*sumY) / (count*sumXX - sumX*sumX)
}

func (e *drainEstimator) isStalled(now time.Duration) bool {
	return now-e.samples[len(e.samples)-1].time > max(minimumStallTimeout, 2*e.longestGap)
}

// getRate returns bytes per second. It is unknown before the second release and during an outage.
func (e *drainEstimator) getRate(now time.Duration) (rate float64, isKnown bool) {
	return e.rate, len(e.samples) > 1 && !e.isStalled(now)
}
