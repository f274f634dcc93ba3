// Package sched is the only source of time, randomness and concurrency for protocol code, so that a
// seeded simulation can run that code on one thread and replay it exactly.
//
// Code that receives a Runtime follows these rules:
//
//  1. It starts tasks with Runtime.Go and blocks only in this package, or in a disk, store or
//     network interface. It uses no go statement, channel, sync.Cond, sync.WaitGroup or timer.
//  2. It holds no sync.Mutex across a blocking call.
//  3. It sets and reads the deadline of a context only with WithTimeout and GetRemainingTime.
//  4. Its behavior does not depend on map iteration order.
package sched

import (
	"context"
	"math/rand/v2"
	"time"
)

// NoTimeout makes Signal.Wait wait indefinitely.
const NoTimeout time.Duration = -1

// Runtime provides clocks, randomness and tasks. Its methods are safe for concurrent use.
type Runtime interface {
	// Now returns the wall clock, which can jump in either direction.
	Now() time.Time
	// Elapsed returns the monotonic time since the runtime started.
	Elapsed() time.Duration
	// Uint64 returns a uniform random number.
	Uint64() uint64
	// Go runs task concurrently.
	Go(task func())
	// NewSignal returns a Signal without a pending notification.
	NewSignal() Signal
}

// Signal wakes one waiting task. Notifications coalesce.
type Signal interface {
	// Notify never blocks.
	Notify()
	// Wait consumes a notification and returns true, or returns false when timeout expires or ctx
	// is canceled. Only one task waits at a time.
	Wait(ctx context.Context, timeout time.Duration) bool
}

// Sleep blocks for duration and returns ctx.Err().
func Sleep(ctx context.Context, runtime Runtime, duration time.Duration) error {
	if duration > 0 {
		runtime.NewSignal().Wait(ctx, duration)
	}
	return ctx.Err()
}

// NewSystemRuntime returns the Runtime of goroutines and operating system clocks.
func NewSystemRuntime() Runtime {
	return &systemRuntime{startTime: time.Now()}
}

type systemRuntime struct{ startTime time.Time }

func (*systemRuntime) Now() time.Time           { return time.Now() }
func (r *systemRuntime) Elapsed() time.Duration { return time.Since(r.startTime) }
func (*systemRuntime) Uint64() uint64           { return rand.Uint64() }
func (*systemRuntime) Go(task func())           { go task() }
func (*systemRuntime) NewSignal() Signal {
	return &systemSignal{notifications: make(chan struct{}, 1)}
}

type systemSignal struct {
	notifications chan struct{}
	timer         *time.Timer
}

func (s *systemSignal) Notify() {
	select {
	case s.notifications <- struct{}{}:
	default:
	}
}

func (s *systemSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s.notifications:
		return true
	default:
	}
	var expiration <-chan time.Time
	if timeout != NoTimeout {
		if s.timer == nil {
			s.timer = time.NewTimer(timeout)
		} else {
			s.timer.Reset(timeout)
		}
		defer s.timer.Stop()
		expiration = s.timer.C
	}
	select {
	case <-s.notifications:
		return true
	case <-expiration:
	case <-ctx.Done():
	}
	return false
}
