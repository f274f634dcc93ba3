package sched

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// ErrTimeout is returned by Future.Wait when its timeout expires.
var ErrTimeout = errors.New("timeout expired")

// Future is a result that is set once and awaited by any number of tasks.
type Future[T any] struct {
	runtime Runtime

	mutex   sync.Mutex // guards the fields below
	isSet   bool
	value   T
	err     error
	waiters []Signal
}

// NewFuture returns a Future without a result.
func NewFuture[T any](runtime Runtime) *Future[T] {
	return &Future[T]{runtime: runtime}
}

// Set stores the result unless one is already stored. It never blocks.
func (f *Future[T]) Set(value T, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isSet {
		return
	}
	f.isSet, f.value, f.err = true, value, err
	for _, waiter := range f.waiters {
		waiter.Notify()
	}
	f.waiters = nil
}

// IsSet reports whether a result is stored.
func (f *Future[T]) IsSet() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isSet
}

// Wait returns the result, ctx.Err() or ErrTimeout.
func (f *Future[T]) Wait(ctx context.Context, timeout time.Duration) (T, error) {
	f.mutex.Lock()
	if !f.isSet {
		signal := f.runtime.NewSignal()
		f.waiters = append(f.waiters, signal)
		f.mutex.Unlock()
		signal.Wait(ctx, timeout)
		f.mutex.Lock()
		f.waiters = slices.DeleteFunc(f.waiters, func(waiter Signal) bool { return waiter == signal })
	}
	defer f.mutex.Unlock()
	switch {
	case f.isSet:
		return f.value, f.err
	case ctx.Err() != nil:
		return f.value, ctx.Err()
	}
	return f.value, ErrTimeout
}
