package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A tenant's latency is evaluated every observationInterval, or every controlInterval while it has a limit.
	observationInterval = 40 * time.Millisecond
	controlInterval     = 10 * time.Millisecond
	// A limit starts after triggerIntervalCount consecutive intervals of overload, each of which ends with
	// at least minOverloadCount requests in flight. It ends releaseDelay after its last refusal.
	triggerIntervalCount = 2
	minOverloadCount     = 256
	releaseDelay         = 500 * time.Millisecond
	// At minConcurrencyLimit or below, latency is attributed to the disks and the network instead of the load.
	minConcurrencyLimit = 64
	// The target latency is 1.25 times that base latency plus queueDelay, or plus sharedQueueDelay if
	// another tenant was active within sharingWindow.
	queueDelay       = 15 * time.Millisecond
	sharedQueueDelay = time.Millisecond
	sharingWindow    = 2 * time.Second
	// A growing queue below minTriggerLatency may be the requests that clients resend after a failover.
	minTriggerLatency = 60 * time.Millisecond
	// maxStandingLatency bounds a queue that neither grows nor delays another tenant.
	maxStandingLatency = 500 * time.Millisecond
)

// Tenants holds the concurrency limits of one node. The zero value is ready, and safe for concurrent use.
// journal/overload.md has the measurements.
type Tenants struct {
	// mutex guards the fields below, and those of each Tenant that are not atomic.
	mutex       sync.Mutex
	tenants     map[string]*Tenant
	lastActive  *Tenant
	sharedUntil time.Duration
}

// Tenant counts the requests in flight of one token. It has no limit until they form a standing queue, so
// bursts and stalls pass. The limit then follows the concurrency at which latency meets its target, which
// bounds all queues between admission and response together.
type Tenant struct {
	// Unary is the tenant for the same token's requests that the node may forward. With one limit for both,
	// they could exclude the requests that other nodes forward in turn.
	Unary *Tenant

	name          string
	node          *Tenants
	inFlightCount atomic.Int64
	// limit is 0 while there is none.
	limit      atomic.Int64
	hasRefused atomic.Bool

	interval              interval
	baseLatency           time.Duration
	overloadIntervalCount int
	lastRefusalTime       time.Duration
}

type interval struct {
	startTime, latencySum              time.Duration
	startInFlightCount, completedCount int64
}

// GetTenant returns the same Tenant for each use of name.
func (n *Tenants) GetTenant(name string) *Tenant {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.tenants == nil {
		n.tenants = map[string]*Tenant{}
	}
	if n.tenants[name] == nil {
		n.tenants[name] = &Tenant{name: name, node: n, Unary: &Tenant{name: name, node: n}}
	}
	return n.tenants[name]
}

// TryAcquire admits one request, or returns false. senderCount is the number of unanswered requests of its
// connection. One with at most a sixteenth of the tenant's may exceed the limit by half.
func (t *Tenant) TryAcquire(senderCount int64) bool {
	limit, inFlightCount := t.limit.Load(), t.inFlightCount.Load()
	if senderCount <= inFlightCount/16 {
		limit += limit / 2
	}
	if limit > 0 && inFlightCount >= limit {
		t.hasRefused.Store(true)
		return false
	}
	t.inFlightCount.Add(1)
	return true
}

// AcquireBeyondLimit admits one request of a connection that is delayed instead of refused.
func (t *Tenant) AcquireBeyondLimit() { t.inFlightCount.Add(1) }

// Release ends count requests whose latency says nothing about the load.
func (t *Tenant) Release(count int) { t.inFlightCount.Add(-int64(count)) }

// Complete ends count requests that took latency each.
func (t *Tenant) Complete(now, latency time.Duration, count int) {
	t.Release(count)
	n := t.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.lastActive != nil && n.lastActive.name != t.name {
		n.sharedUntil = now + sharingWindow
	}
	n.lastActive = t
	t.interval.completedCount += int64(count)
	t.interval.latencySum += time.Duration(count) * latency
	elapsed := now - t.interval.startTime
	// A limit that changes much faster than requests complete would oscillate.
	if elapsed >= observationInterval || elapsed >= max(controlInterval, t.baseLatency) && t.limit.Load() > 0 {
		t.endInterval(now, elapsed)
		t.interval = interval{startTime: now, startInFlightCount: t.inFlightCount.Load()}
	}
}

func (t *Tenant) endInterval(now, elapsed time.Duration) {
	latency := t.interval.latencySum / time.Duration(t.interval.completedCount)
	limit, inFlightCount := t.limit.Load(), t.inFlightCount.Load()
	t.updateBaseLatency(latency, elapsed)
	isShared := now < t.node.sharedUntil
	target := t.baseLatency*5/4 + queueDelay
	if isShared {
		target = t.baseLatency*5/4 + sharedQueueDelay
	}
	if limit > 0 {
		t.limit.Store(t.adjustLimit(now, limit, float64(target)/float64(max(latency, 1))))
		return
	}
	isGrowing := inFlightCount-t.interval.startInFlightCount > t.interval.completedCount/4
	isStanding := latency > target && (isShared || latency > maxStandingLatency)
	if inFlightCount >= minOverloadCount && (isGrowing || isStanding) {
		t.overloadIntervalCount++
	} else {
		t.overloadIntervalCount = 0
	}
	if t.overloadIntervalCount >= triggerIntervalCount && (isStanding || latency > max(target, minTriggerLatency)) {
		t.overloadIntervalCount, t.lastRefusalTime = 0, now
		t.limit.Store(max(t.interval.completedCount*int64(target)/int64(elapsed), minOverloadCount))
	}
}

func (t *Tenant) updateBaseLatency(latency, elapsed time.Duration) {
	if t.baseLatency == 0 {
		t.baseLatency = min(latency, minTriggerLatency) // The first requests find no queue of their tenant.
	}
	limit := t.limit.Load()
	// By Little's law, the mean concurrency is the sum of the latencies divided by the elapsed time.
	isUnloaded := limit == 0 && t.interval.latencySum <= minConcurrencyLimit*elapsed
	difference := min(latency, 2*t.baseLatency+time.Millisecond) - t.baseLatency
	if limit == minConcurrencyLimit {
		t.baseLatency += difference / 2
	} else if isUnloaded || difference < 0 {
		t.baseLatency += difference / 8
	}
}

// adjustLimit returns the next limit. ratio is the target latency divided by the measured one.
func (t *Tenant) adjustLimit(now time.Duration, limit int64, ratio float64) int64 {
	const minFactor, maxFactor, gain = 0.9, 1.1, 0.25
	hasRefused := t.hasRefused.Swap(false)
	if hasRefused {
		t.lastRefusalTime = now
	}
	if now-t.lastRefusalTime >= releaseDelay {
		return 0
	}
	if !hasRefused && t.interval.startInFlightCount < limit/2 {
		return limit + 1 // The limit had no part in this latency.
	}
	if t.interval.startInFlightCount > 2*limit {
		return limit // The latency is that of the backlog from before the limit.
	}
	factor := min(max(1+gain*(ratio-1), minFactor), maxFactor)
	return max(int64(float64(limit)*factor), minConcurrencyLimit)
}
