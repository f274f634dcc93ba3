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
// notice, and the other members decide for each group. If a recovery names the node, it awaits that decision first.
type suspensionCheck struct {
	options      *Options
	verifyRecord func(ctx context.Context) error
	// deadline is the time.Duration until which no such suspension can have ended, or 0 before run.
	deadline atomic.Int64
	// count is the number of suspensions, and verifiedCount its value at the start of the last successful read.
	count, verifiedCount atomic.Uint64
}

var errRecoveryPending = errors.New("a recovery that names the node may yet revoke it")

// verifyStore returns errRecoveryPending only if checksRecovery. It reads the request of a recovery before the record,
// because a recovery deletes its request after the revocation.
func (c *suspensionCheck) verifyStore(ctx context.Context, timeout time.Duration, checksRecovery bool) error {
	return sched.RunWithTimeout(ctx, c.options.Runtime, timeout, func(ctx context.Context) error {
		tasks := sched.NewGroup(c.options.Runtime, 0)
		tasks.Go(func() error { return c.options.Store.VerifyOwner(ctx) })
		isNamed := checksRecovery && c.options.IsNamedByRecovery(ctx)
		if err := tasks.Wait(); isNamed {
			return errRecoveryPending
		} else if err != nil {
			return err
		}
		return c.verifyRecord(ctx)
	})
}

// readRecord reports whether the record has stopped the node.
func (c *suspensionCheck) readRecord(ctx context.Context, timeout time.Duration) (hasFailed bool) {
	count := c.count.Load()
	err := c.verifyStore(ctx, timeout, true)
	if errors.Is(err, errRecoveryPending) {
		c.options.WaitForRecoveryDecision(ctx)
		err = c.verifyStore(ctx, timeout, false)
	}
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
