package compaction

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// requireSmallerIndex fails unless the idle partition takes its index, which fillIndex fills, below 64 KiB.
func (c *testCluster) requireSmallerIndex(fillIndex func()) {
	c.runWithoutMaintainers(func() {
		fillIndex()
		options := c.getOptions()
		options.IsIndexFull = func() bool {
			var size int64
			for _, file := range format.GetIndexFiles(c.Partitions[0].GetManifest()) {
				size += file.Size
			}
			return size > 64<<10
		}
		if !options.IsIndexFull() {
			c.Fatalf("fillIndex has not filled the index")
		}
		ctx, cancel := context.WithCancel(context.Background())
		c.maintainers.Go(func() error {
			NewMaintainer(options, c.Partitions[0]).Run(ctx)
			return nil
		})
		c.AdvanceTime(2 * dedupWindow)
		cancel()
		c.Check(c.maintainers.Wait())
		if options.IsIndexFull() {
			c.Fatalf("the index is still full after two deduplication windows")
		}
		c.CheckTrees()
	})
}

func TestFullIndexFreesExpiredSections(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		c.requireSmallerIndex(func() {
			for index := range 10000 {
				c.Dedup = append(c.Dedup, format.DedupRecord{
					Key: [16]byte{byte(index), byte(index >> 8)}, Version: 1, CommitTime: c.Runtime.Now().UnixMicro(),
				})
			}
			c.appendToSessions(8, 100)
			c.Flush()
		})
	})
}

func TestFullIndexFreesDeletedSessions(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		c.requireSmallerIndex(func() {
			for _, change := range []func(string){func(id string) { c.Append(id) }, c.Delete} {
				for index := range 100 {
					change(fmt.Sprint(index, strings.Repeat("x", 900)))
				}
				c.Flush()
			}
		})
	})
}
