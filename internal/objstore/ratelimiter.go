package objstore

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// Rates are in requests per second. journal/store-throttling.md derives the values.
const (
	minRequestRate = 2
	// At maxRequestRate, no request waits.
	maxRequestRate = 4096
	// These factors cancel out when the store throttles 36% of the requests, at any rate and for any number of nodes.
	// A store that throttles a higher share at every rate holds a node near minRequestRate.
	throttledRateFactor, acceptedRateFactor = 0.9, 1.06
	// Requests that were sent at the same rate change it by at most these factors, however many they are.
	maxRateDivisor, maxRateMultiplier = 4, 1.5
	// A store can throttle one prefix, so only the first maxPrefixFailureCount throttled requests in a row of each
	// prefix lower the rate.
	maxPrefixFailureCount = 8
	// After n times rateRecoveryTime without throttling, the rate has grown by 2 to the power of n squared.
	rateRecoveryTime = 2 * time.Second
	// The burst of the token bucket covers a timer that is late by burstDuration.
	burstDuration = 10 * time.Millisecond
	// maxDispatchDelay bounds the time until waiting requests benefit from a higher rate.
	maxDispatchDelay = 50 * time.Millisecond
)

// dispatchOrder names the priority of each turn. A turn without a waiting request goes to the highest priority that has
// one. A strict order would stop reads and erasures for as long as the commits exceed what the store permits.
var dispatchOrder = [...]Priority{
	FlushPriority, DefaultPriority, FlushPriority, FlushPriority,
	DefaultPriority, FlushPriority, FlushPriority, BackgroundPriority,
}

// rateLimiter adapts the rate of a node's reads, or of its writes, to the store's throttling.
type rateLimiter struct {
	runtime sched.Runtime

	mutex sync.Mutex // guards the fields below
	// baseRate excludes the recovery since throttledAt.
	baseRate, tokens                    float64
	throttledAt, acceptedAt, refilledAt time.Duration
	// throttlingError is that of the last throttled request.
	throttlingError error
	// failureCounts holds, by prefix, the number of throttled requests since its last accepted one.
	failureCounts map[string]int
	// queues holds the waiting requests by priority. Each receives the rate at which it is admitted.
	queues        [priorityCount][]*sched.Future[float64]
	turnIndex     int
	isDispatching bool
}

func newRateLimiter(runtime sched.Runtime) *rateLimiter {
	return &rateLimiter{runtime: runtime, baseRate: maxRequestRate, failureCounts: map[string]int{}}
}

func (l *rateLimiter) getRateLocked() float64 {
	if l.baseRate >= maxRequestRate {
		return maxRequestRate
	}
	periods := float64(l.runtime.Elapsed()-l.throttledAt) / float64(rateRecoveryTime)
	return min(l.baseRate*math.Exp2(periods*periods), maxRequestRate)
}

// takeTokenLocked returns 0, or the time until the next token.
func (l *rateLimiter) takeTokenLocked(rate float64) time.Duration {
	if rate >= maxRequestRate {
		return 0
	}
	now := l.runtime.Elapsed()
	l.tokens = min(l.tokens+rate*(now-l.refilledAt).Seconds(), 1+rate*burstDuration.Seconds())
	l.refilledAt = now
	if l.tokens < 1 {
		return time.Duration((1-l.tokens)/rate*float64(time.Second)) + time.Microsecond
	}
	l.tokens--
	return 0
}

// waitForTurn returns the rate at which it admits a request of the call that began at startTime. A retry precedes the
// other requests of its priority.
func (l *rateLimiter) waitForTurn(ctx context.Context, startTime time.Duration, isRetry bool) (float64, error) {
	l.mutex.Lock()
	if rate := l.getRateLocked(); !l.isDispatching && l.takeTokenLocked(rate) == 0 {
		l.mutex.Unlock()
		return rate, nil
	}
	turn, queue := sched.NewFuture[float64](l.runtime), &l.queues[getPriority(ctx)]
	if isRetry {
		*queue = slices.Insert(*queue, 0, turn)
	} else {
		*queue = append(*queue, turn)
	}
	if !l.isDispatching {
		l.isDispatching = true
		l.runtime.Go(l.dispatchRequests)
	}
	l.mutex.Unlock()
	for {
		rate, err := turn.Wait(ctx, throttlingTimeout/4)
		if err == nil {
			return rate, nil
		} else if ctx.Err() == nil {
			err = l.getOutageError(startTime)
		}
		if err != nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			*queue = slices.DeleteFunc(*queue, func(other *sched.Future[float64]) bool { return other == turn })
			return 0, err
		}
	}
}

// dispatchRequests runs as a task while requests wait.
func (l *rateLimiter) dispatchRequests() {
	for delay := l.admitRequests(); delay > 0; delay = l.admitRequests() {
		_ = sched.Sleep(context.Background(), l.runtime, min(delay, maxDispatchDelay)) // The context never ends.
	}
}

// admitRequests returns the time until the next turn, or 0 if no request waits.
func (l *rateLimiter) admitRequests() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for rate := l.getRateLocked(); ; l.turnIndex = (l.turnIndex + 1) % len(dispatchOrder) {
		index := int(dispatchOrder[l.turnIndex])
		if len(l.queues[index]) == 0 {
			index = slices.IndexFunc(l.queues[:], func(queue []*sched.Future[float64]) bool { return len(queue) > 0 })
		}
		if index < 0 {
			l.isDispatching = false
			return 0
		}
		if delay := l.takeTokenLocked(rate); delay > 0 {
			return delay
		}
		l.queues[index][0].Set(rate, nil)
		l.queues[index] = l.queues[index][1:]
	}
}

// recordResult takes the result of a request under prefix that was admitted at admissionRate.
func (l *rateLimiter) recordResult(prefix string, admissionRate float64, err error) {
	isAccepted, isThrottled := isAnswer(err), err != nil && isThrottling(err)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isAccepted {
		raisedRate := min(l.baseRate*acceptedRateFactor, admissionRate*maxRateMultiplier, maxRequestRate)
		l.baseRate, l.acceptedAt = max(l.baseRate, raisedRate), l.runtime.Elapsed()
		delete(l.failureCounts, prefix)
	} else if isThrottled {
		if l.runtime.Elapsed()-l.throttledAt > throttlingTimeout {
			clear(l.failureCounts)
		}
		rate := l.getRateLocked()
		if l.failureCounts[prefix]++; l.failureCounts[prefix] <= maxPrefixFailureCount {
			rate = max(rate*throttledRateFactor, min(rate, admissionRate/maxRateDivisor), minRequestRate)
		}
		l.baseRate, l.throttledAt, l.throttlingError = rate, l.runtime.Elapsed(), err
	}
}

// getOutageError returns nil unless the store has accepted no request for throttlingTimeout after startTime.
func (l *rateLimiter) getOutageError(startTime time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.runtime.Elapsed()-max(startTime, l.acceptedAt) < throttlingTimeout {
		return nil
	}
	return l.throttlingError
}
