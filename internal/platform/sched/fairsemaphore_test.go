package sched_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestFairSemaphoreAlternatesOwnersAndSkipsCanceledWaiter(t *testing.T) {
	runSimulated(t, func(t *testing.T, runtime sched.Runtime) {
		semaphore, tasks := sched.NewFairSemaphore(runtime, 2, 1), sched.NewGroup(runtime, 0)
		canceled, cancel := context.WithCancel(t.Context())
		if !semaphore.TryAcquire("x") || semaphore.TryAcquire("x") {
			t.Error("TryAcquire did not grant exactly ownerCapacity 1")
		}
		granted := ""
		for _, owner := range []string{"a", "a", "a", "x", "b", "b", "c", "d"} {
			ctx := t.Context()
			if owner == "x" || owner == "c" {
				ctx = canceled
			}
			tasks.Go(func() error {
				if err := semaphore.Acquire(ctx, owner); err != nil {
					return err
				}
				defer semaphore.Release(owner)
				granted += owner
				return sched.Sleep(ctx, runtime, time.Second)
			})
			_ = sched.Sleep(t.Context(), runtime, time.Millisecond)
		}
		cancel()
		if err := tasks.Wait(); !errors.Is(err, context.Canceled) || granted != "abdaba" {
			t.Errorf("granted owners = %q with error %v, expected abdaba and a cancellation", granted, err)
		}
	})
}
