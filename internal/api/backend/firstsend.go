package backend

import (
	"context"
	"time"
)

type firstSendTimeKey struct{}

// WithFirstSendTime passes Write.FirstSendTime to the Go SDK, for a write that a node forwards.
func WithFirstSendTime(ctx context.Context, firstSendTime time.Time) context.Context {
	if firstSendTime.IsZero() {
		return ctx
	}
	return context.WithValue(ctx, firstSendTimeKey{}, firstSendTime)
}

// GetFirstSendTime returns the argument of WithFirstSendTime, or the zero time.
func GetFirstSendTime(ctx context.Context) time.Time {
	firstSendTime, _ := ctx.Value(firstSendTimeKey{}).(time.Time)
	return firstSendTime
}
