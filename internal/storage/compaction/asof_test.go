package compaction

import (
	"cmp"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// The delete of a missing session with the caller's commit ID leaves only a remembered request.
func TestFlushWithoutSessionsIsNoStateOfAnEarlierTime(t *testing.T) {
	runHistoryTest(t, 1, defaultEraseDeadline, func(c *historyCluster) {
		c.Append("a", c.NewMessages(1, 100)...)
		asOf := c.flushChanges()
		c.Delete("a")
		c.flushChanges()
		c.AdjustInput = func(input *tree.FlushInput) {
			input.Requests = []format.SessionRequests{{Requests: []format.Request{{Messages: format.AllIndexes}}}}
		}
		for index := range byte(4) {
			c.Dedup = []format.DedupRecord{{Key: [16]byte{index}}}
			c.flushChanges()
			c.checkStateAsOf(asOf)
		}
		c.AdvanceTime(time.Hour) // The manifests move to a history record.
		c.checkStateAsOf(asOf)
	})
}

func TestSearchForATimeSurvivesTheCollectionOfManyManifests(t *testing.T) {
	runHistoryTest(t, 1, defaultEraseDeadline, func(c *historyCluster) {
		c.cancel()
		var manifests []*format.Manifest
		var oldKeys []string
		for range 30 {
			c.Append("a", c.NewMessages(1, 100)...)
			c.flushChanges()
			manifests = append(manifests, c.Partitions[0].GetManifest())
			oldKeys = append(oldKeys, format.GetManifestID(c.Partitions[0].GetManifest()).GetKey())
		}
		c.Append("a", c.NewMessages(1, 100)...)
		c.flushChanges()
		c.Store.SetGetHook(func(key string) {
			if strings.HasPrefix(key, format.ManifestPrefix) && oldKeys != nil {
				_, err := bucket.WriteHistoryRecord(context.Background(), c.Store,
					&formatpb.HistoryRecord{Manifests: manifests}, c.Runtime.Now().UnixMicro(), 0)
				c.Check(cmp.Or(err, c.Store.Delete(context.Background(), oldKeys)))
				oldKeys = nil
			}
		})
		c.checkStateAsOf(c.snapshots[15].time)
	})
}
