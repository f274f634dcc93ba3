package compaction

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A search reads a successor's manifest first, and checks its replacements seconds later.
func TestSearchDoesNotTakeCollectedReplacementForDamage(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		for _, id := range []string{"first", "second", "kept"} {
			c.Append(id, c.NewMessages(1, 20)...)
		}
		c.Flush()
		c.Delete("first")
		c.Flush()
		for len(format.ListUnconfirmedReplacements(c.Partitions[0].GetManifest())) == 0 {
			c.AdvanceTime(10 * time.Millisecond)
		}
		stale := c.Partitions[0].GetManifest()
		c.Delete("second")
		c.Flush()
		c.AdvanceTime(shortEraseDeadline)
		ctx := context.Background()
		if damaged, err := bucket.FindDamagedReplacements(ctx, c.Runtime, c.Store, stale, nil); len(damaged) == 0 &&
			err == nil {
			t.Fatal("the replacements of the stale manifest still exist")
		}
		search := newSupersededRanges(c.getOptions(), stale)
		isConfirmed, err := search.confirmReplacements(ctx, []*format.Manifest{stale})
		if !isConfirmed || err != nil || search.retentionCause != nil {
			t.Errorf("confirmReplacements = %v, %v, with the retention cause %v; expected a confirmation",
				isConfirmed, err, search.retentionCause)
		}
	})
}
