package sched

import (
	"context"
	"sync"
	"time"
)

// RunHedged calls attempt for the indexes below count in order, until one call succeeds. It starts the next call when
// one fails, or after hedgeDelay. It returns the index of the first success, or -1, once it has canceled the other
// calls and all have returned. Such a call may have succeeded too.
func RunHedged(
	ctx context.Context, runtime Runtime, count int, hedgeDelay time.Duration,
	attempt func(ctx context.Context, index int) (isSuccess bool),
) int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, failure := NewGroup(runtime, 0), runtime.NewSignal()
	var success sync.Once
	successIndex := -1
	for index := range count {
		if index > 0 {
			if failure.Wait(ctx, hedgeDelay); ctx.Err() != nil {
				break
			}
		}
		tasks.Go(func() error {
			if attempt(ctx, index) {
				success.Do(func() { successIndex = index })
				cancel()
			} else {
				failure.Notify()
			}
			return nil
		})
	}
	_ = tasks.Wait() // No task returns an error.
	return successIndex
}
