package sched

import (
	"context"
	"time"
)

// The functions in this file use the timers of the Go runtime on the system runtime, where a waiting task would cost
// a goroutine for each request.

// AfterFunc runs task on a task of its own after delay. stop reports whether it has prevented that.
func AfterFunc(runtime Runtime, delay time.Duration, task func()) (stop func() bool) {
	if _, isSystem := runtime.(*systemRuntime); isSystem {
		return time.AfterFunc(delay, task).Stop
	}
	// Any other runtime runs one task at a time.
	isPending, stopped, deadline := true, runtime.NewSignal(), runtime.Elapsed()+delay
	stop = func() (wasPending bool) {
		wasPending, isPending = isPending, false
		stopped.Notify()
		return wasPending
	}
	runtime.Go(func() {
		stopped.Wait(context.Background(), max(0, deadline-runtime.Elapsed()))
		if stop() {
			task()
		}
	})
	return stop
}

// deadlineKey is the context key of a deadline on the monotonic clock of runtime.
type deadlineKey struct{ runtime Runtime }

// WithTimeout returns a context that is canceled after timeout, with the context.Cause context.DeadlineExceeded.
func WithTimeout(ctx context.Context, runtime Runtime, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, isSystem := runtime.(*systemRuntime); isSystem {
		return context.WithTimeout(ctx, timeout)
	}
	if remainingTime, hasTimeout := GetRemainingTime(ctx, runtime); hasTimeout && remainingTime <= timeout {
		return context.WithCancel(ctx)
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, deadlineKey{runtime}, runtime.Elapsed()+timeout))
	stop := AfterFunc(runtime, timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// GetRemainingTime returns the time until ctx expires by WithTimeout, which is negative afterwards. On the system
// runtime it also follows any other deadline of ctx.
func GetRemainingTime(ctx context.Context, runtime Runtime) (remainingTime time.Duration, hasTimeout bool) {
	if _, isSystem := runtime.(*systemRuntime); isSystem {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			return time.Until(deadline), true
		}
	} else if deadline, hasDeadline := ctx.Value(deadlineKey{runtime}).(time.Duration); hasDeadline {
		return deadline - runtime.Elapsed(), true
	}
	return 0, false
}
