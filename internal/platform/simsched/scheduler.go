// Package simsched is a deterministic sched.Runtime. Tasks are coroutines that run one at a time in
// an order drawn from a seed. Time is virtual: it advances only while every task is blocked.
//
//	err := simsched.New(seed).Run(time.Hour, func(main *simsched.Process) {
//		node := main.Scheduler().NewProcess("node") // a sched.Runtime
//		node.Go(serve)
//		sched.Sleep(ctx, main, time.Second)
//		node.Kill()
//	})
//
// Nothing in this package is safe for use from other goroutines than the tasks and the caller of Run.
package simsched

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// maxStepsPerInstant bounds the task switches without progress of virtual time.
	maxStepsPerInstant = 2_000_000
	// cancellationPollPeriod is the mean number of steps between context polls while tasks are runnable.
	cancellationPollPeriod = 8
	traceHashMultiplier    = 0x100000001b3
)

// Scheduler owns the virtual clock and the tasks of all processes of one simulation.
type Scheduler struct {
	seed   uint64
	random *rand.Rand
	now    time.Duration

	current    *task
	tasks      []*task // started and not finished, including those of killed processes
	runnable   []*task
	cancelable []*task // blocked with a context that can be canceled
	timers     timerHeap

	lastID    uint64
	stepCount uint64
	traceHash uint64
	panicErr  error
}

// New returns a Scheduler whose decisions are a function of seed.
func New(seed uint64) *Scheduler {
	return &Scheduler{seed: seed, random: rand.New(rand.NewPCG(seed, 0))}
}

// Elapsed returns the virtual time since New.
func (s *Scheduler) Elapsed() time.Duration { return s.now }

// StepCount returns the number of task switches so far.
func (s *Scheduler) StepCount() uint64 { return s.stepCount }

// TraceHash returns a hash of the time and task of every switch so far.
func (s *Scheduler) TraceHash() uint64 { return s.traceHash }

// AfterFunc calls callback after delay, outside every task, so callback must not block. Callbacks
// with equal deadlines run in the order of their registration.
func (s *Scheduler) AfterFunc(delay time.Duration, callback func()) {
	s.startTimer(&timer{callback: callback}, delay)
}

// Run runs main as a task of a new process, and all other tasks, until main returns. It returns an
// error that names the seed if a task panics, all tasks block forever, tasks run without ever
// blocking on time, or virtual time exceeds timeLimit. It then unwinds the remaining tasks, which
// runs their deferred calls. A task may call testing.T.Fatal. Run is called once.
func (s *Scheduler) Run(timeLimit time.Duration, main func(*Process)) error {
	process, isFinished := s.NewProcess("main"), false
	process.Go(func() {
		main(process)
		isFinished = true
	})
	err := s.runUntil(&isFinished, timeLimit)
	// A task that panicked may hold a mutex that the deferred calls of other tasks need.
	if s.panicErr == nil {
		s.unwindTasks()
	}
	if err != nil {
		return fmt.Errorf("seed %d at virtual time %v: %w", s.seed, s.now, err)
	}
	return nil
}

func (s *Scheduler) runUntil(isFinished *bool, timeLimit time.Duration) error {
	instant, instantStepCount := s.now, 0
	for !*isFinished && s.panicErr == nil {
		if len(s.runnable) == 0 || s.random.Uint32N(cancellationPollPeriod) == 0 {
			s.wakeCanceledTasks()
		}
		if s.now != instant {
			instant, instantStepCount = s.now, 0
		}
		instantStepCount++
		switch {
		case instantStepCount > maxStepsPerInstant:
			return fmt.Errorf("livelock: %d steps without progress of time\n%s", maxStepsPerInstant, s.DescribeTasks())
		case len(s.runnable) > 0:
			s.runRandomTask()
		case len(s.timers) == 0:
			return fmt.Errorf("deadlock: every task is blocked without a timeout\n%s", s.DescribeTasks())
		case s.timers[0].deadline > timeLimit:
			return fmt.Errorf("timeLimit %v exceeded\n%s", timeLimit, s.DescribeTasks())
		default:
			s.fireTimers()
		}
	}
	return s.panicErr
}

func (s *Scheduler) runRandomTask() {
	index, lastIndex := s.random.IntN(len(s.runnable)), len(s.runnable)-1
	next := s.runnable[index]
	s.runnable[index] = s.runnable[lastIndex]
	s.runnable = s.runnable[:lastIndex]
	switch process := next.process; {
	case process.isKilled:
	case process.isPaused || process.GetPendingCPUTime() > 0:
		process.suspendTask(next)
	default:
		s.stepCount++
		s.traceHash = (s.traceHash ^ next.id<<40 ^ uint64(s.now)) * traceHashMultiplier
		s.current = next
		_, isAlive := next.resume()
		if !isAlive {
			s.tasks = removeTask(s.tasks, next, func(t *task) *int { return &t.taskIndex })
		}
		s.current = nil
	}
}

// fireTimers advances the clock to the earliest deadline and fires every timer that has it.
func (s *Scheduler) fireTimers() {
	defer func() { s.recordPanic("a timer callback", recover()) }()
	s.now = s.timers[0].deadline
	for count := len(s.timers); count > 0 && len(s.timers) > 0 && s.timers[0].deadline == s.now; count-- {
		heap.Pop(&s.timers).(*timer).callback()
	}
}

// wakeCanceledTasks polls, because package context reports a cancellation only on another goroutine.
func (s *Scheduler) wakeCanceledTasks() {
	for index := len(s.cancelable) - 1; index >= 0; index-- {
		if waiter := s.cancelable[index]; waiter.ctx.Err() != nil {
			waiter.wake()
		}
	}
}

// DescribeTasks returns the stack of every blocked task of the processes that are alive.
func (s *Scheduler) DescribeTasks() string {
	var description strings.Builder
	for _, blocked := range s.tasks {
		if blocked != s.current && blocked.yield != nil && !blocked.process.isKilled {
			fmt.Fprintf(&description, "process %s: %s\n", blocked.process.name, blocked.getStack())
		}
	}
	return description.String()
}

func (s *Scheduler) unwindTasks() {
	for _, remaining := range s.tasks {
		remaining.process.isKilled = true
	}
	for _, remaining := range slices.Backward(s.tasks) {
		s.current = remaining
		remaining.isUnwinding = true
		remaining.stop()
	}
	s.current, s.tasks = nil, nil
}

func (s *Scheduler) allocateID() uint64 {
	s.lastID++
	return s.lastID
}
