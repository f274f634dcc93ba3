package admission

import (
	"math"
	"time"
)

const (
	// The admitted rate equals the drain rate at the target drain time. It differs by backlogRateSlope per multiple of
	// the target, down to minBacklogRateFactor.
	backlogRateSlope     = 0.5
	minBacklogRateFactor = 0.5
)

// Backlog describes the unflushed writes of a partition.
type Backlog struct {
	Size int64
	// Age is that of the oldest write.
	Age time.Duration
	// TargetDrainTime is positive.
	TargetDrainTime time.Duration
}

// BacklogLimiter bounds the time in which one partition's backlog drains, which is how long a removal waits for its
// flush. Only successful uploads start the throttling, and only if they are slower than the commits: neither an outage
// nor the drain after it does. The zero value is valid. It is not safe for concurrent use.
type BacklogLimiter struct {
	tokenBucket
	drain drainEstimator
	// slowSince is 0, or the end of the first of the consecutive slow uploads.
	slowSince time.Duration
	isLimited bool
	// rate is in bytes per second. It applies while IsThrottling.
	rate float64
}

// StartUpload reports the start of an attempt to upload size bytes. EndUpload must follow.
func (l *BacklogLimiter) StartUpload(now time.Duration, size int64) Upload {
	return l.drain.startUpload(now, size)
}

// EndUpload reports the result of upload, and adapts the rate to backlog.
func (l *BacklogLimiter) EndUpload(now time.Duration, upload Upload, isStored bool, backlog Backlog) {
	l.addTokens(now, l.getRate(now))
	l.drain.endUpload(now, upload, isStored)
	if !isStored || upload.size == 0 {
		l.slowSince = 0
		return
	}
	uploadRate := float64(upload.size) / l.drain.getServiceTime(upload).Seconds()
	drainRate, isKnown := l.drain.getRate(now)
	if !isKnown {
		drainRate = uploadRate
	}
	size := float64(backlog.Size)
	switch {
	// A backlog that drains in less than its age has arrived more slowly than it drains.
	case size/max(uploadRate, drainRate) <= max(backlog.TargetDrainTime, backlog.Age).Seconds():
		l.slowSince = 0
	case l.slowSince == 0:
		l.slowSince = now
	// An earlier upload may have waited for the same outage as the first, or precede the burst that caused the backlog.
	case upload.startTime >= l.slowSince:
		l.isLimited = true
	}
	targetRatio := size / drainRate / backlog.TargetDrainTime.Seconds()
	l.isLimited = l.isLimited && 2*targetRatio >= 1
	l.rate = drainRate * max(minBacklogRateFactor, 1+backlogRateSlope*(1-targetRatio))
}

// IsThrottling reports whether the token bucket is in use. It is not while the store is down.
func (l *BacklogLimiter) IsThrottling(now time.Duration) bool {
	return l.isLimited && now < l.drain.stallTime
}

func (l *BacklogLimiter) getRate(now time.Duration) float64 {
	if l.IsThrottling(now) {
		return l.rate
	}
	return math.Inf(1)
}

// GetRetryDelay returns how long a commit must wait, or 0. The caller passes each admitted commit to ChargeBytes.
func (l *BacklogLimiter) GetRetryDelay(now time.Duration, isLightClient bool) time.Duration {
	rate := l.getRate(now)
	l.addTokens(now, rate)
	return l.getRetryDelay(rate, isLightClient)
}

// ChargeBytes charges size bytes that enter the backlog.
func (l *BacklogLimiter) ChargeBytes(size int64) { l.tokens -= float64(size) }
