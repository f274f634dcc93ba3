package simsched

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// errUnwinding is the panic value that ends a task after the simulation.
var errUnwinding = errors.New("the simulation has ended")

// task is one coroutine. It is running, runnable, suspended with its process, or blocked.
type task struct {
	id      uint64
	process *Process
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool // nil until the task first runs

	isBlocked bool
	timeout   timer
	ctx       context.Context // not nil while the task is in Scheduler.cancelable

	taskIndex, cancelableIndex int
	isUnwinding                bool
	stackDestination           *string
}

func (s *Scheduler) startTask(process *Process, body func()) {
	t := &task{id: s.allocateID(), process: process, taskIndex: len(s.tasks)}
	t.timeout.callback = t.wake
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if value := recover(); value != nil && !t.isUnwinding {
				s.recordPanic("process "+process.name, value)
			}
		}()
		t.yield = yield
		body()
	})
	s.tasks = append(s.tasks, t)
	s.runnable = append(s.runnable, t)
}

func (s *Scheduler) recordPanic(origin string, value any) {
	if value != nil && s.panicErr == nil {
		s.panicErr = fmt.Errorf("panic in %s: %v\n%s", origin, value, debug.Stack())
	}
}

// switchToScheduler returns when the scheduler runs the task again.
func (t *task) switchToScheduler() {
	for {
		if !t.yield(struct{}{}) {
			panic(errUnwinding)
		}
		if t.stackDestination == nil {
			return
		}
		*t.stackDestination, t.stackDestination = string(debug.Stack()), nil
	}
}

func (t *task) getStack() (stack string) {
	t.stackDestination = &stack
	t.resume()
	return stack
}

// block arranges for wake to be called when ctx is canceled or timeout expires.
func (t *task) block(ctx context.Context, timeout time.Duration) {
	s := t.process.scheduler
	t.isBlocked = true
	if timeout != sched.NoTimeout {
		s.startTimer(&t.timeout, timeout)
	}
	if ctx.Done() != nil {
		t.ctx, t.cancelableIndex = ctx, len(s.cancelable)
		s.cancelable = append(s.cancelable, t)
	}
}

// wake makes a blocked task runnable.
func (t *task) wake() {
	if !t.isBlocked {
		return
	}
	s := t.process.scheduler
	t.isBlocked = false
	s.stopTimer(&t.timeout)
	if t.ctx != nil {
		s.cancelable = removeTask(s.cancelable, t, func(t *task) *int { return &t.cancelableIndex })
		t.ctx = nil
	}
	s.runnable = append(s.runnable, t)
}

// removeTask removes t in constant time from tasks, whose elements store their index at getIndex.
func removeTask(tasks []*task, t *task, getIndex func(*task) *int) []*task {
	index, last := *getIndex(t), tasks[len(tasks)-1]
	tasks[index], *getIndex(last) = last, index
	return tasks[:len(tasks)-1]
}

type signal struct {
	scheduler  *Scheduler
	isNotified bool
	waiter     *task
}

func (s *signal) Notify() {
	s.isNotified = true
	if s.waiter != nil {
		s.waiter.wake()
	}
}

// Wait always lets other tasks run, even if a notification is pending.
func (s *signal) Wait(ctx context.Context, timeout time.Duration) bool {
	waiter := s.scheduler.current
	switch {
	case waiter == nil:
		panic("Signal.Wait was called outside a task")
	case waiter.isUnwinding:
		panic(errUnwinding)
	case s.waiter != nil && !s.waiter.process.isKilled:
		panic("Signal.Wait was called by two tasks at once")
	case s.isNotified || ctx.Err() != nil:
		s.scheduler.runnable = append(s.scheduler.runnable, waiter)
	default:
		waiter.block(ctx, timeout)
	}
	s.waiter = waiter
	waiter.switchToScheduler()
	wasNotified := s.isNotified
	s.waiter, s.isNotified = nil, false
	return wasNotified
}
