package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	maxAttemptCount = 8
	// maxTimeoutCount bounds the attempts that end in a timeout. Each doubles the next one's timeouts.
	maxTimeoutCount = 3
	minBackoff      = 25 * time.Millisecond
	maxBackoff      = time.Second
)

// runWithRetries calls request until it succeeds, fails permanently or has used its attempts, and
// returns the last error. The SDK's retryer is off: its shared quota stops all retries in an outage.
func (s *s3Store) runWithRetries(
	ctx context.Context, operation, key string, uploadSize int, request func(*attempt) error,
) error {
	backoff, timeoutCount := minBackoff, 0
	hasRefreshedCredentials := false
	direction := s.uploads
	if operation == "get" || operation == "list" {
		direction = s.downloads
	}
	for attemptCount := 1; ; attemptCount++ {
		startTime := time.Now()
		s.metrics.calls.WithLabelValues(operation).Inc()
		err := direction.runAttempt(ctx, timeoutCount, uploadSize, request)
		if err == nil {
			s.health.recordResult(operation, nil, time.Now())
			s.metrics.latency.WithLabelValues(operation).Observe(time.Since(startTime).Seconds())
			return nil
		}
		reportFailedAttempt(ctx, err)
		subject := fmt.Sprintf("%s s3://%s/%s%s", operation, s.bucket, s.prefix, key)
		if err = translateError(err); ctx.Err() != nil {
			return fmt.Errorf("%s: %w", subject, ctx.Err())
		}
		s.health.recordResult(operation, err, time.Now())
		if errors.Is(err, ErrNotFound) {
			return fmt.Errorf("%s: %w", subject, err)
		}
		s.metrics.errors.WithLabelValues(operation).Inc()
		if errors.Is(err, errAttemptTimeout) {
			timeoutCount++
		}
		if call, isLimited := ctx.Value(limitedCallKey{}).(*limitedCall); isLimited && isThrottling(err) {
			call.recordFailure = s.metrics.failures.WithLabelValues(operation).Inc
			return fmt.Errorf("%s: %w", subject, err)
		}
		mayRetry := isRetryable(err)
		if isCredentialsRefusal(err) && !hasRefreshedCredentials {
			s.credentials.markRefused()
			hasRefreshedCredentials, mayRetry = true, true
		}
		if !mayRetry || attemptCount == maxAttemptCount || timeoutCount == maxTimeoutCount {
			s.metrics.failures.WithLabelValues(operation).Inc()
			return fmt.Errorf("%s: attempt %d: %w", subject, attemptCount, err)
		}
		select {
		case <-time.After(max(backoff/2+rand.N(backoff/2), getRetryDelay(err))):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w; last error: %w", subject, ctx.Err(), err)
		}
		backoff = min(2*backoff, maxBackoff)
	}
}
