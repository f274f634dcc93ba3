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

// WithUnknownOutcomeHandler returns a context in which a store calls handler after each failed attempt that may still
// take effect, also if its retry succeeds.
func WithUnknownOutcomeHandler(ctx context.Context, handler func()) context.Context {
	return context.WithValue(ctx, unknownOutcomeKey{}, handler)
}

func reportFailedAttempt(ctx context.Context, err error) {
	handler, hasHandler := ctx.Value(unknownOutcomeKey{}).(func())
	if hasHandler && !IsRefusal(err) && getErrorCode(err) != "SlowDown" {
		handler()
	}
}
