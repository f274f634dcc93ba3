package sched

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

type countingRuntime struct {
	Runtime
	startedCount, runningCount atomic.Int64
}

func (r *countingRuntime) Go(task func()) {
	r.startedCount.Add(1)
	r.runningCount.Add(1)
	go func() {
		defer r.runningCount.Add(-1)
		task()
	}()
}

func TestTaskPoolReusesABoundedNumberOfTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter := &countingRuntime{Runtime: NewSystemRuntime()}
		ctx, cancel := context.WithCancel(t.Context())
		pool := NewTaskPool(ctx, counter, 2)
		for _, expectedStartedCount := range []int64{5, 8} {
			release := make(chan struct{})
			for range 5 {
				pool.Go(func() { <-release })
			}
			close(release)
			synctest.Wait()
			if started, idle := counter.startedCount.Load(), counter.runningCount.Load(); idle != 2 ||
				started != expectedStartedCount {
				t.Errorf("%d tasks started and %d are idle, expected %d and 2", started, idle, expectedStartedCount)
			}
		}
		cancel()
		synctest.Wait()
		if count := counter.runningCount.Load(); count != 0 {
			t.Errorf("%d tasks remain after the end of the context", count)
		}
	})
}

func TestTaskPoolLosesNoFunctionWhenItsContextEnds(t *testing.T) {
	for range 200 {
		ctx, cancel := context.WithCancel(t.Context())
		pool := NewTaskPool(ctx, NewSystemRuntime(), 4)
		var pending sync.WaitGroup
		for index := range 16 {
			if index == 8 {
				go cancel()
			}
			pending.Add(1)
			pool.Go(pending.Done)
			runtime.Gosched()
		}
		pending.Wait()
		cancel()
	}
}
