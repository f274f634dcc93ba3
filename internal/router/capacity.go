package router

import (
	"context"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// capacity bounds the incomplete calls by count and by bytes.
type capacity struct {
	runtime  sched.Runtime
	maxCount int
	maxBytes int64
	// weights holds maxBytes. A call takes at least minCallWeight, which bounds the count.
	weights       *sched.Semaphore
	minCallWeight int64
}

func newCapacity(runtime sched.Runtime, maxCount int, maxBytes int64) *capacity {
	return &capacity{
		runtime: runtime, maxCount: maxCount, maxBytes: maxBytes,
		weights: sched.NewSemaphore(runtime, maxBytes), minCallWeight: max(maxBytes/int64(maxCount), 1),
	}
}

// tryAcquireWeight sets call.weight, and acquires it unless that would block or call has it already.
func (c *capacity) tryAcquireWeight(call *call) bool {
	if call.subscription != nil {
		return true // Watches never take the capacity of commits.
	}
	call.weight = min(max(int64(len(call.commit.Payload)), c.minCallWeight), c.maxBytes)
	call.hasWeight = call.hasWeight || c.weights.TryAcquire(call.weight)
	return call.hasWeight
}

// acquireWeight sets call.weight, and waits for it up to the deadline of call.
func (c *capacity) acquireWeight(ctx context.Context, call *call) error {
	if err := ctx.Err(); err != nil {
		return call.newInterruptionError(err, nil)
	}
	if c.tryAcquireWeight(call) {
		return nil
	}
	ctx, cancel := sched.WithTimeout(ctx, c.runtime, call.deadline-c.runtime.Elapsed())
	defer cancel()
	if err := c.weights.Acquire(ctx, call.weight); err != nil {
		return call.newInterruptionError(
			err, newUnavailableError("the client is at MaxInFlightCount (%d) or MaxInFlightBytes (%d)",
				c.maxCount, c.maxBytes))
	}
	return nil
}

func (c *capacity) releaseWeight(weight int64) { c.weights.Release(weight) }
