package bucket_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func flushSessions(c *treetest.Cluster) {
	for index := range 6 {
		c.Append(fmt.Sprint(index%2, "/", index), c.NewMessages(2, 20)...)
	}
	c.Dedup = []format.DedupRecord{{Key: [16]byte(c.NewMessages(1, 16)[0])}}
	c.Flush()
}

func TestUnpublishedHalfIsDerivedFromItsParent(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		c.Split(0)
		c.Split(1)
		for _, publishedIndex := range []int{1, 0, 2} {
			c.Check(c.Partitions[publishedIndex].Publish())
			state, err := bucket.LoadRangeState(context.Background(), c.Store, keyspace.AllHashes)
			isSameRange := func(m *format.Manifest, p *treetest.Partition) bool {
				return keyspace.GetRange(m) == keyspace.GetRange(p.GetManifest())
			}
			if err != nil || !slices.EqualFunc(state.Manifests, c.Partitions, isSameRange) ||
				state.HasDerivedManifest != (publishedIndex != 2) {
				t.Fatalf("after partition %d has published, the state is %v, error %v", publishedIndex, state, err)
			}
			c.CheckBucket()
		}
	})
}

func TestExportSelectsByPrefix(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Split(0)
		c.Append("1/")
		flushSessions(c)
		if ids := slices.Sorted(maps.Keys(c.Export("1/"))); !slices.Equal(ids, []string{"1/", "1/1", "1/3", "1/5"}) {
			t.Fatalf("the export has sessions %q", ids)
		}
	})
}

// The session is larger than the memory of the spool and than the prefetched batches.
func TestExportEmitsNoPartOfASessionThatIsErasedMeanwhile(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for range 100 {
			c.Append("large", c.NewMessages(1, 1<<20)...)
		}
		c.Flush()
		c.CheckBucket()
		objects := c.ListObjects(format.ObjectPrefix)
		lastKey := objects[len(objects)-1].Key
		c.Store.SetGetHook(func(key string) {
			if key == lastKey {
				c.Store.SetGetHook(nil)
				c.Delete("large")
				c.Append("large", []byte("recreated"))
				c.Flush()
				c.Check(c.Store.Delete(context.Background(), []string{lastKey}))
			}
		})
		if messages := c.Export("")["large"].Messages; len(messages) != 1 || string(messages[0].Data) != "recreated" {
			t.Fatalf("the export has %d messages, expected only the recreated session", len(messages))
		}
	})
}

func TestVerifyAndExportDetectDamageToEveryObject(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		flushSessions(c)
		ctx := context.Background()
		keys := []string{"cluster.json", format.GetManifestID(c.Partitions[0].GetManifest()).GetKey()}
		for _, object := range c.ListObjects(format.ObjectPrefix) {
			keys = append(keys, object.Key)
		}
		checkDamage := func(key, damage string, affectsExport bool) {
			report, err := bucket.Verify(ctx, c.Runtime, c.Store, nil)
			if err != nil || len(report.Problems) == 0 || !strings.Contains(report.Problems[0], key) {
				t.Fatalf("%s of %s: Verify reports %q, error %v", damage, key, report.Problems, err)
			}
			if affectsExport && bucket.Export(ctx, c.Runtime, c.Store, bucket.ExportOptions{},
				func(string, format.Commit) error { return nil }) == nil {
				t.Fatalf("%s of %s: the export succeeded", damage, key)
			}
		}
		for _, key := range keys {
			data, err := c.Store.Get(ctx, key, 0, objstore.WholeObject)
			c.Check(err)
			for offset := range data {
				damaged := slices.Clone(data)
				damaged[offset] ^= 1
				c.Check(c.Store.Put(ctx, key, damaged))
				checkDamage(key, fmt.Sprint("a bit flip in byte ", offset),
					key != keys[0] && offset >= format.HeaderSize)
			}
			if strings.HasPrefix(key, format.ObjectPrefix) {
				c.Check(c.Store.Delete(ctx, []string{key}))
				checkDamage(key, "the loss", true)
				c.Check(c.Store.Put(ctx, key, data[:len(data)-1]))
				checkDamage(key, "a truncation", true)
			}
			c.Check(c.Store.Put(ctx, key, data))
		}
		c.CheckBucket()
	})
}

func TestVerifyDetectsAMissingRun(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		flushSessions(c)
		manifest := c.Partitions[0].GetManifest().CloneVT()
		manifest.Runs = manifest.Runs[1:]
		c.Check(bucket.PublishManifest(context.Background(), c.Store, manifest))
		report, err := bucket.Verify(context.Background(), c.Runtime, c.Store, nil)
		if err != nil || !strings.Contains(fmt.Sprint(report.Problems), "no extent for messages 0 to 2") {
			t.Fatalf("Verify reports %q, error %v", report.Problems, err)
		}
	})
}

func FuzzClusterMarker(f *testing.F) {
	ctx := context.Background()
	store := memstore.New()
	expected := bucket.ClusterMarker{ClusterID: 1 << 63, Generation: 3}
	if err := bucket.WriteClusterMarker(ctx, store, expected); err != nil {
		f.Fatal(err)
	}
	valid, _ := store.Get(ctx, "cluster.json", 0, objstore.WholeObject)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = store.Put(ctx, "cluster.json", data)
		marker, err := bucket.ReadClusterMarker(ctx, store)
		if err == nil && marker != expected || err != nil && slices.Equal(data, valid) {
			t.Fatalf("%q was read as %+v, error %v", data, marker, err)
		}
	})
}
