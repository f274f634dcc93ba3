package compaction

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

const replacementEraseDeadline = 4 * time.Minute

// loseMergeOutput deletes the data object of a merge of the sessions 0 to 7 before the collector has confirmed it, and
// runs action before the maintainers continue. It returns the keys from before the merge, and that of the lost object.
func (c *testCluster) loseMergeOutput(action func(*testCluster)) (inputKeys []string, outputKey string) {
	for range minIdleRunCount {
		c.appendToSessions(8, 2000)
		c.Flush()
	}
	for _, object := range c.ListObjects(format.ObjectPrefix) {
		inputKeys = append(inputKeys, object.Key)
	}
	for len(c.Partitions[0].GetManifest().Runs) > 1 {
		c.AdvanceTime(100 * time.Millisecond)
	}
	outputKey = c.getFirstObjectKey(c.Partitions[0])
	c.runWithoutMaintainers(func() {
		c.DamageObject(outputKey, treetest.Deletion)
		action(c)
	})
	return inputKeys, outputKey
}

func (c *testCluster) getFirstObjectKey(partition *treetest.Partition) string {
	current, _ := partition.AcquireTree(context.Background())
	defer current.Release()
	object, err := current.GetRuns()[0].ReadObject(0)
	c.Check(err)
	return object.ID.GetDataKey()
}

// checkRetentionAndRebuild requires that inputKeys stay while outputKey cannot be stored, and that nothing is lost.
func (c *testCluster) checkRetentionAndRebuild(inputKeys []string, outputKey string) {
	c.Helper()
	c.Store.DelayPuts(func(key string) bool { return key == outputKey })
	c.AdvanceTime(2 * c.eraseDeadline)
	for _, key := range inputKeys {
		if len(c.ListObjects(key)) == 0 {
			c.Fatalf("%s was deleted although its replacement %s is missing", key, outputKey)
		}
	}
	c.Store.DelayPuts(nil)
	c.AdvanceTime(c.eraseDeadline)
	c.CheckBucket()
	c.checkErased()
	c.checkNoGarbage()
}

func deleteFirstSession(c *testCluster) {
	c.Delete("session-0")
	c.Flush()
}

func TestInputsOfLostReplacementAreKeptUntilItIsRebuilt(t *testing.T) {
	for name, action := range map[string]func(*testCluster){
		"idle":    func(*testCluster) {},
		"split":   func(c *testCluster) { c.Split(0) },
		"splits":  func(c *testCluster) { c.Split(0); c.Split(1) },
		"restore": func(c *testCluster) { c.Restore() },
		"erasure": deleteFirstSession,
		"unrelated erasure": func(c *testCluster) {
			c.Append("unrelated", c.NewMessages(1, 50)...)
			c.Flush()
			c.Delete("unrelated")
			c.Flush()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, replacementEraseDeadline, func(c *testCluster) {
				c.checkRetentionAndRebuild(c.loseMergeOutput(action))
			})
		})
	}
}

func TestParentObjectIsKeptWhileItsCopyIsQuarantined(t *testing.T) {
	for halfIndex := range 2 {
		runClusterTest(t, replacementEraseDeadline, func(c *testCluster) {
			c.appendToSessions(8, 2000)
			c.Flush()
			parentKey := c.FindObjectOf("session-0")
			c.runWithoutMaintainers(func() { c.Split(0) })
			for c.getFirstObjectKey(c.Partitions[halfIndex]) == parentKey {
				c.AdvanceTime(100 * time.Millisecond)
			}
			copyKey := c.getFirstObjectKey(c.Partitions[halfIndex])
			c.DamageObject(copyKey, treetest.Deletion)
			c.checkRetentionAndRebuild([]string{parentKey}, copyKey)
		})
	}
}

func TestErasureIsOverdueUntilSessionsOfUnrecoverableReplacementAreDeleted(t *testing.T) {
	for _, freedObjectLimit := range []int{0, 1} {
		runClusterTest(t, replacementEraseDeadline, func(c *testCluster) {
			c.setLayout(tree.Layout{FreedObjectLimit: freedObjectLimit})
			inputKeys, _ := c.loseMergeOutput(deleteFirstSession)
			dataKeys := slices.DeleteFunc(inputKeys, func(key string) bool { return !isDataKey(key) })
			c.DamageObject(dataKeys[0], treetest.Deletion)
			c.AdvanceTime(2 * c.eraseDeadline)
			if len(c.ListObjects(dataKeys[1])) == 0 {
				t.Fatalf("%s was deleted although it has the last copy of live messages", dataKeys[1])
			}
			if format.GetOldestPendingErasure(c.Partitions[0].GetManifest()) == 0 {
				t.Fatalf("no erasure is pending although %s has removed messages", dataKeys[1])
			}
			for index := range 8 {
				c.Delete(fmt.Sprint("session-", index))
			}
			c.finishErasure()
		})
	}
}

// Each data object of each merge is deleted once, when its manifest is published.
func TestRebuiltReplacementsHaveTheirOriginalBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		runClusterTest(t, replacementEraseDeadline, func(c *testCluster) {
			c.setLayout(drawLayout(t))
			c.hasOldNodes = rapid.Bool().Draw(t, "has old nodes")
			contents, isLost := map[string][]byte{}, map[string]bool{}
			c.observeManifests(func(manifest *format.Manifest) {
				for _, written := range format.ListUnconfirmedReplacements(manifest) {
					for _, object := range c.listDataObjects() {
						id, _, _ := format.ParseObjectKey(object.Key)
						isNew := len(manifest.DeleteList) == 1 && !isLost[object.Key]
						if isNew && format.ContainsReplacement(written, id) {
							isLost[object.Key] = true
							contents[object.Key] = c.DamageObject(object.Key, treetest.Deletion)
						}
					}
				}
			})
			c.Store.SetGetHook(func(key string) {
				stored, err := c.Store.Store.Get(context.Background(), key, 0, objstore.WholeObject)
				if isLost[key] && err == nil && !bytes.Equal(stored, contents[key]) {
					t.Errorf("the rebuilt object %s differs from the original", key)
				}
			})
			for range 2 {
				c.runWithoutMaintainers(func() { drawFlushes(t, c) })
				c.AdvanceTime(c.eraseDeadline)
			}
			c.CheckBucket()
			c.checkErased()
		})
	})
}
