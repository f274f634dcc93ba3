package bucket_test

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestVerifyNeedsNoMarkerInARestoredBackup(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		c.DamageObject("cluster.json", treetest.Deletion)
		report, err := bucket.Verify(context.Background(), c.Runtime, c.Store, nil)
		if err != nil || len(report.Problems) != 1 {
			t.Fatalf("Verify returned the problems %q and error %v, expected the missing marker", report.Problems, err)
		}
		c.Check(bucket.WriteOriginID(context.Background(), c.Store, 1))
		c.CheckBucket()
	})
}
