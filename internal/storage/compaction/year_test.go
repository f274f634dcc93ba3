package compaction

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/tree"
)

// BenchmarkYear scales a cluster that stores 2.2 TB and 2.74 million sessions a day in three ways.
const (
	// One session stands for sessionScale sessions.
	sessionScale      = 40_000
	dailySessionCount = 68.5
	// One byte of a data object stands for dataScale bytes. Objects and extents shrink by the same factor,
	// so the sessions per object, the extents per session and the index entries keep their real values.
	dataScale = 64
	// A day, which is also the erase deadline, has dailyFlushCount flushes instead of 8,640.
	dailyFlushCount = 96
	dayDuration     = dailyFlushCount * flushInterval
	// A full run has 4,096 sessions, so that most erasures concern most runs, as in the real cluster.
	yearFullRunWeight = 1 << 20
)

const (
	// A commit fills one extent. The commits and the flushes of a session are log-normal.
	yearCommitSize     = 900
	meanCommitCount    = 13.2
	meanFlushCount     = 4
	trimsPerDelete     = 0.1
	reportIntervalDays = 30
)

// yearScenario is a workload and a storage design.
type yearScenario struct {
	name string
	// dailyDeleteShare is the part of the stored sessions, of any age, that is deleted per day.
	dailyDeleteShare float64
	// retentionDays and splitDay are 0 for none.
	retentionDays, splitDay int
	objectSize              int
	isUnencrypted           bool
}

// growingSession appends commitsPerFlush commits to each flush.
type growingSession struct {
	id                                    string
	commitsPerFlush, remainingCommitCount int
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
}

// drawCount rounds mean at random.
func (w *yearWorkload) drawCount(mean float64) int { return int(mean + w.random.Float64()) }

func (w *yearWorkload) drawLogNormal(mean float64) int {
	return 1 + int(mean*math.Exp(w.random.NormFloat64()-0.5))
}

func (w *yearWorkload) appendCommits() {
	for range w.drawCount(dailySessionCount / dailyFlushCount) {
		commitCount := w.drawLogNormal(meanCommitCount)
		w.growing = append(w.growing, growingSession{
			id:              fmt.Sprintf("session-id-%016x", w.random.Uint64()),
			commitsPerFlush: 1 + commitCount/w.drawLogNormal(meanFlushCount), remainingCommitCount: commitCount,
		})
	}
	for index := range w.growing {
		session := &w.growing[index]
		for range min(session.commitsPerFlush, session.remainingCommitCount) {
			w.Append(session.id, w.NewMessages(1, yearCommitSize)...)
			session.remainingCommitCount--
		}
		if session.remainingCommitCount == 0 {
			w.finishedIDs = append(w.finishedIDs, session.id)
		}
	}
	w.growing = slices.DeleteFunc(w.growing, func(s growingSession) bool { return s.remainingCommitCount == 0 })
}

func (w *yearWorkload) deleteSession(index int) {
	w.Delete(w.finishedIDs[index])
	w.finishedIDs = slices.Delete(w.finishedIDs, index, index+1)
	w.removalCount++
}

func (w *yearWorkload) removeMessages() {
	deleteCount := w.dailyDeleteShare * float64(len(w.finishedIDs)) / dailyFlushCount
	for range w.drawCount(deleteCount * trimsPerDelete) {
		id := w.finishedIDs[w.random.IntN(len(w.finishedIDs))]
		head := w.Sessions[id].Head
		w.Trim(id, (head.FirstIndex+head.NextIndex)/2)
		w.removalCount++
	}
	for range w.drawCount(deleteCount) {
		w.deleteSession(w.random.IntN(len(w.finishedIDs)))
	}
	cutoff := w.Runtime.Now().Add(-time.Duration(w.retentionDays) * dayDuration).UnixMicro()
	for w.retentionDays > 0 && len(w.finishedIDs) > 0 && w.Sessions[w.finishedIDs[0]].Head.UpdateTime < cutoff {
		w.deleteSession(0)
	}
}

func runYear(c *testCluster, scenario yearScenario) (last yearRow) {
	c.Layout = tree.Layout{
		ObjectSize: scenario.objectSize / dataScale, ExtentSize: 64 << 10 / dataScale, SegmentSize: 1 << 20 / dataScale,
		FullRunWeight: yearFullRunWeight,
	}
	c.hasOldNodes, c.ForgetsSegments = scenario.isUnencrypted, true
	c.runWithoutMaintainers(c.Restart)
	w := &yearWorkload{testCluster: c, yearScenario: scenario, random: rand.New(rand.NewPCG(1, 2))}
	meter := newYearMeter(w)
	for day := 1; day <= *yearDayCount; day++ {
		if day == scenario.splitDay {
			c.runWithoutMaintainers(func() { c.Split(0) })
		}
		for range dailyFlushCount {
			w.appendCommits()
			w.removeMessages()
			c.Flush()
			c.AdvanceTime(flushInterval)
			meter.observeErasureLag()
		}
		c.Trees.RemoveUnused()
		c.RemovedMessages = nil
		if day%*yearReportInterval == 0 {
			last = meter.printRow(day)
		}
	}
	c.CheckBucket()
	return last
}

// BenchmarkYear ages the storage code in virtual time, and prints a table in the units of the real
// cluster. It reports counts, not speed. See docs/storage-performance.md.
func BenchmarkYear(b *testing.B) {
	const objectSize = 16 << 20
	for _, scenario := range []yearScenario{
		{name: "append", objectSize: objectSize},
		{name: "split", objectSize: objectSize, splitDay: 340},
		{name: "retention", objectSize: objectSize, retentionDays: 90},
		{name: "delete=0.1%", objectSize: objectSize, dailyDeleteShare: 0.001},
		{name: "delete=1%", objectSize: objectSize, dailyDeleteShare: 0.01},
		{name: "unencrypted,delete=1%", objectSize: objectSize, dailyDeleteShare: 0.01, isUnencrypted: true},
		{name: "small-objects,delete=1%", objectSize: 1 << 20, dailyDeleteShare: 0.01, isUnencrypted: true},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			runClusterTest(b, dayDuration, func(c *testCluster) {
				last := runYear(c, scenario)
				b.ReportMetric(last.dataTerabytes+last.indexTerabytes, "uploaded-TB/day")
				b.ReportMetric(last.localBytesPerSession, "local-B/session")
			})
		})
	}
}
