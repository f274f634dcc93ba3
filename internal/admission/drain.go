package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The estimate covers the uploads of the last drainWindow, and at least minimumWindowSamples.
	drainWindow          = 10 * time.Second
	minimumWindowSamples = 4
	// An upload that is slower than the others by outlierFactor has waited for a hung call.
	outlierFactor = 3
	// The store counts as down after twice the longest recent upload, but not before minimumStallTimeout.
	minimumStallTimeout = 15 * time.Second
)

// Upload identifies an upload in progress.
type Upload struct {
	startTime, startServiceTime, stallTimeout time.Duration
}

// drainEstimator divides the uploaded bytes by their service time. Concurrent uploads share the bandwidth,
// so each is charged an equal part of the elapsed time. The result therefore depends neither on their
// number nor on whether they end together, and one upload is enough for it.
type drainEstimator struct {
	uploadCount int
	// serviceTime is what an upload that had always run would have been charged at updateTime.
	serviceTime, updateTime time.Duration
	samples                 []drainSample
	rate                    float64
	longestDuration         time.Duration
	// stallTime is the time from which rate is unknown.
	stallTime time.Duration
}

type drainSample struct {
	endTime, duration    time.Duration
	size, serviceSeconds float64
}

func (s drainSample) getRate() float64 { return s.size / s.serviceSeconds }

func (e *drainEstimator) changeUploadCount(now time.Duration, change int) {
	e.serviceTime += (now - e.updateTime) / time.Duration(max(e.uploadCount, 1))
	e.updateTime = now
	e.uploadCount += change
}

func (e *drainEstimator) startUpload(now time.Duration) Upload {
	e.changeUploadCount(now, 1)
	return Upload{startTime: now, startServiceTime: e.serviceTime, stallTimeout: e.getStallTimeout()}
}

func (e *drainEstimator) getStallTimeout() time.Duration {
	return max(minimumStallTimeout, 2*e.longestDuration)
}

// endUpload takes a size of 0 for a failure. An outage says nothing about the rate after it.
func (e *drainEstimator) endUpload(now time.Duration, upload Upload, size int64) {
	e.changeUploadCount(now, -1)
	if size == 0 || now >= e.stallTime {
		e.samples, e.stallTime = e.samples[:0], 0
	}
	if size == 0 {
		return
	}
	duration := now - upload.startTime
	if len(e.samples) == 0 && duration > upload.stallTimeout {
		e.longestDuration = duration // It has outlasted an outage, unless the next one is as slow.
		return
	}
	serviceTime := max(e.serviceTime-upload.startServiceTime, time.Millisecond)
	e.samples = append(e.samples, drainSample{now, duration, float64(size), serviceTime.Seconds()})
	for len(e.samples) > minimumWindowSamples && now-e.samples[0].endTime > drainWindow {
		e.samples = slices.Delete(e.samples, 0, 1)
	}
	e.updateRate(now)
}

func (e *drainEstimator) updateRate(now time.Duration) {
	var total drainSample
	e.longestDuration = 0
	for _, sample := range e.samples {
		total.size += sample.size
		total.serviceSeconds += sample.serviceSeconds
		e.longestDuration = max(e.longestDuration, sample.duration)
	}
	e.rate, e.stallTime = total.getRate(), now+e.getStallTimeout()
	slowest := slices.MinFunc(e.samples, func(a, b drainSample) int { return cmp.Compare(a.getRate(), b.getRate()) })
	others := drainSample{size: total.size - slowest.size, serviceSeconds: total.serviceSeconds - slowest.serviceSeconds}
	if len(e.samples) > 1 && others.getRate() > outlierFactor*slowest.getRate() {
		e.rate = others.getRate()
	}
}

// getRate returns bytes per second. It is unknown before the first upload and during an outage.
func (e *drainEstimator) getRate(now time.Duration) (rate float64, isKnown bool) {
	return e.rate, now < e.stallTime
}
