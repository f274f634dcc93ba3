package bucket_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// flushWithDamagedManifests flushes three times, and damages the manifests of the last two flushes.
func flushWithDamagedManifests(c *treetest.Cluster, damage treetest.Damage) {
	c.Append("deleted", c.NewMessages(1, 20)...)
	flushSessions(c)
	c.Delete("deleted")
	for range 2 {
		flushSessions(c)
		c.DamageObject(format.GetManifestID(c.Partitions[0].GetManifest()).GetKey(), damage)
	}
}

func TestRestoreAdoptsFlushesWithoutReadableManifest(t *testing.T) {
	for _, damage := range treetest.Damages {
		for _, hasOwnDedupFile := range []bool{false, true} {
			t.Run(string(damage), func(t *testing.T) {
				treetest.Run(t, 1, func(c *treetest.Cluster) {
					c.AdjustInput = func(input *tree.FlushInput) { input.HasOwnDedupFile = hasOwnDedupFile }
					flushWithDamagedManifests(c, damage)
					restore := c.Restore
					if damage != treetest.Deletion {
						restore = c.RestoreAllowingLostManifests
					}
					warning := restore()[0]
					c.CheckTrees()
					c.CheckBucket()
					if count := len(c.Partitions[0].GetManifest().DedupSections); count != 3 {
						t.Fatalf("the restored manifest has %d deduplication sections, expected 3", count)
					}
					if strings.Contains(warning, "older manifest") != (damage != treetest.Deletion) {
						t.Fatalf("the warning is %q, expected one only for a corrupt manifest", warning)
					}
				})
			})
		}
	}
}

func TestRestoreAdoptsNoFlushAfterAnIncompleteOne(t *testing.T) {
	for _, suffix := range []string{".data", ".index0"} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			var keys []string
			c.Store.ObservePut = func(key string, _ []byte) { keys = append(keys, key) }
			flushWithDamagedManifests(c, treetest.Deletion)
			keys = slices.DeleteFunc(keys, func(key string) bool { return !strings.HasSuffix(key, suffix) })
			c.DamageObject(keys[1], treetest.Deletion)
			check := bucket.NewIndexCheck(c.Runtime, c.Store)
			manifests, err := check.LoadManifests(context.Background())
			c.Check(err)
			manifests, unpublished, err := check.AdoptFlushes(context.Background(), manifests)
			c.Check(err)
			if len(manifests[0].Runs) != 1 || len(unpublished) != 1 {
				t.Fatalf("without %s, the manifest has %d runs and lacks %v; expected 1 run and unpublished changes",
					keys[1], len(manifests[0].Runs), unpublished)
			}
		})
	}
}

func TestRestoreRebuildsNoManifestWhoseFlushIsDamaged(t *testing.T) {
	for _, damage := range treetest.Damages {
		for _, corruptCount := range []int{1, 2} {
			treetest.Run(t, 1, func(c *treetest.Cluster) {
				flushSessions(c)
				var corruptKeys []string
				for range corruptCount {
					flushSessions(c)
					id := format.GetManifestID(c.Partitions[0].GetManifest())
					c.DamageObject(id.GetKey(), treetest.Deletion)
					id.LogIndex = c.Partitions[0].GetManifest().FlushedIndex + 1 // In a log, the edit follows the seal.
					corruptKeys = append(corruptKeys, id.GetKey())
				}
				for _, key := range corruptKeys {
					c.Check(c.Store.Put(context.Background(), key, make([]byte, 100)))
				}
				runs := c.Partitions[0].GetManifest().Runs
				c.DamageObject(format.GetFileID(runs[len(runs)-1].File).GetIndexKey(0), damage)
				warning := c.RestoreAllowingLostManifests()[0]
				count := len(c.Partitions[0].GetManifest().Runs)
				if count != 0 || !strings.Contains(warning, "retained-") {
					t.Errorf("%s, %d corrupt manifests: the restore has %d runs and warns %q; expected no run "+
						"and retained objects", damage, corruptCount, count, warning)
				}
			})
		}
	}
}

func TestRestoreUsesCopyForFlushWithoutTrailer(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.AdjustInput = func(input *tree.FlushInput) { input.IsUncommitted = true }
		flushWithDamagedManifests(c, treetest.Deletion)
		c.Check(bucket.RefreshManifestCopy(context.Background(), c.Store, c.Partitions[0].GetManifest()))
		c.Restore()
		c.CheckTrees()
		c.CheckBucket()
	})
}

func TestRestoreUsesCopyBesideLaterUnpublishedFlush(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.AdjustInput = func(input *tree.FlushInput) { input.IsUncommitted = true }
		flushWithDamagedManifests(c, treetest.Deletion)
		copied := c.Partitions[0].GetManifest()
		c.AdjustInput = func(*tree.FlushInput) {}
		c.Append("later", c.NewMessages(1, 20)...)
		c.Flush()
		c.DamageObject(c.FindObjectOf("later"), treetest.Deletion)
		c.DamageObject(format.GetManifestID(c.Partitions[0].GetManifest()).GetKey(), treetest.Deletion)
		c.Check(bucket.WriteManifestCopy(context.Background(), c.Store, copied))
		check := bucket.NewIndexCheck(c.Runtime, c.Store)
		manifests, err := check.LoadManifests(context.Background())
		c.Check(err)
		manifests, unpublished, err := check.AdoptFlushes(context.Background(), manifests)
		c.Check(err)
		if manifests[0].LastVersion != copied.LastVersion || len(unpublished) != 1 {
			t.Fatalf("the manifest has version %d and lacks %v; expected version %d and unpublished changes",
				manifests[0].LastVersion, unpublished, copied.LastVersion)
		}
	})
}

func TestRebuiltManifestThatCanLackAFlushMakesItsSessionsUncertain(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("deleted", c.NewMessages(1, 20)...)
		flushSessions(c)
		flushSessions(c)
		id := format.GetManifestID(c.Partitions[0].GetManifest())
		c.DamageObject(id.GetKey(), treetest.Deletion)
		id.LogIndex = c.Partitions[0].GetManifest().FlushedIndex + 3
		c.Check(c.Store.Put(context.Background(), id.GetKey(), make([]byte, 100)))
		warning := c.RestoreAllowingLostManifests()[0]
		heads, err := bucket.ReadHeads(context.Background(), c.Runtime, c.Store, id.Range, []string{"deleted"})
		c.Check(err)
		head := heads["deleted"]
		if !format.IsUncertainVersion(head.Manifest, head.Version) || head.NextIndex != 2 ||
			!strings.Contains(warning, "may have been changed or deleted") {
			t.Errorf("the head is %+v and the warning %q, expected an uncertain session", head.Head, warning)
		}
	})
}
