package tree_test

import (
	"context"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

const day = int64(24 * time.Hour / time.Microsecond)

func flushRequests(c *treetest.Cluster, sessions ...format.SessionRequests) {
	p := c.Partitions[0]
	job := p.GetKeyAllocator().BeginJob()
	defer job.End()
	input := tree.FlushInput{FlushedIndex: p.GetManifest().FlushedIndex + 1, Requests: sessions}
	input.Sessions = func(func(tree.SessionChange) bool) {}
	edit, err := c.Trees.WriteRun(context.Background(), job, input)
	c.Check(err)
	if c.AdjustRun != nil && edit.Flush.Run != nil {
		c.AdjustRun(edit.Flush.Run)
	}
	c.Check(p.CommitEdit(context.Background(), edit))
}

func mergeRequests(c *treetest.Cluster, start, end int, now int64) {
	current, job := acquireTree(c), c.Partitions[0].GetKeyAllocator().BeginJob()
	defer current.Release()
	defer job.End()
	edit, err := c.Trees.MergeRuns(context.Background(), job, tree.MergeInput{
		Manifest: current.Manifest(), Runs: current.GetRuns()[start:end], Objects: make([][]format.Object, end-start),
		IncludesOldestRun: start == 0, Now: now, Pace: func(int64) error { return nil },
	})
	c.Check(err)
	c.Check(c.Partitions[0].CommitEdit(context.Background(), edit))
}

func findRequest(c *treetest.Cluster, sessionHash, digest uint64) bool {
	current := acquireTree(c)
	defer current.Release()
	hasRequest, err := current.HasRequest(keyspace.SessionHash(sessionHash), digest)
	c.Check(err)
	return hasRequest
}

func TestRequestIsRememberedUntilReplayWindowAfterItsRemoval(t *testing.T) {
	type modelRequest struct {
		sessionHash, digest, index uint64
		removalTime                int64
	}
	rapid.Check(t, func(t *rapid.T) {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			var model []*modelRequest
			now := day
			c.AdjustRun = func(run *formatpb.Run) { run.FlushCount = 30 } // Larger merges omit the digest filter.
			for range 15 {
				now += rapid.SampledFrom([]int64{0, 1, 15, 30}).Draw(t, "days") * day
				session := format.SessionRequests{
					SessionHash: keyspace.SessionHash(rapid.Uint64Range(0, 2).Draw(t, "session")),
				}
				if rapid.Bool().Draw(t, "removes") {
					kept := format.IndexRange{First: rapid.Uint64Range(0, 4).Draw(t, "first")}
					kept.Next = rapid.Uint64Range(0, 8).Draw(t, "next")
					session.Removal = format.Removal{Time: now, Kept: kept}
					for _, r := range model {
						if r.sessionHash == uint64(session.SessionHash) && r.removalTime == 0 &&
							(r.index < kept.First || r.index >= kept.Next) {
							r.removalTime = now
						}
					}
				}
				for offset := range rapid.SampledFrom([]uint64{0, 1, 8, 70}).Draw(t, "request count") {
					r := &modelRequest{uint64(session.SessionHash), uint64(len(model)) * 0x9e3779b97f4a7c15,
						offset % 8, 0}
					model = append(model, r)
					messages := format.IndexRange{First: r.index, Next: r.index + 1}
					session.Requests = append(session.Requests, format.Request{Digest: r.digest, Messages: messages})
				}
				flushRequests(c, session)
				if runCount := len(c.Partitions[0].GetManifest().Runs); runCount > 0 && rapid.Bool().Draw(t, "merges") {
					start := rapid.IntRange(0, runCount-1).Draw(t, "start")
					mergeRequests(c, start, rapid.IntRange(start+1, runCount).Draw(t, "end"), now)
				}
				for _, r := range model {
					hasRequest := findRequest(c, r.sessionHash, r.digest)
					if r.removalTime == 0 && !hasRequest ||
						r.removalTime != 0 && now-r.removalTime <= 30*day && !hasRequest {
						t.Fatalf("request %+v is forgotten at %d", r, now)
					}
					if hasOther := findRequest(c, r.sessionHash+1, r.digest); hasOther {
						t.Fatalf("request %+v is found in another session", r)
					}
				}
			}
			c.CheckBucket()
			for hash := range uint64(3) {
				flushRequests(c,
					format.SessionRequests{SessionHash: keyspace.SessionHash(hash), Removal: format.Removal{Time: now}})
			}
			mergeRequests(c, 0, len(c.Partitions[0].GetManifest().Runs), now+30*day+1)
			if runs := c.Partitions[0].GetManifest().Runs; len(runs) > 0 {
				t.Fatalf("the runs %v remain after the replay window of the last delete", runs)
			}
		})
	})
}

func TestMergeStreamsTheRequestsOfOneSession(t *testing.T) {
	const runCount, requestCount, digestFactor = 8, 150_000, 0x9e3779b97f4a7c15
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		// The requests of recent flushes also enter a filter, whose memory the size of a memtable bounds.
		c.AdjustRun = func(run *formatpb.Run) { run.FlushCount = 1000 }
		for run := range uint64(runCount) {
			session := format.SessionRequests{SessionHash: 1}
			for index := run * requestCount; index < (run+1)*requestCount; index++ {
				messages := format.IndexRange{First: index, Next: index + 1}
				session.Requests = append(session.Requests,
					format.Request{Digest: index * digestFactor, Messages: messages})
			}
			flushRequests(c, session)
		}
		flushRequests(c, format.SessionRequests{
			SessionHash: 1,
			Removal:     format.Removal{Time: day, Kept: format.IndexRange{First: 1000, Next: math.MaxInt64}},
		})
		var largestStep int64
		current, job := acquireTree(c), c.Partitions[0].GetKeyAllocator().BeginJob()
		defer current.Release()
		defer job.End()
		edit, err := c.Trees.MergeRuns(context.Background(), job, tree.MergeInput{
			Manifest: current.Manifest(), Runs: current.GetRuns(), Objects: make([][]format.Object, runCount+1),
			IncludesOldestRun: true, Now: 40 * day,
			Pace: func(size int64) error { largestStep = max(largestStep, size); return nil },
		})
		c.Check(err)
		c.Check(c.Partitions[0].CommitEdit(context.Background(), edit))
		if largestStep > 1<<20 {
			t.Errorf("one step of the merge holds %d bytes of requests, expected at most 1 MiB", largestStep)
		}
		for index := uint64(0); index < runCount*requestCount; index += 97 {
			if isFound := findRequest(c, 1, index*digestFactor); isFound != (index >= 1000) {
				t.Fatalf("request %d is remembered: %t; expected those from 1000 on", index, isFound)
			}
		}
	})
}

func TestMergeAfterSplitDropsRequestsOfOtherHalf(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		const lastLeftHash = math.MaxUint64 / 2
		requests := []format.Request{{Digest: 1, Messages: format.AllIndexes}}
		flushRequests(c, format.SessionRequests{SessionHash: lastLeftHash, Requests: requests},
			format.SessionRequests{SessionHash: lastLeftHash + 1, Requests: requests})
		c.Split(0)
		mergeRequests(c, 0, 1, day)
		hasOwn := findRequest(c, lastLeftHash, 1)
		hasOther := findRequest(c, lastLeftHash+1, 1)
		if !hasOwn || hasOther {
			t.Fatalf("the left half has its own request: %t, and that of the right half: %t", hasOwn, hasOther)
		}
	})
}

// BenchmarkRequestLookup has 30 runs, each with 50 requests of every session and removals of every second one.
func BenchmarkRequestLookup(b *testing.B) {
	const runCount, sessionCount, requestCount = 30, 8, 50 // The tables fit into the page cache.
	for name, lookUp := range map[string]func(*tree.Tree, uint64) (bool, error){
		"with removal": func(current *tree.Tree, n uint64) (bool, error) {
			return current.HasRequest(keyspace.SessionHash(n%sessionCount), n*0xbf58476d1ce4e5b9+1)
		},
	} {
		b.Run(name, func(b *testing.B) {
			treetest.Run(b, 1, func(c *treetest.Cluster) {
				var size int64
				for run := range uint64(runCount) {
					sessions := make([]format.SessionRequests, sessionCount)
					for hash := range sessions {
						sessions[hash].SessionHash = keyspace.SessionHash(hash)
						sessions[hash].Removal.Time = int64(1 - hash%2)
						for index := run * requestCount; index < (run+1)*requestCount; index++ {
							messages := format.IndexRange{First: 5 * index, Next: 5*index + 5}
							sessions[hash].Requests = append(sessions[hash].Requests,
								format.Request{Digest: index * 0x9e3779b97f4a7c15, Messages: messages})
						}
					}
					flushRequests(c, sessions...)
					size += c.Partitions[0].GetManifest().Runs[run].File.Size
				}
				current := acquireTree(c)
				defer current.Release()
				for n := uint64(0); b.Loop(); n++ {
					if isFound, err := lookUp(current, n); isFound || err != nil {
						c.Fatalf("lookup %d returned %t and %v", n, isFound, err)
					}
				}
				b.ReportMetric(float64(size)/(runCount*sessionCount*requestCount), "bytes/request")
			})
		})
	}
}
