package bucket_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func damageOnlyManifest(c *treetest.Cluster, damage treetest.Damage) {
	newest := format.GetManifestID(c.Partitions[0].GetManifest())
	ids, err := bucket.ListManifests(context.Background(), c.Store, "")
	c.Check(err)
	for _, id := range ids {
		if id != newest && id.Range.OverlapsRange(newest.Range) {
			c.DamageObject(id.GetKey(), treetest.Deletion)
		}
	}
	c.DamageObject(newest.GetKey(), damage)
}

func TestRestoreUsesOnlyCurrentCopyOfDamagedManifest(t *testing.T) {
	for _, damage := range treetest.Damages {
		for _, isCopyCurrent := range []bool{true, false} {
			if !isCopyCurrent && damage == treetest.Deletion {
				continue // The bucket has no trace of the later flush.
			}
			treetest.Run(t, 1, func(c *treetest.Cluster) {
				c.Split(0)
				flushSessions(c)
				c.Check(bucket.RefreshManifestCopy(context.Background(), c.Store, c.Partitions[0].GetManifest()))
				if !isCopyCurrent {
					flushSessions(c)
					file := c.Partitions[0].GetManifest().Runs[1].File
					c.DamageObject(format.GetFileID(file).GetIndexKey(0), treetest.Deletion)
				}
				damageOnlyManifest(c, damage)
				c.RestoreAllowingLostManifests()
				if isCopyCurrent {
					c.CheckTrees()
				} else if runCount := len(c.Partitions[0].GetManifest().Runs); runCount != 0 {
					t.Errorf("%s: the restore has %d runs of an outdated copy, expected 0", damage, runCount)
				}
			})
		}
	}
}

func TestReadersUseCopiesOfAdjacentLostManifests(t *testing.T) {
	for _, lostIndexes := range [][]int{{0, 1}, {1, 2}, {0, 1, 2, 3}} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			for _, index := range []int{0, 1, 0} {
				c.Split(index)
			}
			for index := range 40 {
				c.Append(fmt.Sprint(index), c.NewMessages(1, 20)...)
			}
			c.Flush()
			ids, err := bucket.ListManifests(context.Background(), c.Store, "")
			c.Check(err)
			for _, index := range lostIndexes {
				manifest := c.Partitions[index].GetManifest()
				c.Check(bucket.RefreshManifestCopy(context.Background(), c.Store, manifest))
				for _, id := range ids {
					if id.Range.OverlapsRange(keyspace.GetRange(manifest)) {
						c.Check(c.Store.Delete(context.Background(), []string{id.GetKey()}))
					}
				}
			}
			report, err := bucket.Verify(context.Background(), c.Runtime, c.Store, nil)
			if err != nil || report.SessionCount != 40 || len(report.Problems) != len(lostIndexes) {
				t.Errorf("%v: Verify = %+v, %v; expected 40 sessions and the lost manifests", lostIndexes, report, err)
			}
			if sessionCount := len(c.Export("")); sessionCount != 40 {
				t.Errorf("%v: the export has %d sessions, expected 40", lostIndexes, sessionCount)
			}
			heads, err := bucket.ReadHeads(context.Background(), c.Runtime, c.Store, keyspace.AllHashes,
				slices.Sorted(maps.Keys(c.Export(""))))
			maps.DeleteFunc(heads, func(_ string, head bucket.StoredHead) bool { return head.NextIndex != 1 })
			if err != nil || len(heads) != 40 {
				t.Errorf("%v: ReadHeads returned %d heads and error %v, expected 40", lostIndexes, len(heads), err)
			}
			c.RestoreAllowingLostManifests()
			c.CheckTrees()
		})
	}
}
