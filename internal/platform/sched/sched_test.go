package sched_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
)

func runSimulated(t *testing.T, test func(*testing.T, sched.Runtime)) {
	for seed := range uint64(50) {
		if err := simsched.New(seed).Run(time.Hour, func(main *simsched.Process) { test(t, main) }); err != nil {
			t.Fatal(err)
		}
	}
}

func runOnBothRuntimes(t *testing.T, test func(*testing.T, sched.Runtime)) {
	t.Run("system", func(t *testing.T) { test(t, sched.NewSystemRuntime()) })
	t.Run("simulated", func(t *testing.T) { runSimulated(t, test) })
}

func TestSignalCoalescesNotifications(t *testing.T) {
	runOnBothRuntimes(t, func(t *testing.T, runtime sched.Runtime) {
		signal := runtime.NewSignal()
		signal.Notify()
		signal.Notify()
		if !signal.Wait(t.Context(), 0) || signal.Wait(t.Context(), time.Millisecond) {
			t.Error("two notifications did not end exactly one Wait")
		}
		runtime.Go(signal.Notify)
		if !signal.Wait(t.Context(), sched.NoTimeout) {
			t.Error("Wait returned false after Notify from another task")
		}
	})
}

func TestFutureReportsTimeoutCancellationAndFirstResult(t *testing.T) {
	runOnBothRuntimes(t, func(t *testing.T, runtime sched.Runtime) {
		future := sched.NewFuture[int](runtime)
		if _, err := future.Wait(t.Context(), time.Millisecond); !errors.Is(err, sched.ErrTimeout) {
			t.Errorf("Wait with a timeout returned %v", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		runtime.Go(cancel)
		if _, err := future.Wait(ctx, sched.NoTimeout); !errors.Is(err, context.Canceled) {
			t.Errorf("Wait with a canceled context returned %v", err)
		}
		waiters := sched.NewGroup(runtime, 0)
		for range 3 {
			waiters.Go(func() error {
				if value, err := future.Wait(t.Context(), sched.NoTimeout); value != 1 || err != nil {
					t.Errorf("Wait returned (%d, %v), expected (1, nil)", value, err)
				}
				return nil
			})
		}
		runtime.Go(func() {
			future.Set(1, nil)
			future.Set(2, context.Canceled)
		})
		if err := waiters.Wait(); err != nil || !future.IsSet() {
			t.Errorf("Group.Wait = %v, IsSet = %v", err, future.IsSet())
		}
	})
}

func TestGroupBoundsConcurrencyAndReturnsError(t *testing.T) {
	runOnBothRuntimes(t, func(t *testing.T, runtime sched.Runtime) {
		group, expected := sched.NewGroup(runtime, 3), errors.New("task 5 failed")
		var runningCount, finishedCount atomic.Int32
		for index := range 10 {
			group.Go(func() error {
				if count := runningCount.Add(1); count > 3 {
					t.Errorf("%d tasks run with limit 3", count)
				}
				err := sched.Sleep(t.Context(), runtime, time.Millisecond)
				runningCount.Add(-1)
				finishedCount.Add(1)
				if index == 5 {
					return expected
				}
				return err
			})
		}
		if err := group.Wait(); !errors.Is(err, expected) || finishedCount.Load() != 10 {
			t.Errorf("Wait returned %v after %d of 10 tasks", err, finishedCount.Load())
		}
	})
}

func TestSemaphoreGrantsInArrivalOrderAndSkipsCanceledWaiter(t *testing.T) {
	runSimulated(t, func(t *testing.T, runtime sched.Runtime) {
		semaphore, tasks := sched.NewSemaphore(runtime, 10), sched.NewGroup(runtime, 0)
		canceled, cancel := context.WithCancel(t.Context())
		var granted []int64
		for _, weight := range []int64{6, 9, 20, 1} {
			ctx := t.Context()
			if weight == 9 {
				ctx = canceled
			}
			tasks.Go(func() error {
				if err := semaphore.Acquire(ctx, weight); err != nil {
					return err
				}
				defer semaphore.Release(weight)
				granted = append(granted, weight)
				return sched.Sleep(ctx, runtime, time.Second)
			})
			_ = sched.Sleep(t.Context(), runtime, time.Millisecond)
		}
		cancel()
		if err := tasks.Wait(); !errors.Is(err, context.Canceled) || !slices.Equal(granted, []int64{6, 20, 1}) {
			t.Errorf("granted weights = %v with error %v, expected [6 20 1] and a cancellation", granted, err)
		}
	})
}
