package rollback

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication"
)

// suspensionCheck treats a process that was suspended for timeouts.Takeover like one that starts. It could not
// answer a restore or a recovery, so it reads the store's owner and its position record before it takes part in Raft.
// If those reads do not succeed within timeouts.UnverifiedStart, a restored cluster has had the time to send its fence
// notice, and the other members decide for each group.
type suspensionCheck struct {
	options      *Options
	verifyRecord func(ctx context.Context) error
	// deadline is the time.Duration until which no such suspension can have ended, or 0 before run.
	deadline atomic.Int64
	// count is the number of suspensions, and verifiedCount its value at the start of the last successful read.
	count, verifiedCount atomic.Uint64
}

// readRecord reports whether the record has stopped the node.
func (c *suspensionCheck) readRecord(ctx context.Context, timeout time.Duration) (hasFailed bool) {
	count := c.count.Load()
	err := sched.RunWithTimeout(ctx, c.options.Runtime, timeout, func(ctx context.Context) error {
		if err := c.options.Store.VerifyOwner(ctx); err != nil {
			return err
		}
		return c.verifyRecord(ctx)
	})
	if errors.Is(err, replication.ErrOldDisk) {
		c.options.StopNode(err)
		return true
	}
	// The read for an earlier suspension can finish last.
	for verified := c.verifiedCount.Load(); err == nil && verified < count; verified = c.verifiedCount.Load() {
		c.verifiedCount.CompareAndSwap(verified, count)
	}
	return false
}

// repeatReads continues after the first read has timed out.
func (c *suspensionCheck) repeatReads(ctx context.Context, count uint64) {
	for c.count.Load() == count && c.verifiedCount.Load() != count {
		if c.readRecord(ctx, timeouts.RoutinePositionRecordInterval) ||
			sched.Sleep(ctx, c.options.Runtime, timeouts.PositionRecordInterval) != nil {
			return
		}
	}
}

// isPending may be called by any task.
func (c *suspensionCheck) isPending(now time.Duration) bool {
	deadline := time.Duration(c.deadline.Load())
	return deadline != 0 && now >= deadline
}

// run returns when ctx is canceled or the record does not agree with the disk.
func (c *suspensionCheck) run(ctx context.Context) {
	runtime := c.options.Runtime
	readers := sched.NewGroup(runtime, 0)
	defer func() { _ = readers.Wait() }() // The tasks return no error.
	for {
		now := runtime.Elapsed()
		if c.isPending(now) {
			count := c.count.Add(1)
			if c.readRecord(ctx, timeouts.UnverifiedStart) {
				return
			}
			readers.Go(func() error {
				c.repeatReads(ctx, count)
				return nil
			})
			noticeDelay := max(0, now+timeouts.UnverifiedStart-runtime.Elapsed())
			if c.verifiedCount.Load() != count && sched.Sleep(ctx, runtime, noticeDelay) != nil {
				return
			}
		}
		c.deadline.Store(int64(now + timeouts.Takeover))
		if sched.Sleep(ctx, runtime, timeouts.PositionRecordInterval) != nil {
			return
		}
	}
}
