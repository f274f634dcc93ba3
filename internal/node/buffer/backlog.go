package buffer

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
	// SealedCount is the number of sealed memtables, each of which takes one upload.
	SealedCount int
	// Age is that of the oldest write.
	Age time.Duration
	// TargetDrainTime is positive.
	TargetDrainTime time.Duration
}

// isGrowing reports whether the backlog exceeds its target at drainRate. One that drains in less than its age has
// arrived more slowly than it drains.
func (b Backlog) isGrowing(drainRate float64) bool {
	return float64(b.Size)/drainRate > max(b.TargetDrainTime, b.Age).Seconds()
}

// BacklogLimiter bounds the time in which one partition's backlog drains, which is how long a removal waits for its
// flush. Only advancing uploads start the throttling, and only if they are slower than the commits: an outage does
// not, but a slow drain after it can. The zero value is valid. It is not safe for concurrent use.
type BacklogLimiter struct {
	tokenBucket
	drain    drainEstimator
	progress uploadProgress
	// progressStallTime is set by ExtendStallTime.
	progressStallTime time.Duration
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
	l.progress = uploadProgress{}
	if !isStored || upload.size == 0 {
		l.slowSince, l.progressStallTime = 0, 0
		return
	}
	uploadRate := float64(upload.size) / l.drain.getServiceTime(upload).Seconds()
	drainRate, isKnown := l.drain.getRate(now)
	if !isKnown {
		drainRate = uploadRate
	}
	if backlog.SealedCount > 0 {
		// The duration of a small upload may be only latency, and then an average one takes no longer.
		uploadRate *= max(1, float64(backlog.Size)/float64(backlog.SealedCount+1)/float64(upload.size))
	}
	switch {
	case !backlog.isGrowing(max(uploadRate, drainRate)):
		l.slowSince = 0
	case l.slowSince == 0:
		l.slowSince = now
	// An earlier upload may have waited for the same outage as the first, or precede the burst that caused the backlog.
	case upload.startTime >= l.slowSince:
		l.isLimited = true
	}
	l.adaptRate(drainRate, backlog)
}

// AddProgress reports that the store has received at most size more bytes of the unfinished uploads. It supplies the
// drain rate if those take so long that backlog would exceed its target before EndUpload has measured one.
func (l *BacklogLimiter) AddProgress(now time.Duration, size float64, backlog Backlog) {
	l.addTokens(now, l.getRate(now))
	l.ExtendStallTime(now)
	l.progress.addBytes(now, size)
	drainRate, isMeasured := l.progress.getRate(now, backlog.TargetDrainTime/2)
	if _, isKnown := l.drain.getRate(now); isKnown && l.isLimited || !isMeasured {
		return
	}
	l.isLimited = l.isLimited || backlog.isGrowing(drainRate)
	l.adaptRate(drainRate, backlog)
}

// ExtendStallTime reports the progress of any upload of the node, for which those of this partition may be waiting.
func (l *BacklogLimiter) ExtendStallTime(now time.Duration) {
	l.progressStallTime = now + minimumStallTimeout
}

// HasRecentProgress reports whether the store has recently been receiving an upload that its bandwidth limited.
func (l *BacklogLimiter) HasRecentProgress(now time.Duration) bool { return now < l.progressStallTime }

func (l *BacklogLimiter) adaptRate(drainRate float64, backlog Backlog) {
	targetRatio := float64(backlog.Size) / drainRate / backlog.TargetDrainTime.Seconds()
	l.isLimited = l.isLimited && 2*targetRatio >= 1
	l.rate = drainRate * max(minBacklogRateFactor, 1+backlogRateSlope*(1-targetRatio))
}

// IsThrottling reports whether the token bucket is in use. It is not while the store is down.
func (l *BacklogLimiter) IsThrottling(now time.Duration) bool {
	return l.isLimited && now < max(l.drain.stallTime, l.progressStallTime)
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
