package compaction

import (
	"context"
	"log/slog"
	"time"

	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

const (
	shortEraseDeadline   = 20 * time.Second
	defaultEraseDeadline = 24 * time.Hour
	dedupWindow          = 5 * time.Minute
	flushInterval        = 10 * time.Second
)

// testCluster adds a maintainer for each partition.
type testCluster struct {
	*treetest.Cluster
	eraseDeadline time.Duration
	history       *History
	cancel        context.CancelFunc
	maintainers   *sched.Group
	// running has the maintainer of each partition.
	running     []*Maintainer
	isFlushLate bool
	// hasOldNodes limits the merges to format version 1.
	hasOldNodes bool
}

func runSeededTest(t treetest.T, seed uint64, eraseDeadline time.Duration, test func(*testCluster)) {
	treetest.Run(t, seed, func(cluster *treetest.Cluster) {
		cluster.WritesManifestCopies = true
		c := &testCluster{
			Cluster: cluster, eraseDeadline: eraseDeadline, history: NewHistory(),
			maintainers: sched.NewGroup(cluster.Runtime, 0),
		}
		c.startMaintainers()
		test(c)
	})
}

func runClusterTest(t treetest.T, eraseDeadline time.Duration, test func(*testCluster)) {
	runSeededTest(t, 1, eraseDeadline, test)
}

func (c *testCluster) getOptions() Options {
	return Options{
		Scheduler: pacing.NewScheduler(c.Runtime),
		Runtime:   c.Runtime, Trees: c.Trees, Store: c.Store, EraseDeadline: c.eraseDeadline, DedupWindow: dedupWindow,
		Limiter: NewLimiter(c.Runtime), History: c.history, Logger: slog.New(slog.DiscardHandler),
		Metrics: NewMetrics(nil),
		Scrub: scrub.NewNode(scrub.Options{
			Scheduler: pacing.NewScheduler(c.Runtime),
			Runtime:   c.Runtime, Store: c.Store, Trees: c.Trees, Logger: slog.New(slog.DiscardHandler),
		}),
		IsFlushLate:     func() bool { return c.isFlushLate },
		writesPlainRuns: &c.hasOldNodes,
	}
}

func (c *testCluster) startMaintainers() {
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	options := c.getOptions()
	c.running = nil
	for _, partition := range c.Partitions {
		maintainer := NewMaintainer(options, partition)
		c.running = append(c.running, maintainer)
		c.maintainers.Go(func() error {
			maintainer.Run(ctx)
			return nil
		})
	}
}

// runWithoutMaintainers interrupts the maintainers wherever they are, as a change of leader does.
func (c *testCluster) runWithoutMaintainers(action func()) {
	c.cancel()
	c.Check(c.maintainers.Wait())
	action()
	c.startMaintainers()
}

func (c *testCluster) checkErased() {
	c.Helper()
	if key := c.FindBytes(c.RemovedMessages); key != "" {
		c.Fatalf("%s holds a removed message after the erase deadline of %v", key, c.eraseDeadline)
	}
	for _, partition := range c.Partitions {
		if removalTime := format.GetOldestPendingErasure(partition.GetManifest()); removalTime != 0 {
			c.Fatalf("the removal at %d is pending after the erase deadline", removalTime)
		}
	}
}

// checkNoGarbage requires that the newest manifests reference every object and are the only ones.
func (c *testCluster) checkNoGarbage() {
	c.Helper()
	isReferenced := map[string]bool{}
	for _, partition := range c.Partitions {
		current, _ := partition.AcquireTree(context.Background())
		isReferenced[format.GetManifestID(current.Manifest()).GetKey()] = true
		for _, file := range format.GetIndexFiles(current.Manifest()) {
			for partIndex := range format.GetPartCount(file) {
				isReferenced[format.GetFileID(file).GetIndexKey(partIndex)] = true
			}
		}
		tables, err := tree.ReadObjectTables(current.GetRuns())
		current.Release()
		c.Check(err)
		for _, table := range tables {
			for _, object := range table {
				isReferenced[object.ID.GetDataKey()] = true
			}
		}
	}
	for _, object := range append(c.ListObjects(format.ObjectPrefix), c.ListObjects(format.ManifestPrefix)...) {
		if !isReferenced[object.Key] {
			c.Fatalf("%s is not referenced and was not collected", object.Key)
		}
	}
}

func (c *testCluster) countWrites() int {
	counts := c.Store.GetCallCounts()
	return counts.Put + counts.Delete
}

func (c *testCluster) checkNoWrites(duration time.Duration) {
	c.Helper()
	writeCount := c.countWrites()
	c.AdvanceTime(duration)
	if c.countWrites() != writeCount {
		c.Fatalf("an idle cluster made %d store writes in %v", c.countWrites()-writeCount, duration)
	}
}

func (c *testCluster) getStoredBytes() (size int64) {
	for _, object := range c.ListObjects("") {
		size += object.Size
	}
	return size
}

// countColdGets reads a whole session with an empty cache. The maintainers must be blocked.
func (c *testCluster) countColdGets(id string) int {
	var keys []string
	for _, object := range c.ListObjects(format.ObjectPrefix) {
		keys = append(keys, object.Key)
	}
	c.Cache.Evict(keys)
	getCount, head := c.Store.GetCallCounts().Get, c.Sessions[id].Head
	c.CheckRange(id, head.FirstIndex, head.NextIndex)
	return c.Store.GetCallCounts().Get - getCount
}
