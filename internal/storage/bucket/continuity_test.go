package bucket_test

import (
	"testing"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestPublicationRequiresAManifestAndASecondObject(t *testing.T) {
	for name, test := range map[string]struct{ isSuccessor, hasRuns, hasIndex, hasCopy, expected bool }{
		"manifest alone":                 {hasRuns: true},
		"outdated manifest copy":         {hasRuns: true, hasIndex: true, expected: true},
		"lost index file":                {hasRuns: true, hasCopy: true, expected: true},
		"successor alone":                {isSuccessor: true, hasRuns: true},
		"successor with lost index file": {isSuccessor: true, hasRuns: true, hasCopy: true, expected: true},
		"successor without runs alone":   {isSuccessor: true},
		"copied successor without runs":  {isSuccessor: true, hasCopy: true, expected: true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, c := t.Context(), treetest.NewCluster(t, sched.NewSystemRuntime())
			defer c.Close()
			copied := c.Partitions[0].GetManifest()
			c.Append("session", c.NewMessages(1, 10)...)
			c.Flush()
			required := c.Partitions[0].GetManifest()
			id, stored := format.GetManifestID(required), required.CloneVT()
			c.Check(c.Store.Delete(ctx, []string{id.GetKey()}))
			if !test.hasIndex {
				c.Check(c.Store.Delete(ctx, []string{format.GetFileID(stored.Runs[0].File).GetIndexKey(0)}))
			}
			if test.isSuccessor {
				stored.LogIndex++
			}
			if !test.hasRuns {
				stored.Runs = nil
			}
			if test.hasCopy {
				copied = stored
			}
			c.Check(bucket.PublishManifest(ctx, c.Store, stored))
			c.Check(bucket.WriteManifestCopy(ctx, c.Store, copied))
			for _, content := range []*format.Manifest{required, nil} {
				isStored, err := bucket.HasPublication(ctx, c.Runtime, c.Store, id, content)
				if isStored != test.expected || err != nil {
					t.Errorf("HasPublication returned %t and error %v, expected %t", isStored, err, test.expected)
				}
			}
		})
	}
}
