package objstore

import (
	"context"
	"net/http"
)

type unknownOutcomeKey struct{}

// IsRefusal reports whether the store has rejected a request in a way that a retry does not change, as for
// credentials without the permission.
func IsRefusal(err error) bool {
	return getStatusCode(err) >= http.StatusBadRequest && !isRetryable(err)
}

// MayConcernOneObject reports whether err has a status with which stores refuse a single object: 500 for a failed
// checksum, or 403 for its key or storage class. Throttling, timeouts and unavailability have other errors.
func MayConcernOneObject(err error) bool {
	status := getStatusCode(err)
	return status == http.StatusInternalServerError || status == http.StatusForbidden
}

// WithUnknownOutcomeHandler returns a context in which a store calls handler after each failed attempt that may still
// take effect, also if its retry succeeds.
func WithUnknownOutcomeHandler(ctx context.Context, handler func()) context.Context {
	return context.WithValue(ctx, unknownOutcomeKey{}, handler)
}

func reportFailedAttempt(ctx context.Context, err error) {
	handler, hasHandler := ctx.Value(unknownOutcomeKey{}).(func())
	if hasHandler && !IsRefusal(err) && !isThrottling(err) {
		handler()
	}
}
