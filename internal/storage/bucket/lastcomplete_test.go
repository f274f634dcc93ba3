package bucket_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestRestoreCanSelectTheLastCompleteManifest(t *testing.T) {
	for _, lostObject := range []string{"none", "index file", "data object", "old data object"} {
		for _, isSplit := range []bool{false, true} {
			treetest.Run(t, 1, func(c *treetest.Cluster) {
				c.Append("old", c.NewMessages(1, 20)...)
				c.Flush()
				oldKey, expectedVersion := c.FindObjectOf("old"), c.Partitions[0].GetManifest().LastVersion
				if isSplit {
					c.Split(0)
				}
				c.AdvanceTime(2 * time.Hour)
				c.Append("new", c.NewMessages(1, 20)...)
				c.Flush()
				newest := readHead(c, "new").Manifest
				c.Check(bucket.WriteManifestCopy(context.Background(), c.Store, newest))
				switch lostObject {
				case "index file":
					c.DamageObject(format.GetFileID(newest.Runs[1].File).GetIndexKey(0), treetest.Deletion)
				case "data object":
					c.DamageObject(c.FindObjectOf("new"), treetest.Deletion)
				case "old data object":
					c.DamageObject(oldKey, treetest.Deletion)
					fallthrough
				default:
					expectedVersion = newest.LastVersion
				}
				manifest, warnings := selectCompleteManifest(c, newest.FirstHash)
				if manifest.LastVersion != expectedVersion || manifest.LastHash != newest.LastHash ||
					(len(warnings) == 1) != (expectedVersion < newest.LastVersion) {
					t.Errorf("lost object %s, isSplit %t: the version is %d with the warnings %q, expected %d",
						lostObject, isSplit, manifest.LastVersion, warnings, expectedVersion)
				}
			})
		}
	}
}

// A periodic copy of the bucket has gaps between its manifests.
func TestLastCompleteManifestDropsAtMostAnHourOfCommits(t *testing.T) {
	for interval, isRolledBack := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			var manifests []*format.Manifest
			for _, sessionID := range []string{"a", "b", "c"} {
				c.AdvanceTime(interval)
				c.Append(sessionID, c.NewMessages(1, 20)...)
				c.Flush()
				manifests = append(manifests, c.Partitions[0].GetManifest())
			}
			c.DamageObject(c.FindObjectOf("c"), treetest.Deletion)
			c.DamageObject(format.GetManifestID(manifests[1]).GetKey(), treetest.Deletion)
			if _, warnings := selectCompleteManifest(c, 0); (len(warnings) == 1) != isRolledBack {
				t.Errorf("interval %v: the warnings are %q, expected one: %t", interval, warnings, isRolledBack)
			}
		})
	}
}

func readHead(c *treetest.Cluster, sessionID string) bucket.StoredHead {
	heads, err := bucket.ReadHeads(context.Background(), c.Runtime, c.Store, keyspace.AllHashes, []string{sessionID})
	c.Check(err)
	return heads[sessionID]
}

func selectCompleteManifest(c *treetest.Cluster, firstHash uint64) (*format.Manifest, []string) {
	ctx, check := context.Background(), bucket.NewIndexCheck(c.Runtime, c.Store)
	check.AllowsLostManifests = true // The copy of the incomplete manifest must not replace the selection.
	manifests, err := check.LoadManifests(ctx)
	c.Check(err)
	manifests, err = check.SelectCompleteManifests(ctx, manifests)
	c.Check(err)
	manifests, _, err = check.AdoptFlushes(ctx, manifests)
	c.Check(err)
	hasFirstHash := func(manifest *format.Manifest) bool { return manifest.FirstHash == firstHash }
	manifest := manifests[slices.IndexFunc(manifests, hasFirstHash)]
	return manifest, slices.DeleteFunc(check.DescribeRollbacks(), func(warning string) bool {
		return !strings.Contains(warning, keyspace.GetRange(manifest).String())
	})
}
