// Package mempool reuses the large buffers of background work, so that they cause neither garbage
// collections nor page faults in the steady state. See journal/background-work.md.
package mempool

import (
	"slices"
	"sync"
	"time"
	"weak"
)

// maxIdleTime exceeds the interval between the compactions of a busy partition.
const maxIdleTime = 90 * time.Second

// Pool holds unused values for maxIdleTime. Unlike a sync.Pool, it keeps them across garbage collections.
// It is safe for concurrent use and never blocks.
type Pool[T any] struct {
	newValue func() *T

	mutex sync.Mutex // guards the fields below
	// idle is oldest first.
	idle              []idleValue[T]
	isExpiryScheduled bool
}

type idleValue[T any] struct {
	value      *T
	expiryTime time.Time
}

// New returns a Pool that calls newValue when it is empty.
func New[T any](newValue func() *T) *Pool[T] { return &Pool[T]{newValue: newValue} }

// Acquire returns the value that was released last, with its content, or a new one.
func (p *Pool[T]) Acquire() *T {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		return p.newValue()
	}
	defer p.mutex.Unlock()
	value := p.idle[last].value
	p.idle = slices.Delete(p.idle, last, last+1)
	return value
}

// Release takes the ownership of value. It ignores nil.
func (p *Pool[T]) Release(value *T) {
	if value == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, idleValue[T]{value, time.Now().Add(maxIdleTime)})
	p.scheduleExpiryLocked()
}

func (p *Pool[T]) scheduleExpiryLocked() {
	if p.isExpiryScheduled || len(p.idle) == 0 {
		return
	}
	p.isExpiryScheduled = true
	reference := weak.Make(p) // The timer must not keep an unused pool alive.
	time.AfterFunc(time.Until(p.idle[0].expiryTime), func() {
		if pool := reference.Value(); pool != nil {
			pool.removeExpiredValues()
		}
	})
}

func (p *Pool[T]) removeExpiredValues() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.idle = slices.DeleteFunc(p.idle, func(idle idleValue[T]) bool { return !idle.expiryTime.After(now) })
	p.isExpiryScheduled = false
	p.scheduleExpiryLocked()
}
