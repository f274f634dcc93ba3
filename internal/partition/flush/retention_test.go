package flush

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/heapcap"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestRetentionStepEndsAtEachOfItsLimits(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		beforeCommits := c.Runtime.Now().Add(-time.Second).UnixMicro()
		for index := range 256_000 {
			c.Append(fmt.Sprintf("session-%06d", index))
		}
		c.Flush()
		clear(c.Sessions)
		flushed, _ := c.Partitions[0].AcquireTree(context.Background())
		defer flushed.Release()
		for _, test := range []struct {
			cutoff                    int64
			scannedCount, deleteCount int
		}{{beforeCommits, 25_600, 0}, {math.MaxInt64, 256, 256}} {
			heapcap.Run(t, 16<<20, func() {
				step, err := scanRetentionStep(flushed, test.cutoff, "")
				isLastIDExpected := step.lastID == fmt.Sprintf("session-%06d", test.scannedCount-1)
				if err != nil || !step.hasMore || !isLastIDExpected || len(step.deletes) != test.deleteCount {
					t.Errorf("%+v: %d deletes up to %q, error %v", test, len(step.deletes), step.lastID, err)
				}
			})
		}
	})
}
