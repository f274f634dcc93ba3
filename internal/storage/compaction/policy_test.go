package compaction

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

func TestRunCountIsLogarithmic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		idlePeriod := rapid.SampledFrom([]int{1, 2, 7, 100, 5000, math.MaxInt}).Draw(t, "flushes between idle periods")
		// A compaction can take as long as this many flushes.
		stepPeriod := rapid.IntRange(1, 40).Draw(t, "flushes between compactions")
		var runs []*formatpb.Run
		for flushCount := 1; flushCount <= 20_000; flushCount++ {
			runs = append(runs, &formatpb.Run{FlushCount: 1})
			for flushCount%stepPeriod == 0 {
				selected, ok := planMerge(runs, flushCount%idlePeriod == 0)
				if !ok {
					break
				}
				if selected.end-selected.start < 2 {
					t.Fatalf("the plan %+v makes no progress", selected)
				}
				output := &formatpb.Run{}
				for _, run := range runs[selected.start:selected.end] {
					output.FlushCount += run.FlushCount
				}
				runs = slices.Replace(runs, selected.start, selected.end, output)
			}
			if maxRunCount := 2*dataFanIn + recentRunCount + 4*indexFanIn + stepPeriod; len(runs) > maxRunCount {
				t.Fatalf("there are %d runs after %d flushes, expected at most %d", len(runs), flushCount, maxRunCount)
			}
		}
	})
}

// loadSession writes size bytes in each of its remaining flushes.
type loadSession struct {
	id                        string
	size, remainingFlushCount int
}

// runSessionLoad flushes 100 live sessions with log-normal rates and lifetimes, and returns the IDs of
// the finished sessions and the highest run count.
func runSessionLoad(c *testCluster, flushCount int, meanLifetime float64) (finishedIDs []string, maxRunCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	drawLogNormal := func(mean float64) int { return 1 + int(mean*math.Exp(random.NormFloat64()-0.5)) }
	sessions := make([]loadSession, 100)
	for range flushCount {
		for index := range sessions {
			session := &sessions[index]
			if session.remainingFlushCount == 0 {
				*session = loadSession{
					fmt.Sprintf("%016x", random.Uint64()), drawLogNormal(5000), drawLogNormal(meanLifetime),
				}
			}
			c.Append(session.id, c.NewMessages(1, session.size)...)
			session.remainingFlushCount--
			if session.remainingFlushCount == 0 {
				finishedIDs = append(finishedIDs, session.id)
			}
		}
		c.Flush()
		c.AdvanceTime(flushInterval)
		maxRunCount = max(maxRunCount, len(c.Partitions[0].GetManifest().Runs))
	}
	return finishedIDs, maxRunCount
}

// measureColdGets returns the sorted GET counts of the sessions with a size in [minSize, maxSize).
func measureColdGets(c *testCluster, ids []string, minSize, maxSize int) (getCounts []int) {
	for _, id := range ids {
		messages := c.Sessions[id].Messages
		if minSize <= len(messages)*len(messages[0].Data) && len(messages)*len(messages[0].Data) < maxSize {
			getCounts = append(getCounts, c.countColdGets(id))
		}
	}
	slices.Sort(getCounts)
	return getCounts
}

func TestUploadedBytesStayWithinThreePerStoredByte(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		runSessionLoad(c, 120, 17)
		for range 30 {
			runSessionLoad(c, 2, 17)
			c.AdvanceTime(3 * idleTimeout)
		}
		c.AdvanceTime(2 * collectionInterval)
		if ratio := float64(c.Store.PutBytes.Load()) / float64(c.getStoredBytes()); ratio > 3 {
			t.Fatalf("%.2f bytes were uploaded per stored byte, expected at most 3", ratio)
		}
	})
}

// BenchmarkPolicy runs three hours of one partition in virtual time. It reports counts, not speed.
func BenchmarkPolicy(b *testing.B) {
	const flushCount = 1080
	policies := []struct {
		name      string
		adjustRun func(*formatpb.Run)
	}{
		{"index-only", func(run *formatpb.Run) { run.RewriteCredit = 0 }},
		{"rewrite-once", func(run *formatpb.Run) { run.RewriteCredit = run.LiveBytes * 105 / 100 }},
		{"credit", nil},
		{"rewrite-always", func(run *formatpb.Run) { run.RewriteCredit = 100 * run.LiveBytes }},
	}
	for _, meanLifetime := range []float64{17, 180} {
		for _, policy := range policies {
			b.Run(fmt.Sprintf("lifetime=%v/%s", meanLifetime, policy.name), func(b *testing.B) {
				runClusterTest(b, defaultEraseDeadline, func(c *testCluster) {
					c.AdjustRun = policy.adjustRun
					finishedIDs, maxRunCount := runSessionLoad(c, flushCount, meanLifetime)
					// A real partition publishes a maintainer's edit with the next flush.
					writeCount := c.countWrites() - (int(c.Partitions[0].GetManifest().LogIndex) - flushCount)
					b.ReportMetric(float64(writeCount)/flushCount, "writes/flush")
					b.ReportMetric(float64(c.Store.GetCallCounts().Get)/flushCount, "gets/flush")
					b.ReportMetric(float64(maxRunCount), "max-runs")
					c.AdvanceTime(3 * collectionInterval)
					b.ReportMetric(float64(c.Store.PutBytes.Load())/float64(c.getStoredBytes()), "uploaded/stored")
					all := measureColdGets(c, finishedIDs, 0, math.MaxInt)
					large := measureColdGets(c, finishedIDs, 500_000, 2_000_000)
					b.ReportMetric(float64(all[len(all)/2]), "gets-p50")
					b.ReportMetric(float64(all[len(all)*99/100]), "gets-p99")
					b.ReportMetric(float64(large[len(large)/2]), "1MB-gets-p50")
					b.ReportMetric(float64(large[len(large)*9/10]), "1MB-gets-p90")
				})
			})
		}
	}
}
