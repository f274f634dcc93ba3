package sched

import (
	"context"
	"slices"
	"sync"
)

// Semaphore is a weighted first-in, first-out semaphore.
type Semaphore struct {
	runtime  Runtime
	capacity int64

	mutex   sync.Mutex // guards the fields below
	used    int64
	waiters []*semaphoreWaiter
}

type semaphoreWaiter struct {
	weight    int64
	signal    Signal
	isGranted bool
}

// NewSemaphore returns a Semaphore with capacity units available.
func NewSemaphore(runtime Runtime, capacity int64) *Semaphore {
	return &Semaphore{runtime: runtime, capacity: capacity}
}

// Acquire blocks until weight units are available or ctx is canceled. A weight above the capacity
// is granted when no other units are held.
func (s *Semaphore) Acquire(ctx context.Context, weight int64) error {
	s.mutex.Lock()
	if len(s.waiters) == 0 && s.fitsLocked(weight) {
		s.used += weight
		s.mutex.Unlock()
		return nil
	}
	waiter := &semaphoreWaiter{weight: weight, signal: s.runtime.NewSignal()}
	s.waiters = append(s.waiters, waiter)
	s.mutex.Unlock()
	waiter.signal.Wait(ctx, NoTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if waiter.isGranted {
		return nil
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(other *semaphoreWaiter) bool { return other == waiter })
	s.grantLocked()
	return ctx.Err()
}

// TryAcquire takes weight units if Acquire would not block, and reports whether it did.
func (s *Semaphore) TryAcquire(weight int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAvailable := len(s.waiters) == 0 && s.fitsLocked(weight)
	if isAvailable {
		s.used += weight
	}
	return isAvailable
}

// Release returns weight units.
func (s *Semaphore) Release(weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.used -= weight
	s.grantLocked()
}

func (s *Semaphore) fitsLocked(weight int64) bool {
	return s.used == 0 || s.used+weight <= s.capacity
}

func (s *Semaphore) grantLocked() {
	for len(s.waiters) > 0 && s.fitsLocked(s.waiters[0].weight) {
		waiter := s.waiters[0]
		s.waiters = s.waiters[1:]
		s.used += waiter.weight
		waiter.isGranted = true
		waiter.signal.Notify()
	}
}
