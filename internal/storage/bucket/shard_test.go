package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// exportShard interrupts the export after every tenth session.
func exportShard(c *treetest.Cluster, shard bucket.Shard) (ids []string) {
	options := bucket.ExportOptions{Shard: shard}
	for {
		ctx, cancel := context.WithCancel(context.Background())
		err := bucket.Export(ctx, c.Runtime, c.Store, options, func(id string, _ format.Commit) error {
			ids = append(ids, id)
			if len(ids)%10 == 0 {
				cancel()
			}
			return nil
		})
		cancel()
		interruption, isInterrupted := errors.AsType[*bucket.InterruptedError](err)
		if !isInterrupted {
			c.Check(err)
			return ids
		}
		options.Cursor, err = bucket.ParseExportCursor(interruption.Cursor.String())
		c.Check(err)
		withoutShard := bucket.ExportOptions{Cursor: options.Cursor}
		if bucket.Export(context.Background(), c.Runtime, c.Store, withoutShard, nil) == nil {
			c.Fatalf("the cursor of shard %v has resumed an export of all sessions", shard)
		}
	}
}

func TestShardsHaveEachSessionOnceAcrossSplitsAndInterruptions(t *testing.T) {
	const sessionCount = 500
	for _, shardCount := range []uint64{1, 2, 7} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			var ids []string
			for index := range sessionCount {
				c.Append(fmt.Sprint("session/", index), c.NewMessages(1, 10)...)
			}
			c.Flush()
			for index := range shardCount {
				shardIDs := exportShard(c, bucket.Shard{Index: index, Count: shardCount})
				if len(shardIDs) > 3*sessionCount/2/int(shardCount) {
					t.Errorf("shard %d/%d has %d of %d sessions", index, shardCount, len(shardIDs), sessionCount)
				}
				ids = append(ids, shardIDs...)
				c.Split(len(c.Partitions) - 1)
				c.Check(c.Partitions[len(c.Partitions)-1].Publish())
			}
			slices.Sort(ids)
			if !slices.Equal(ids, slices.Sorted(maps.Keys(c.Sessions))) {
				t.Errorf("%d shards have %d sessions, expected each of %d once", shardCount, len(ids), sessionCount)
			}
		})
	}
}

func TestParseShardRefusesInvalidText(t *testing.T) {
	for _, text := range []string{"", "1", "8/8", "0/0", "-1/8", "1/8/2", "1/8x", " 1/8"} {
		if shard, err := bucket.ParseShard(text); err == nil {
			t.Errorf("ParseShard(%q) = %v, expected an error", text, shard)
		}
	}
}
