package client

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// capacity bounds the incomplete calls by count and by bytes.
type capacity struct {
	maxCount int
	maxBytes int64
	// weights holds maxBytes. A call takes at least minCallWeight, which bounds the count.
	weights       *semaphore.Weighted
	minCallWeight int64
}

func newCapacity(maxCount int, maxBytes int64) *capacity {
	return &capacity{
		maxCount: maxCount, maxBytes: maxBytes,
		weights: semaphore.NewWeighted(maxBytes), minCallWeight: max(maxBytes/int64(maxCount), 1),
	}
}

// acquireWeight sets call.weight, and waits for it up to the deadline of call.
func (c *capacity) acquireWeight(ctx context.Context, call *call) error {
	if err := ctx.Err(); err != nil {
		return call.newInterruptionError(err, nil)
	}
	call.weight = min(max(int64(len(call.commit.Payload)), c.minCallWeight), c.maxBytes)
	if c.weights.TryAcquire(call.weight) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, call.deadline)
	defer cancel()
	if err := c.weights.Acquire(ctx, call.weight); err != nil {
		return call.newInterruptionError(
			err, newUnavailableError("the client is at MaxInFlightCount (%d) or MaxInFlightBytes (%d)",
				c.maxCount, c.maxBytes))
	}
	return nil
}

func (c *capacity) releaseWeight(weight int64) { c.weights.Release(weight) }
