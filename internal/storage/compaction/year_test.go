package compaction

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// BenchmarkYear scales a cluster that stores 2.2 TB and 2.74 million sessions a day. yearScale has the other factors.
const (
	// One session stands for sessionScale sessions.
	sessionScale      = 40_000
	dailySessionCount = 68.5
	// The one partition stands for each of realPartitionCount, and so has as many full runs as each of those.
	realPartitionCount = 6
	yearFullRunWeight  = tree.DefaultFullRunWeight * realPartitionCount / sessionScale
	yearLargeFileSize  = 32 << 20 * realPartitionCount / sessionScale
	// The retention scan of a partition deletes at most 5,120 sessions per second.
	maxDailyExpirationCount = 5120 * 86400 * realPartitionCount / sessionScale
)

const (
	// A session has one commit in each of a log-normal number of consecutive flushes. That commit stands for
	// requestsPerCommit real ones, and is stored with about commitOverhead further bytes.
	meanFlushCount     = 190
	yearCommitSize     = 4480
	commitOverhead     = 16
	requestsPerCommit  = 5
	trimsPerDelete     = 0.1
	reportIntervalDays = 30
)

// yearScale says how far a scenario departs from the real cluster to finish in minutes.
type yearScale struct {
	dayCount int
	// One byte of a data object stands for dataScale bytes. Objects and extents shrink by the same factor, so the
	// extents per session and the index entries keep their real values.
	dataScale int
	// A day, which is also the erase deadline, has dailyFlushCount flushes instead of 8,640. With too few, the inputs
	// of the first two tiers exceed a full run, and their merges end early, which the real ones never do.
	dailyFlushCount int
}

var (
	scaledYear = yearScale{dayCount: 360, dataScale: 64, dailyFlushCount: 768}
	// A flush earns credit for rewrites with its index too, so only unscaled data gives the real uploads and
	// cold reads.
	unscaledMonth = yearScale{dayCount: 30, dataScale: 1, dailyFlushCount: 3072}
)

func (s yearScale) getDayDuration() time.Duration {
	return time.Duration(s.dailyFlushCount) * flushInterval
}

// yearScenario is a workload and a storage design.
type yearScenario struct {
	name string
	yearScale
	// dailyDeleteShare is the part of the stored sessions, of any age, that is deleted per day.
	dailyDeleteShare float64
	// retentionDays and splitDay are 0 for none. The retention applies from retentionStartDay on.
	retentionDays, retentionStartDay, splitDay int
	hasOwnCommitIDs                            bool
	objectSize                                 int
	isUnencrypted                              bool
}

// growingSession appends one commit to each flush.
type growingSession struct {
	id                   string
	remainingCommitCount int
}

// yearWorkload writes and removes sessions.
type yearWorkload struct {
	*testCluster
	yearScenario
	random  *rand.Rand
	growing []growingSession
	// finishedIDs holds the other live sessions, oldest first.
	finishedIDs  []string
	removalCount int
	day          int
	// requests holds, by session hash, what the next flush remembers of own commit IDs.
	requests map[keyspace.SessionHash]format.SessionRequests
}

// drawCount rounds mean at random.
func (w *yearWorkload) drawCount(mean float64) int { return int(mean + w.random.Float64()) }

func (w *yearWorkload) drawLogNormal(mean float64) int {
	return 1 + int(mean*math.Exp(w.random.NormFloat64()-0.5))
}

func (w *yearWorkload) appendCommits() {
	for range w.drawCount(dailySessionCount / float64(w.dailyFlushCount)) {
		id := fmt.Sprintf("session-id-%016x", w.random.Uint64())
		w.growing = append(w.growing, growingSession{id, w.drawLogNormal(meanFlushCount)})
	}
	for index := range w.growing {
		session := &w.growing[index]
		w.Append(session.id, w.NewMessages(1, yearCommitSize/w.dataScale-commitOverhead)...)
		w.rememberCommit(session.id)
		session.remainingCommitCount--
		if session.remainingCommitCount == 0 {
			w.finishedIDs = append(w.finishedIDs, session.id)
		}
	}
	w.growing = slices.DeleteFunc(w.growing, func(s growingSession) bool { return s.remainingCommitCount == 0 })
}

func (w *yearWorkload) rememberCommit(id string) {
	if !w.hasOwnCommitIDs {
		return
	}
	session, nextIndex := format.SessionRequests{SessionHash: keyspace.HashSessionID(id)}, w.Sessions[id].Head.NextIndex
	for range requestsPerCommit {
		messages := format.IndexRange{First: nextIndex - 1, Next: nextIndex}
		session.AddOlderRequest(format.Request{Digest: w.random.Uint64(), Messages: messages})
	}
	w.requests[session.SessionHash] = session
}

func (w *yearWorkload) recordRemoval(id string) {
	w.removalCount++
	if !w.hasOwnCommitIDs {
		return
	}
	hash, head := keyspace.HashSessionID(id), w.Sessions[id].Head
	kept := format.IndexRange{First: head.FirstIndex, Next: head.NextIndex}
	session := format.SessionRequests{SessionHash: hash, Removal: format.Removal{Time: head.UpdateTime, Kept: kept}}
	for _, request := range w.requests[hash].Requests {
		session.AddOlderRequest(request)
	}
	w.requests[hash] = session
}

// addRequests needs a cluster of one partition.
func (w *yearWorkload) addRequests(input *tree.FlushInput) {
	for _, hash := range slices.Sorted(maps.Keys(w.requests)) {
		input.Requests = append(input.Requests, w.requests[hash])
	}
	clear(w.requests)
}

// expireSessions deletes in the order of the IDs, as the retention scan does, so a backlog concerns all runs at once.
func (w *yearWorkload) expireSessions() {
	cutoff, expiredCount := w.Runtime.Now().Add(-time.Duration(w.retentionDays)*w.getDayDuration()).UnixMicro(), 0
	for expiredCount < len(w.finishedIDs) && w.Sessions[w.finishedIDs[expiredCount]].Head.UpdateTime < cutoff {
		expiredCount++
	}
	slices.Sort(w.finishedIDs[:expiredCount])
	for range min(expiredCount, maxDailyExpirationCount/w.dailyFlushCount) {
		w.deleteSession(0)
	}
}

func (w *yearWorkload) deleteSession(index int) {
	w.Delete(w.finishedIDs[index])
	w.recordRemoval(w.finishedIDs[index])
	w.finishedIDs = slices.Delete(w.finishedIDs, index, index+1)
}

func (w *yearWorkload) removeMessages() {
	deleteCount := w.dailyDeleteShare * float64(len(w.finishedIDs)) / float64(w.dailyFlushCount)
	for range w.drawCount(deleteCount * trimsPerDelete) {
		id := w.finishedIDs[w.random.IntN(len(w.finishedIDs))]
		head := w.Sessions[id].Head
		w.Trim(id, (head.FirstIndex+head.NextIndex)/2)
		w.recordRemoval(id)
	}
	for range w.drawCount(deleteCount) {
		w.deleteSession(w.random.IntN(len(w.finishedIDs)))
	}
	if w.retentionDays > 0 && w.day >= w.retentionStartDay {
		w.expireSessions()
	}
}

func runYear(c *testCluster, scenario yearScenario) (last yearRow) {
	scale := scenario.dataScale
	c.Layout = tree.Layout{
		ObjectSize: scenario.objectSize / scale, ExtentSize: int64(64 << 10 / scale),
		SegmentSize: int64(1 << 20 / scale), FullRunWeight: yearFullRunWeight, LargeFileSize: yearLargeFileSize,
	}
	c.hasOldNodes, c.ForgetsSegments = scenario.isUnencrypted, true
	c.runWithoutMaintainers(c.Restart)
	w := &yearWorkload{testCluster: c, yearScenario: scenario, random: rand.New(rand.NewPCG(1, 2))}
	w.requests, c.AdjustInput = map[keyspace.SessionHash]format.SessionRequests{}, w.addRequests
	dayCount := cmp.Or(*yearDayCount, w.dayCount)
	meter := newYearMeter(w, cmp.Or(*yearReportInterval, min(reportIntervalDays, w.dayCount/3)))
	for day := 1; day <= dayCount; day++ {
		w.day = day
		if day == scenario.splitDay {
			c.runWithoutMaintainers(func() { c.Split(0) })
		}
		for range w.dailyFlushCount {
			w.appendCommits()
			w.removeMessages()
			c.Flush()
			c.AdvanceTime(flushInterval)
			meter.observeErasureLag()
		}
		c.Trees.RemoveUnused()
		c.RemovedMessages = nil
		if day%meter.intervalDays == 0 {
			last = meter.printRow(day)
		}
	}
	c.CheckBucket()
	return last
}

// BenchmarkYear ages the storage code in virtual time, and prints a table in the units of the real
// cluster. It reports counts, not speed. See docs/benchmarks.md.
func BenchmarkYear(b *testing.B) {
	for _, scenario := range []yearScenario{
		{name: "append"},
		{name: "split", splitDay: 340},
		{name: "retention", retentionDays: 90},
		{name: "late-retention", retentionDays: 30, retentionStartDay: 340},
		{name: "delete=0.1%", dailyDeleteShare: 0.001},
		{name: "delete=1%", dailyDeleteShare: 0.01},
		{name: "unscaled", dailyDeleteShare: 0.001, yearScale: unscaledMonth},
		{name: "own-ids", dailyDeleteShare: 0.001, yearScale: unscaledMonth, hasOwnCommitIDs: true},
		{name: "unencrypted,delete=1%", dailyDeleteShare: 0.01, isUnencrypted: true},
		{name: "small-objects,delete=1%", objectSize: 1 << 20, dailyDeleteShare: 0.01, isUnencrypted: true},
	} {
		scenario.yearScale = cmp.Or(scenario.yearScale, scaledYear)
		scenario.objectSize = cmp.Or(scenario.objectSize, 16<<20)
		b.Run(scenario.name, func(b *testing.B) {
			runClusterTest(b, scenario.getDayDuration(), func(c *testCluster) {
				last := runYear(c, scenario)
				b.ReportMetric(last.dataTerabytes+last.indexTerabytes, "uploaded-TB/day")
				b.ReportMetric(last.localBytesPerSession, "local-B/session")
			})
		})
	}
}
