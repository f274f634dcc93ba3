package simulation

import (
	"time"

	"github.com/aws/smithy-go"
)

var errSlowDown error = &smithy.GenericAPIError{Code: "SlowDown", Message: "injected throttling"}

// callLimit is a token bucket with the burst of the fake store, a tenth of a second.
type callLimit struct {
	// callsPerSecond is 0 for no limit.
	callsPerSecond                float64
	acceptedCount, throttledCount int

	tokens     float64
	refilledAt time.Duration
}

func (l *callLimit) shouldThrottle(now time.Duration) bool {
	l.tokens = min(l.tokens+l.callsPerSecond*(now-l.refilledAt).Seconds(), 1+l.callsPerSecond/10)
	l.refilledAt = now
	if l.callsPerSecond > 0 && l.tokens < 1 {
		l.throttledCount++
		return true
	}
	l.tokens = max(0, l.tokens-1)
	l.acceptedCount++
	return false
}

func (s *objectStore) getCallLimit(method string) *callLimit {
	if method == "get" || method == "list" {
		return &s.readLimit
	}
	return &s.writeLimit
}
