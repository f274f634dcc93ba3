package bucket_test

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestFindLostObjectsIncludesQuarantinedObjects(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("lost", c.NewMessages(1, 20)...)
		c.Flush()
		key, manifest := c.FindObjectOf("lost"), c.Partitions[0].GetManifest().CloneVT()
		c.DamageObject(key, treetest.Deletion)
		manifest.Runs[0].QuarantinedObjects = []*formatpb.QuarantinedObject{
			{Key: key, State: formatpb.QuarantinedObject_MISSING},
		}
		missing, err := bucket.FindLostObjects(context.Background(), c.Runtime, c.Store, []*format.Manifest{manifest})
		if err != nil || missing.DataObjectCount != 1 {
			t.Errorf("FindLostObjects returned %+v and error %v, expected 1 data object", missing, err)
		}
	})
}
