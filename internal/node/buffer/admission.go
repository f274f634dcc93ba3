package buffer

import (
	"math"
	"time"
)

const (
	// The rate differs from the drain rate by rateSlope per unit of fill above or below targetFill.
	rateSlope = 0.35
	// From bridgeFill on, the rate of unfinished uploads replaces an unknown drain rate after minProgressDuration.
	minProgressDuration = 400 * time.Millisecond
	// Below targetFill the rate applies only after startDelay. Meanwhile the other nodes pass throttleFill
	// too, which they might not once the fill has stopped rising.
	startDelay = 3 * time.Second
	// The rate never uses up the free space in less than this many seconds.
	headroomSeconds = 0.5
	// A node with almost no drain of its own may still fill the buffer in this many seconds.
	slowestFillSeconds = 2000

	// A smaller fall of the fill may come from a change of the free disk space.
	minReleaseFill = 0.001
	// slowestFillSeconds and minReleaseFill refer to at most this many bytes, because neither the rates nor the
	// releases grow with the disk.
	maxScaledLimit = 4 << 30

	// burstSeconds sizes the token bucket, in seconds of its rate. It keeps the tokens that accrue while
	// a refused SDK backs off, which takes up to 63 ms the first time and 125 ms the second.
	burstSeconds      = 0.2
	minimumRetryDelay = 5 * time.Millisecond
	maximumRetryDelay = 250 * time.Millisecond

	// From throttleFill on, a session grows to at most sessionShare of the limit. A client that holds
	// heavyClientShare of the limit is refused heavyClientMargin before the others.
	sessionShare      = 0.25
	heavyClientShare  = 0.125
	heavyClientMargin = 0.01
)

// admissionController decides which commits enter a node's buffer. It is not safe for concurrent use.
//
// Below half of the limit every commit is admitted. Above it a token bucket admits about the measured
// drain rate, and at the limit nothing. The buffer drains in large releases, so the rate depends on
// the recent peak of the fill and not on its current value. journal/admission.md has the measurements.
type admissionController struct {
	limit    float64
	fill     float64 // as last reported, plus the commits admitted since
	peak     peakTracker
	drain    drainEstimator
	progress uploadProgress
	clients  clientUsage
	// These are the arguments of the last Update.
	reportedFill float64
	drainedBytes int64

	isThrottling bool
	throttleTime time.Duration // when isThrottling was set
	tokenBucket
}

// newAdmissionController returns the admissionController of an empty buffer of limitBytes, which must be positive.
func newAdmissionController(limitBytes int64) *admissionController {
	return &admissionController{limit: float64(limitBytes)}
}

// SetLimit changes the limit, which must stay positive.
func (c *admissionController) SetLimit(limitBytes int64) { c.limit = float64(limitBytes) }

// Update reports the buffer's fill, where 1 is the limit, and the cumulative bytes released by the
// partitions that this node leads. The owner calls it every 100 ms and after each release.
func (c *admissionController) Update(now time.Duration, fill float64, drainedBytes int64) {
	c.refillTokens(now)
	releasedBytes := max(0, drainedBytes-c.drainedBytes)
	c.drainedBytes = drainedBytes
	if (c.reportedFill-fill)*c.limit > minReleaseFill*min(c.limit, maxScaledLimit) {
		c.drain.addRelease(now)
	}
	c.fill, c.reportedFill = fill, fill
	c.clients.releaseBytes(float64(releasedBytes), fill*c.limit)
	c.peak.advanceWindow(now, max(time.Second, c.drain.longestDuration*3/2))
	c.peak.addFill(fill)
}

// SetLedShare reports the fraction of the cluster's sessions that this node leads.
func (c *admissionController) SetLedShare(now time.Duration, share float64) {
	if share > 0 && share != c.drain.ledShare {
		c.refillTokens(now)
		c.drain.changeLedShare(now, share)
	}
}

// CancelUpload replaces EndUpload after the end of a leadership, which says nothing about the store.
func (c *admissionController) CancelUpload(now time.Duration, upload Upload) {
	c.refillTokens(now)
	c.drain.removeUpload(now, upload)
}

// IsThrottling reports whether the token bucket is in use.
func (c *admissionController) IsThrottling() bool { return c.isThrottling }

// IsLightClient reports whether the client with clientKey holds so little of the buffer that it is served first.
func (c *admissionController) IsLightClient(clientKey uint64) bool {
	return c.clients.isLight(c.clients.getBytes(clientKey))
}

// StartUpload reports the start of an attempt to upload size bytes of the buffer. EndUpload must follow.
func (c *admissionController) StartUpload(now time.Duration, size int64) Upload {
	return c.drain.startUpload(now, size)
}

// AddProgress reports that the store has received size more bytes of the unfinished uploads.
func (c *admissionController) AddProgress(now time.Duration, size float64) {
	c.refillTokens(now)
	c.progress.addBytes(now, size)
}

// getDrainRate lets a full buffer admit commits as soon as the store returns, instead of after a whole upload.
func (c *admissionController) getDrainRate(now time.Duration) (rate float64, isKnown bool) {
	if rate, isKnown = c.drain.getRate(now); isKnown || c.peak.getPeak() < bridgeFill {
		return rate, isKnown
	}
	return c.progress.getRate(now, minProgressDuration)
}

// EndUpload reports the result of upload.
func (c *admissionController) EndUpload(now time.Duration, upload Upload, isStored bool) {
	c.refillTokens(now)
	c.drain.endUpload(now, upload, isStored)
}

// ChargeOverhead charges the bytes that admitted commits take beyond the size that Admit was given.
func (c *admissionController) ChargeOverhead(size int64) {
	if c.fill >= nearlyEmptyFill {
		c.tokens -= float64(size)
	}
}

// getMaxFill returns the fill at which nothing is admitted.
func (c *admissionController) getMaxFill(now time.Duration) float64 {
	if now < c.drain.stallTime {
		return 1 // The commit path needs no division.
	}
	if _, isDraining := c.getDrainRate(now); isDraining {
		return 1
	}
	return stalledFill
}

// Admit charges a commit of size bytes, or returns how long to wait before another attempt.
// sessionBytes is the unflushed size of its session, clientKey identifies its sender, and quorumFill
// is the fill of the fullest follower that its quorum needs.
//
// The decision does not depend on size, except for the session's share, so a large commit is not
// starved by small ones. The buffer can exceed its limit by one commit.
func (c *admissionController) Admit(
	now time.Duration, size, sessionBytes int64, clientKey uint64, quorumFill float64,
) (retryAfter time.Duration, ok bool) {
	c.peak.addFill(max(c.fill, quorumFill))
	rate := c.refillTokens(now)
	fill, clientBytes := max(c.fill, quorumFill), c.clients.getBytes(clientKey)
	maxFill := c.getMaxFill(now)
	if fill >= maxFill ||
		fill >= throttleFill && sessionBytes > 0 && float64(sessionBytes+size) > sessionShare*c.limit ||
		fill >= maxFill-heavyClientMargin && clientBytes >= heavyClientShare*c.limit {
		return maximumRetryDelay, false
	}
	if fill >= nearlyEmptyFill && !math.IsInf(rate, 1) {
		if delay := c.getRetryDelay(rate, c.clients.isLight(clientBytes)); delay > 0 {
			return delay, false
		}
		c.tokens -= float64(size)
	}
	c.fill += float64(size) / c.limit
	c.clients.addBytes(clientKey, float64(size))
	return 0, true
}

// refillTokens returns the current rate.
func (c *admissionController) refillTokens(now time.Duration) float64 {
	rate := c.updateRate(now)
	c.addTokens(now, rate)
	return rate
}

// updateRate starts or ends throttling, and returns bytes per second.
func (c *admissionController) updateRate(now time.Duration) float64 {
	peak := min(c.peak.getPeak(), 1)
	if !c.isThrottling {
		c.throttleTime = now
	}
	c.isThrottling = peak > throttleFill || c.isThrottling && peak >= unthrottleFill
	if !c.isThrottling {
		return math.Inf(1)
	}
	headroomRate := max(0, 1-c.fill) * c.limit / headroomSeconds
	drainRate, isKnown := c.getDrainRate(now)
	if !isKnown {
		return headroomRate // nothing drains, so refusing early would only shorten the service
	}
	if now-c.throttleTime < startDelay && peak < targetFill {
		return headroomRate
	}
	drainRate = max(drainRate, min(c.limit, maxScaledLimit)/slowestFillSeconds)
	factor := 1 + rateSlope*(targetFill-peak)
	return min(drainRate*factor, headroomRate)
}

// peakTracker holds the highest fill of the current and the previous window.
type peakTracker struct {
	current, previous float64
	windowStart       time.Duration
}

func (p *peakTracker) advanceWindow(now, window time.Duration) {
	if now-p.windowStart >= window {
		p.previous, p.current, p.windowStart = p.current, 0, now
	}
}

func (p *peakTracker) addFill(fill float64) { p.current = max(p.current, fill) }

func (p *peakTracker) getPeak() float64 { return max(p.current, p.previous) }
