// Package compactiontest maintains a treetest.Cluster. Package treetest cannot, because the tests of package
// compaction import it.
package compactiontest

import (
	"context"
	"log/slog"
	"time"

	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// RunMaintainers runs compaction, erasure and garbage collection for deadlineCount erase deadlines of virtual time.
func RunMaintainers(c *treetest.Cluster, deadlineCount int) {
	RunMaintainersWithDeadline(c, deadlineCount, time.Hour)
}

// RunMaintainersWithDeadline is RunMaintainers with another erase deadline.
func RunMaintainersWithDeadline(c *treetest.Cluster, deadlineCount int, deadline time.Duration) {
	logger := slog.New(slog.DiscardHandler)
	options := compaction.Options{
		Scheduler: pacing.NewScheduler(c.Runtime),
		Runtime:   c.Runtime, Trees: c.Trees, Store: c.Store, EraseDeadline: deadline, DedupWindow: time.Minute,
		Limiter: compaction.NewLimiter(c.Runtime), History: compaction.NewHistory(),
		Logger: logger, Metrics: compaction.NewMetrics(nil),
		Scrub: scrub.NewNode(scrub.Options{
			Runtime: c.Runtime, Store: c.Store, Trees: c.Trees, Logger: logger,
			Scheduler: pacing.NewScheduler(c.Runtime),
		}),
		IsFlushLate: func() bool { return false },
	}
	ctx, cancel := context.WithCancel(context.Background())
	maintainers := sched.NewGroup(c.Runtime, 0)
	for _, partition := range c.Partitions {
		maintainers.Go(func() error {
			compaction.NewMaintainer(options, partition).Run(ctx)
			return nil
		})
	}
	c.AdvanceTime(time.Duration(deadlineCount) * options.EraseDeadline)
	cancel()
	c.Check(maintainers.Wait())
}
