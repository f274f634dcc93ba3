package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	maxAttemptCount = 8
	// maxTimeoutCount bounds the attempts that end in a timeout. Each doubles the next one's timeouts.
	maxTimeoutCount = 3
	minBackoff      = 25 * time.Millisecond
	maxBackoff      = time.Second
)

// permanentError marks an error that a retry cannot resolve.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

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
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w; last error: %w", subject, ctx.Err(), err)
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

func getErrorCode(err error) string {
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return apiError.ErrorCode()
	}
	return ""
}

// getStatusCode returns 0 if err has no response.
func getStatusCode(err error) int {
	if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return response.HTTPStatusCode()
	}
	return 0
}

// translateError goes by the error code, not the status: a 404 from a proxy is no missing key.
func translateError(err error) error {
	switch getErrorCode(err) {
	case "NoSuchKey":
		return ErrNotFound
	case "NoSuchBucket":
		return permanentError{ErrBucketNotFound}
	case "InvalidRange":
		return permanentError{ErrInvalidRange}
	}
	return err
}

func isRetryable(err error) bool {
	if _, isPermanent := errors.AsType[permanentError](err); isPermanent {
		return false
	}
	if _, isDamaged := errors.AsType[*smithy.DeserializationError](err); isDamaged {
		return true // The error code is in the body, whatever the status.
	}
	switch getErrorCode(err) {
	case "RequestTimeout", "BadDigest", "IncompleteBody", "OperationAborted", "RequestTimeTooSkewed":
		return true
	}
	status := getStatusCode(err) // 2xx for a damaged body
	return status < http.StatusMultipleChoices || status == http.StatusRequestTimeout ||
		status == http.StatusTooManyRequests ||
		(status >= http.StatusInternalServerError && status != http.StatusNotImplemented)
}
