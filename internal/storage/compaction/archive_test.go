package compaction

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// snapshot is the model after a flush or a restore.
type snapshot struct {
	time      time.Time
	sessions  map[string]*treetest.Session
	isRestore bool
}

// historyCluster has the default history window of its erase deadline, and remembers each flushed state.
type historyCluster struct {
	*testCluster
	snapshots []snapshot
	// lateRecords holds the records that were stored after a rewind, and whose removal is due before their window ends.
	lateRecords []format.HistoryRecordID
}

func runHistoryTest(t treetest.T, seed uint64, eraseDeadline time.Duration, test func(*historyCluster)) {
	runSeededTest(t, seed, eraseDeadline, func(cluster *testCluster) {
		cluster.runWithoutMaintainers(func() {
			cluster.historyWindow = clustersettings.Values{EraseDeadline: eraseDeadline}.GetHistoryWindow()
		})
		c := &historyCluster{testCluster: cluster}
		c.takeSnapshot(false)
		test(c)
	})
}

func (c *historyCluster) takeSnapshot(isRestore bool) time.Time {
	now := c.Runtime.Now().Truncate(time.Microsecond)
	c.snapshots = append(c.snapshots, snapshot{now, c.CopySessions(), isRestore})
	c.AdvanceTime(time.Millisecond)
	return now
}

// flushChanges returns the time of the flushed state.
func (c *historyCluster) flushChanges() time.Time {
	c.Flush()
	return c.takeSnapshot(false)
}

// getExpectedSessions returns the newest flushed state of each session that is not after asOf.
func (c *historyCluster) getExpectedSessions(asOf time.Time) map[string]*treetest.Session {
	index := len(c.snapshots) - 1
	for c.snapshots[index].time.After(asOf) {
		index--
	}
	expected := maps.Clone(c.snapshots[index].sessions)
	if index+1 < len(c.snapshots) && !c.snapshots[index+1].isRestore {
		for id, session := range c.snapshots[index+1].sessions {
			if session.Head.UpdateTime <= asOf.UnixMicro() {
				expected[id] = session
			}
		}
	}
	return expected
}

// observeLateRecords precedes a rewind, which can undo the rewrites of an old removal. Its erasure is then late, and
// shortens the history.
func (c *historyCluster) observeLateRecords() {
	rewindTime := c.Runtime.Now().UnixMicro()
	c.Store.ObservePut = func(key string, _ []byte) {
		id, isRecord := format.ParseHistoryKey(key)
		if isRecord && id.RemovalTime <= rewindTime &&
			c.isRemovalDue(id, time.UnixMicro(id.ArchiveTime).Add(c.historyWindow)) {
			c.lateRecords = append(c.lateRecords, id)
		}
	}
}

func (c *historyCluster) isRemovalDue(id format.HistoryRecordID, now time.Time) bool {
	return bucket.IsRemovalDue(id, clustersettings.NewEraseSchedule(c.eraseDeadline), now)
}

// isErasedEarly reports whether the state at asOf precedes a late record that has expired.
func (c *historyCluster) isErasedEarly(asOf time.Time) bool {
	return slices.ContainsFunc(c.lateRecords, func(id format.HistoryRecordID) bool {
		return asOf.UnixMicro() <= id.ArchiveTime && c.isRemovalDue(id, c.Runtime.Now())
	})
}

func (c *historyCluster) checkStateAsOf(asOf time.Time) {
	c.Helper()
	exported, err := c.ExportAsOf(asOf)
	if errors.Is(err, bucket.ErrNoState) && c.isErasedEarly(asOf) {
		return
	}
	if err != nil {
		c.Fatalf("the state of %v ago, in a window of %v: %v", c.Runtime.Now().Sub(asOf), c.historyWindow, err)
	}
	expected := c.getExpectedSessions(asOf)
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(exported)), slices.Sorted(maps.Keys(expected))) {
		if !treetest.IsExportOf(exported[id], expected[id]) {
			c.Fatalf("session %q differs from its state at %v", id, asOf)
		}
	}
}

// listRecentSnapshots returns those within the window.
func (c *historyCluster) listRecentSnapshots() []snapshot {
	return slices.DeleteFunc(slices.Clone(c.snapshots), func(s snapshot) bool {
		return c.Runtime.Now().Sub(s.time) >= c.historyWindow
	})
}

// checkWindow checks both ends of the window, and the times of some changes and flushes in it.
func (c *historyCluster) checkWindow(t *rapid.T) {
	c.checkStateAsOf(c.Runtime.Now())
	if start := c.Runtime.Now().Add(-c.historyWindow).Add(time.Millisecond); start.After(c.snapshots[0].time) {
		c.checkStateAsOf(start)
	}
	for recent, count := c.listRecentSnapshots(), 0; len(recent) > 0 && count < 3; count++ {
		offset := time.Duration(rapid.IntRange(0, 4000).Draw(t, "microseconds")) * time.Microsecond
		if asOf := rapid.SampledFrom(recent).Draw(t, "snapshot").time.Add(offset); asOf.Before(c.Runtime.Now()) {
			c.checkStateAsOf(asOf)
		}
	}
}

func (c *historyCluster) drawFlushes(t *rapid.T) {
	for range rapid.SampledFrom([]int{1, 1, 2, 3, 25}).Draw(t, "flush count") {
		for range rapid.IntRange(1, 4).Draw(t, "change count") {
			c.DrawChange(t, sessionCount)
			c.AdvanceTime(time.Millisecond)
		}
		c.flushChanges()
	}
}

func (c *historyCluster) publishPartitions() {
	for _, partition := range c.Partitions {
		c.Check(partition.Publish())
	}
}

func (c *historyCluster) restoreAsOf(asOf time.Time) {
	c.runWithoutMaintainers(func() { c.RestoreAsOf(asOf, c.getExpectedSessions(asOf)) })
	c.takeSnapshot(true)
}

func (c *historyCluster) drawAction(t *rapid.T) {
	partitionIndex := rapid.IntRange(0, len(c.Partitions)-1).Draw(t, "partition")
	switch rapid.SampledFrom([]string{
		"flush", "flush", "flush", "sleep", "sleep", "sleep", "outage", "late PUT",
		"split", "restart", "restore", "rewind",
	}).Draw(t, "action") {
	case "flush":
		c.drawFlushes(t)
	case "sleep":
		c.AdvanceTime(c.historyWindow / time.Duration(rapid.SampledFrom([]int{1, 2, 3, 8}).Draw(t, "divisor")))
	case "outage":
		pattern := rapid.SampledFrom([]string{".data", ".index", "history/"}).Draw(t, "failing keys")
		c.Store.DelayPuts(func(key string) bool { return strings.Contains(key, pattern) })
		c.DrawChange(t, sessionCount)
		if err := c.TryFlush(); !errors.Is(err, treetest.ErrInjected) {
			c.Check(err)
		}
		c.AdvanceTime(c.historyWindow / 8)
		c.Store.DelayPuts(nil)
		c.flushChanges()
	case "late PUT":
		c.Store.ApplyDelayedPuts()
	case "split":
		if len(c.Partitions) < 5 {
			c.runWithoutMaintainers(func() { c.Split(partitionIndex) })
			c.publishPartitions()
		}
	case "restart":
		c.runWithoutMaintainers(c.Restart)
	case "restore":
		c.runWithoutMaintainers(func() { c.Restore() })
	case "rewind":
		if recent := c.listRecentSnapshots(); len(recent) > 0 {
			c.observeLateRecords()
			c.restoreAsOf(rapid.SampledFrom(recent).Draw(t, "snapshot").time)
		}
	}
}

func (c *historyCluster) checkHistoryIsEmpty() {
	c.Helper()
	for _, record := range c.ListObjects(format.HistoryPrefix) {
		id, _ := format.ParseHistoryKey(record.Key)
		isCurrent := func(p *treetest.Partition) bool { return format.GetManifestID(p.GetManifest()) == id.ManifestID }
		if !id.IsBase() || !slices.ContainsFunc(c.Partitions, isCurrent) {
			c.Fatalf("%s has outlived the window of %v", record.Key, c.historyWindow)
		}
	}
}

func TestRandomHistoryKeepsEveryStateOfTheWindowAndLeavesNoGarbage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		runHistoryTest(t, rapid.Uint64().Draw(t, "seed"), 4*time.Minute, func(c *historyCluster) {
			c.setLayout(drawLayout(t))
			for range rapid.IntRange(5, 25).Draw(t, "action count") {
				c.drawAction(t)
				c.checkWindow(t)
			}
			c.CheckTrees()
			c.Store.ApplyDelayedPuts()
			c.AdvanceTime(c.eraseDeadline)
			c.checkErased()
			c.AdvanceTime(c.eraseDeadline)
			c.checkNoGarbage()
			c.checkHistoryIsEmpty()
			c.checkNoWrites(c.eraseDeadline)
			c.CheckTrees()
			c.CheckBucket()
		})
	})
}

// appendFlushes makes flushCount flushes at the default interval, and returns the time of the first.
func (c *historyCluster) appendFlushes(flushCount int) (firstTime time.Time) {
	for index := range flushCount {
		// A smaller message would give no merge the credit to copy it.
		c.Append(fmt.Sprint("session-", index%20), c.NewMessages(1, 3000)...)
		if c.Flush(); index == 0 {
			firstTime = c.takeSnapshot(false)
		}
		c.AdvanceTime(flushInterval)
	}
	return firstTime
}

func TestSearchForOrphansKeepsTheHistoryAcrossSplits(t *testing.T) {
	runHistoryTest(t, 1, 4*time.Hour, func(c *historyCluster) {
		times := []time.Time{c.appendFlushes(30)}
		for range 2 {
			c.runWithoutMaintainers(func() { c.Split(0) })
			c.publishPartitions()
			times = append(times, c.appendFlushes(80))
		}
		for c.Runtime.Now().Sub(times[2]) < c.historyWindow {
			for _, asOf := range times {
				if c.Runtime.Now().Sub(asOf) < c.historyWindow {
					c.checkStateAsOf(asOf)
				}
			}
			c.runWithoutMaintainers(c.Restart) // Each leader searches for orphans.
			c.appendFlushes(24)
		}
	})
}

// The oldest kept state has objects from before its fence, which later merges have replaced.
func TestSearchForOrphansKeepsTheOldestState(t *testing.T) {
	runHistoryTest(t, 1, 40*time.Minute, func(c *historyCluster) {
		var times []time.Time
		for range 360 { // The second tier is merged after about 260 flushes.
			c.running[0].collector.needsSearch.Store(true)
			times = append(times, c.appendFlushes(1))
			c.checkStateAsOf(times[max(0, len(times)+1-int(c.historyWindow/flushInterval))])
		}
	})
}

func TestRestoreOfEarlierStateKeepsItsObjectsAndCanBeUndone(t *testing.T) {
	runHistoryTest(t, 1, 4*time.Hour, func(c *historyCluster) {
		earlyTime := c.appendFlushes(40)
		c.runWithoutMaintainers(func() { c.Restore() })
		lateTime := c.appendFlushes(1)
		c.restoreAsOf(earlyTime)
		c.AdvanceTime(20 * time.Minute)
		c.checkStateAsOf(lateTime)
		c.AdvanceTime(c.eraseDeadline)
		c.CheckTrees()
		c.CheckBucket()
		c.checkErased()
		c.checkNoGarbage()
	})
}

func TestLateErasureShortensTheHistory(t *testing.T) {
	runHistoryTest(t, 1, time.Hour, func(c *historyCluster) {
		c.Append("a", c.NewMessages(1, 100)...)
		c.Append("b", c.NewMessages(1, 100)...)
		asOf := c.flushChanges()
		c.runWithoutMaintainers(func() {
			c.Delete("a")
			c.flushChanges()
			c.AdvanceTime(c.eraseDeadline - c.historyWindow/2)
		})
		c.AdvanceTime(c.historyWindow / 2)
		c.checkErased()
		if _, err := c.ExportAsOf(asOf); !errors.Is(err, bucket.ErrNoState) {
			c.Fatalf("the export of the erased state has error %v, expected bucket.ErrNoState", err)
		}
	})
}

func TestRemovalIsPendingWhileTheHistoryHasItsBytes(t *testing.T) {
	runHistoryTest(t, 1, time.Hour, func(c *historyCluster) {
		c.Append("a", c.NewMessages(1, 100)...)
		c.flushChanges()
		c.Delete("a")
		c.flushChanges()
		keptCount := 0
		for range 30 {
			c.runWithoutMaintainers(c.Restart)
			c.Store.RefusesDeletes = keptCount > 0 && keptCount < 12
			c.AdvanceTime(2 * time.Minute)
			manifest := c.Partitions[0].GetManifest()
			if format.GetOldestPendingErasure(manifest) == 0 && c.FindBytes(c.RemovedMessages) != "" {
				if keptCount++; c.running[0].GetHealth(manifest).HistoryRemovalTime == 0 {
					c.Fatalf("the bucket has a removed message, but no removal is pending")
				}
			}
		}
		c.checkErased()
		if removalTime := c.running[0].GetHealth(c.Partitions[0].GetManifest()).HistoryRemovalTime; keptCount < 12 ||
			removalTime != 0 {
			c.Fatalf("the history had the message in %d checks and has removal time %d, expected 12 and 0",
				keptCount, removalTime)
		}
	})
}

func TestRecordOfFastClockExpires(t *testing.T) {
	runHistoryTest(t, 1, time.Hour, func(c *historyCluster) {
		c.Append("a", c.NewMessages(1, 100)...)
		c.Sessions["a"].Head.UpdateTime += (1000 * time.Hour).Microseconds()
		c.Flush()
		c.AdvanceTime(c.eraseDeadline)
		c.checkHistoryIsEmpty()
	})
}

func TestStateIsRefusedInGapAndAfterEraseDeadline(t *testing.T) {
	runHistoryTest(t, 1, defaultEraseDeadline, func(c *historyCluster) {
		firstTime := c.appendFlushes(120)
		c.cancel()
		requireRefusal := func(asOf time.Time, expected string) {
			_, err := c.ExportAsOf(asOf)
			if !errors.Is(err, bucket.ErrNoState) || !strings.Contains(err.Error(), expected) {
				c.Fatalf("the export has error %v, expected %q", err, expected)
			}
		}
		records := c.ListObjects(format.HistoryPrefix)
		var lostKeys []string
		for _, record := range records[3 : len(records)-1] {
			lostKeys = append(lostKeys, record.Key)
		}
		c.Check(c.Store.Delete(context.Background(), lostKeys))
		requireRefusal(firstTime.Add(10*time.Minute), "gap")
		requireRefusal(c.Runtime.Now().Add(time.Minute), "future")
		c.checkStateAsOf(firstTime)
		for _, isExpiring := range []bool{false, true} {
			states, err := bucket.LoadStatesAsOf(context.Background(), c.Runtime, c.Store, firstTime)
			if c.Check(err); states[0].IsExpiring != isExpiring {
				c.Fatalf("IsExpiring is %t after %v", states[0].IsExpiring, c.Runtime.Now().Sub(firstTime))
			}
			c.AdvanceTime(defaultEraseDeadline / 2)
		}
		requireRefusal(firstTime, "erase deadline")
	})
}

// A full window has 16 times the manifests of the first period.
func TestStoreCallsDoNotGrowWithTheHistory(t *testing.T) {
	runHistoryTest(t, 1, 8*time.Hour, func(c *historyCluster) {
		countCalls := func(action func()) int {
			before := c.Store.GetCallCounts()
			action()
			after := c.Store.GetCallCounts()
			return after.Get + after.List - before.Get - before.List
		}
		// Neither may read the kept manifests or the replaced index files.
		measureSearches := func() (searchCount, readerCount int) {
			c.cancel()
			c.Check(c.maintainers.Wait())
			defer c.startMaintainers()
			options := c.getOptions()
			options.schedule = clustersettings.NewEraseSchedule(c.eraseDeadline)
			collector := newCollector(options, c.Partitions[0])
			collector.needsSearch.Store(true)
			current, _ := c.Partitions[0].AcquireTree(context.Background())
			defer current.Release()
			searchCount = countCalls(func() { c.Check(collector.searchOrphans(context.Background(), current)) })
			return searchCount, countCalls(func() {
				_, err := bucket.FindUnpublishedChanges(context.Background(), c.Runtime, c.Store, bucket.Shard{})
				c.Check(err)
			})
		}
		c.appendFlushes(int(c.historyWindow / flushInterval / 16))
		firstSearchCount, firstReaderCount := measureSearches()
		c.appendFlushes(int(c.historyWindow / flushInterval))
		searchCount, readerCount := measureSearches()
		// The oldest manifest has a few dozen runs, and a LIST returns 1,000 keys.
		if searchCount > firstSearchCount+40 || readerCount > firstReaderCount+20 {
			c.Fatalf("a full window takes %d and %d calls, and a sixteenth %d and %d",
				searchCount, readerCount, firstSearchCount, firstReaderCount)
		}
	})
}

// BenchmarkHistoryWindow runs a busy partition for 7 hours, with and without the default window.
func BenchmarkHistoryWindow(b *testing.B) {
	const flushCount = int(7 * time.Hour / flushInterval)
	for _, window := range []time.Duration{0, 6 * time.Hour} {
		b.Run(window.String(), func(b *testing.B) {
			runClusterTest(b, defaultEraseDeadline, func(c *testCluster) {
				c.runWithoutMaintainers(func() { c.historyWindow, c.ForgetsSegments = window, true })
				runSessionLoad(c, flushCount, 17)
				counts, recordBytes := c.Store.GetCallCounts(), int64(0)
				records := c.ListObjects(format.HistoryPrefix)
				for _, record := range records {
					recordBytes += record.Size
				}
				callCount := counts.Put + counts.Get + counts.List + counts.Delete
				b.ReportMetric(float64(callCount)/float64(flushCount), "calls/flush")
				b.ReportMetric(float64(format.GetStoredBytes(c.Partitions[0].GetManifest()))/1e6, "live-MB")
				b.ReportMetric(float64(c.getStoredBytes())/1e6, "stored-MB")
				b.ReportMetric(float64(len(records)), "records")
				b.ReportMetric(float64(recordBytes)/1e6, "record-MB")
			})
		})
	}
}
