package buffer

import (
	"math"
	"time"
)

// tokenBucket limits a rate in bytes per second. The zero value is valid.
type tokenBucket struct {
	tokens     float64 // in bytes; negative after a commit that was larger than the balance
	refillTime time.Duration
	// overdraft is what remains of the deficit after the last commit that was larger than capacity.
	capacity, overdraft float64
}

func (b *tokenBucket) addTokens(now time.Duration, rate float64) {
	if math.IsInf(rate, 1) {
		b.tokens = rate
	} else {
		b.tokens = min(b.tokens+rate*(now-b.refillTime).Seconds(), rate*burstSeconds)
	}
	b.refillTime, b.capacity, b.overdraft = now, rate*burstSeconds, min(b.overdraft, max(0, -b.tokens))
}

func (b *tokenBucket) takeTokens(size int64) {
	if b.tokens -= float64(size); float64(size) > b.capacity {
		b.overdraft = max(0, -b.tokens)
	}
}

// getRetryDelay returns 0 if a commit may take tokens. A light client may overdraw the bucket by its capacity. Its
// small commits also ignore b.overdraft, because another client's large commit would exclude them for seconds.
func (b *tokenBucket) getRetryDelay(rate float64, size int64, isLightClient bool) time.Duration {
	deficit := -b.tokens
	if isLightClient {
		deficit -= b.capacity
		if float64(size) <= b.capacity {
			deficit -= b.overdraft
		}
	}
	if deficit <= 0 {
		return 0
	}
	seconds := min(deficit/rate, maximumRetryDelay.Seconds())
	return max(time.Duration(seconds*float64(time.Second)), minimumRetryDelay)
}
