package bucket_test

import (
	"context"
	"testing"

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
