package bucket_test

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestRestoredManifestsNeedANewerGenerationAndSkipVersions(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Split(0)
		flushSessions(c)
		c.Restore()
		published, err := bucket.LoadManifests(context.Background(), c.Store, keyspace.AllHashes)
		c.Check(err)
		for _, generation := range []uint64{1, 2} {
			if _, err := bucket.BuildRestoredManifests(published, generation, 0); err == nil {
				t.Fatalf("a restore of generation 2 as generation %d was accepted", generation)
			}
		}
		manifests, err := bucket.BuildRestoredManifests(published, 3, 0)
		c.Check(err)
		for index, partition := range c.Partitions {
			manifest, expected := manifests[index], partition.GetManifest().LastVersion+1<<40
			if manifest.LastVersion != expected || manifest.Generation != 3 || manifest.FlushedIndex != 0 {
				t.Fatalf("the restored manifest is %v, expected last version %d", manifest, expected)
			}
		}
	})
}
