package replication

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// suspensionCheck treats a process that was suspended for timeouts.Takeover like one that starts. It could not
// answer a recovery, which may have revoked its disk, so it reads its witness record before it takes part in Raft.
type suspensionCheck struct {
	// deadline is the time.Duration until which no such suspension can have ended, or 0 before run.
	deadline atomic.Int64
}

// isPending may be called by any task.
func (c *suspensionCheck) isPending(now time.Duration) bool {
	deadline := time.Duration(c.deadline.Load())
	return deadline != 0 && now >= deadline
}

// run returns when ctx is canceled or the record does not agree with the disk.
func (c *suspensionCheck) run(ctx context.Context, w *witness) {
	runtime := w.host.options.Runtime
	for {
		now := runtime.Elapsed()
		if c.isPending(now) {
			// As at a start, an unreachable store only delays the node.
			err := sched.RunWithTimeout(ctx, runtime, timeouts.UnverifiedStart, w.verify)
			if errors.Is(err, ErrOldDisk) {
				w.host.Post(func() { w.host.Fail(err) })
				return
			}
		}
		c.deadline.Store(int64(now + timeouts.Takeover))
		if sched.Sleep(ctx, runtime, witnessInterval) != nil {
			return
		}
	}
}
