package buffer

import (
	"math"
	"time"
)

// tokenBucket limits a rate in bytes per second. The zero value is valid.
type tokenBucket struct {
	tokens     float64 // in bytes; negative after a commit that was larger than the balance
	refillTime time.Duration
}

func (b *tokenBucket) addTokens(now time.Duration, rate float64) {
	if math.IsInf(rate, 1) {
		b.tokens = rate
	} else {
		b.tokens = min(b.tokens+rate*(now-b.refillTime).Seconds(), rate*burstSeconds)
	}
	b.refillTime = now
}

// getRetryDelay returns 0 if a commit may take tokens. A light client may overdraw the bucket by its size.
func (b *tokenBucket) getRetryDelay(rate float64, isLightClient bool) time.Duration {
	deficit := -b.tokens
	if isLightClient {
		deficit -= burstSeconds * rate
	}
	if deficit <= 0 {
		return 0
	}
	seconds := min(deficit/rate, maximumRetryDelay.Seconds())
	return max(time.Duration(seconds*float64(time.Second)), minimumRetryDelay)
}
