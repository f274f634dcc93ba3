package buffer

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
	size                                      int64
}

// drainEstimator divides the uploaded bytes by their service time. Concurrent uploads share the bandwidth,
// so each is charged an equal part of the elapsed time. The result therefore depends neither on their
// number nor on whether they end together, and one upload is enough for it.
//
// The nodes share a slow store in proportion to what they lead. Service time is therefore weighted by ledShare,
// and the rate follows a moved leadership at once, instead of after drainWindow.
type drainEstimator struct {
	// ledShare is 0 until the node first leads, which counts as 1.
	ledShare    float64
	uploadCount int
	// pendingSize and pendingServiceTime are the sums over the uploads in progress.
	pendingSize        int64
	pendingServiceTime time.Duration
	releaseTime        time.Duration
	// serviceTime is what an upload that had always run would have been charged at updateTime.
	serviceTime, updateTime time.Duration
	samples                 []drainSample
	total                   drainSample
	longestDuration         time.Duration
	// stallTime is the time from which rate is unknown.
	stallTime time.Duration
}

type drainSample struct {
	endTime, duration    time.Duration
	size, serviceSeconds float64
	// isStoreActive is set if the buffer had a release in the second half of the upload.
	isStoreActive bool
}

func (s drainSample) getRate() float64 { return s.size / s.serviceSeconds }

// getWeightedTime returns the service time since updateTime.
func (e *drainEstimator) getWeightedTime(now time.Duration) time.Duration {
	return time.Duration(float64(now-e.updateTime) * cmp.Or(e.ledShare, 1))
}

func (e *drainEstimator) changeLedShare(now time.Duration, share float64) {
	e.changeUploadCount(now, 0)
	e.ledShare = share
}

func (e *drainEstimator) changeUploadCount(now time.Duration, change int) {
	share := e.getWeightedTime(now) / time.Duration(max(e.uploadCount, 1))
	e.serviceTime += share
	e.pendingServiceTime += share * time.Duration(e.uploadCount)
	e.updateTime = now
	e.uploadCount += change
}

func (e *drainEstimator) startUpload(now time.Duration, size int64) Upload {
	e.pendingSize += size
	e.changeUploadCount(now, 1)
	return Upload{startTime: now, startServiceTime: e.serviceTime, stallTimeout: e.getStallTimeout(), size: size}
}

func (e *drainEstimator) getStallTimeout() time.Duration {
	return max(minimumStallTimeout, 2*e.longestDuration)
}

// addRelease records that some partition has drained, so a late upload of this node is not an outage.
func (e *drainEstimator) addRelease(now time.Duration) {
	e.releaseTime = now
	if now < e.stallTime {
		e.stallTime = max(e.stallTime, now+minimumStallTimeout)
	}
}

func (e *drainEstimator) removeUpload(now time.Duration, upload Upload) {
	e.changeUploadCount(now, -1)
	e.pendingSize -= upload.size
	e.pendingServiceTime -= e.serviceTime - upload.startServiceTime
}

// getServiceTime returns what upload has been charged at updateTime.
func (e *drainEstimator) getServiceTime(upload Upload) time.Duration {
	return max(e.serviceTime-upload.startServiceTime, time.Millisecond)
}

// endUpload restarts the estimate after a failure, because an outage says nothing about the rate after it.
func (e *drainEstimator) endUpload(now time.Duration, upload Upload, isStored bool) {
	e.removeUpload(now, upload)
	if !isStored || now >= e.stallTime {
		e.samples, e.stallTime = e.samples[:0], 0
	}
	if !isStored {
		return
	}
	duration := now - upload.startTime
	if len(e.samples) == 0 && duration > upload.stallTimeout {
		e.longestDuration = duration // It has outlasted an outage, unless the next one is as slow.
		return
	}
	serviceTime := e.getServiceTime(upload)
	isStoreActive := now-e.releaseTime < duration/2
	e.samples = append(e.samples, drainSample{
		now, duration, float64(upload.size), serviceTime.Seconds(), isStoreActive,
	})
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
	e.total, e.stallTime = total, now+e.getStallTimeout()
	slowest := slices.MinFunc(e.samples, func(a, b drainSample) int { return cmp.Compare(a.getRate(), b.getRate()) })
	others := drainSample{
		size: total.size - slowest.size, serviceSeconds: total.serviceSeconds - slowest.serviceSeconds,
	}
	if len(e.samples) > 1 && !slowest.isStoreActive && others.getRate() > outlierFactor*slowest.getRate() {
		e.total = others
	}
}

// getRate returns bytes per second. It is unknown before the first upload and during an outage.
func (e *drainEstimator) getRate(now time.Duration) (rate float64, isKnown bool) {
	if now >= e.stallTime {
		return 0, false
	}
	// Late uploads lower the rate to what it would be if they all ended now.
	pendingSeconds := e.pendingServiceTime.Seconds()
	if e.uploadCount > 0 {
		pendingSeconds += e.getWeightedTime(now).Seconds()
	}
	bound := (e.total.size + float64(e.pendingSize)) / (e.total.serviceSeconds + pendingSeconds)
	return min(e.total.getRate(), bound) * cmp.Or(e.ledShare, 1), true
}
