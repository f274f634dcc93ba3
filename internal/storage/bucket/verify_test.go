package bucket_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// interceptedStore calls beforeGet with the key of each GET.
type interceptedStore struct {
	objstore.Store
	beforeGet func(key string)
}

func (s interceptedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.beforeGet(key)
	return s.Store.Get(ctx, key, offset, length)
}

func eraseSession(c *treetest.Cluster, id string) {
	c.Delete(id)
	c.Flush()
	logger := slog.New(slog.DiscardHandler)
	options := compaction.Options{
		Scheduler: pacing.NewScheduler(c.Runtime),
		Runtime:   c.Runtime, Trees: c.Trees, Store: c.Store, EraseDeadline: time.Hour, DedupWindow: time.Minute,
		Limiter: compaction.NewLimiter(c.Runtime), History: compaction.NewHistory(),
		Logger: logger, Metrics: compaction.NewMetrics(nil),
		Scrub: scrub.NewNode(scrub.Options{
			Runtime: c.Runtime, Store: c.Store, Trees: c.Trees, Logger: logger,
			Scheduler: pacing.NewScheduler(c.Runtime),
		}),
		IsFlushLate: func() bool { return false }, IsEncryptionEnabled: func() bool { return true },
	}
	ctx, cancel := context.WithCancel(context.Background())
	maintainer := sched.NewGroup(c.Runtime, 0)
	maintainer.Go(func() error {
		compaction.NewMaintainer(options, c.Partitions[0]).Run(ctx)
		return nil
	})
	c.AdvanceTime(options.EraseDeadline)
	cancel()
	c.Check(maintainer.Wait())
}

func TestVerifyReportsNoDamageWhenErasuresOvertakeIt(t *testing.T) {
	const sessionCount, erasureCount = 20, 15
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for index := range sessionCount {
			c.Append(fmt.Sprint(index), c.NewMessages(2, 20)...)
		}
		c.Flush()
		erasedCount, hasLoadedManifest := 0, false
		store := interceptedStore{c.Store, func(key string) {
			if strings.HasPrefix(key, "manifests/") {
				hasLoadedManifest = true
			} else if hasLoadedManifest && erasedCount < erasureCount {
				hasLoadedManifest = false
				erasedCount++
				eraseSession(c, fmt.Sprint(erasedCount))
			}
		}}
		report, err := bucket.Verify(context.Background(), c.Runtime, store, nil)
		if err != nil || len(report.Problems) > 0 || report.SessionCount != sessionCount-erasureCount {
			t.Fatalf("after %d erasures, Verify reports %+v and the error %v", erasedCount, report, err)
		}
	})
}
