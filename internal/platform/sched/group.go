package sched

import (
	"context"
	"sync"
	"time"
)

// Group runs tasks and collects their first error.
type Group struct {
	runtime Runtime
	limit   int
	signal  Signal

	mutex        sync.Mutex // guards the fields below
	runningCount int
	err          error
}

// NewGroup returns a Group that runs at most limit tasks at once. With limit 0 it has no bound, and
// any task may call Go; otherwise one task calls both Go and Wait.
func NewGroup(runtime Runtime, limit int) *Group {
	return &Group{runtime: runtime, limit: limit, signal: runtime.NewSignal()}
}

// Go starts task. It blocks while limit tasks are running.
func (g *Group) Go(task func() error) {
	if g.limit > 0 {
		g.waitForRunningCount(g.limit - 1)
	}
	g.mutex.Lock()
	g.runningCount++
	g.mutex.Unlock()
	g.runtime.Go(func() {
		err := task()
		g.mutex.Lock()
		g.runningCount--
		if g.err == nil {
			g.err = err
		}
		g.mutex.Unlock()
		g.signal.Notify()
	})
}

// Err returns the first error so far.
func (g *Group) Err() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.err
}

// Wait blocks until every task has returned, and returns the first error.
func (g *Group) Wait() error {
	g.waitForRunningCount(0)
	return g.Err()
}

func (g *Group) waitForRunningCount(maximum int) {
	for {
		g.mutex.Lock()
		runningCount := g.runningCount
		g.mutex.Unlock()
		if runningCount <= maximum {
			return
		}
		g.signal.Wait(context.Background(), NoTimeout)
	}
}

// RunConcurrently calls task for each index below count, with limit as in NewGroup. It starts no more
// tasks after an error.
func RunConcurrently(runtime Runtime, limit, count int, task func(index int) error) error {
	tasks := NewGroup(runtime, limit)
	for index := 0; index < count && tasks.Err() == nil; index++ {
		tasks.Go(func() error { return task(index) })
	}
	return tasks.Wait()
}

// RunWithTimeout cancels the context of call after timeout.
func RunWithTimeout(
	ctx context.Context, runtime Runtime, timeout time.Duration, call func(context.Context) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runtime.Go(func() {
		_ = Sleep(ctx, runtime, timeout) // An error means that ctx is already canceled.
		cancel()
	})
	return call(ctx)
}
