package objstore

import (
	"maps"
	"net/http"
	"sync"
	"time"
)

const (
	// Google Cloud Storage and Cloudflare R2 permit one write per keyWriteInterval to each key, and refuse others
	// with the status 429. S3 has no such limit, and throttles with 503.
	keyWriteInterval = time.Second
	// keyLimitLifetime is how long one such refusal makes the node keep that interval.
	keyLimitLifetime = 10 * time.Minute
	// slowDownLifetime applies to any other throttled overwrite. While a store throttles, the interval makes flushes
	// larger, so that they need fewer calls.
	slowDownLifetime = 5 * time.Second
)

// keyLimiter spaces the PUTs of one key once the store has throttled an overwrite. It is safe for concurrent use.
type keyLimiter struct {
	mutex sync.Mutex // guards the fields below
	// writableAt holds the end of keyWriteInterval for the recently stored keys.
	writableAt             map[string]time.Duration
	limitedUntil, prunedAt time.Duration
}

// getDelay returns how long a PUT of key waits.
func (l *keyLimiter) getDelay(key string, now time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now >= l.limitedUntil {
		return 0
	}
	return max(0, l.writableAt[key]-now)
}

// recordResult takes a PUT that was sent at startTime. It reports whether the limit of key explains err, which then
// says nothing about the rate of the other calls.
func (l *keyLimiter) recordResult(key string, startTime, now time.Duration, err error) (isKeyLimited bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		if isKeyLimited = isThrottling(err) && startTime < l.writableAt[key]; isKeyLimited {
			lifetime := slowDownLifetime
			if getStatusCode(err) == http.StatusTooManyRequests {
				lifetime = keyLimitLifetime
			}
			l.limitedUntil = max(l.limitedUntil, now+lifetime)
		}
		return isKeyLimited
	}
	if now-l.prunedAt >= keyWriteInterval {
		l.prunedAt = now
		maps.DeleteFunc(l.writableAt, func(_ string, end time.Duration) bool { return end < now-keyWriteInterval })
	}
	l.writableAt[key] = now + keyWriteInterval
	return false
}
