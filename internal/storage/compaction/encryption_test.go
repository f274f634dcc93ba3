package compaction

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// An encrypted session of these tests has three segments of four extents, each with one message.
const (
	encryptedSessionCount = 10
	encryptedMessageCount = 12
	encryptedMessageSize  = 1000
	testSegmentSize       = 4 * encryptedMessageSize
)

func getSessionID(index int) string { return fmt.Sprint("session-", index) }

func (c *testCluster) setLayout(layout tree.Layout) {
	c.Layout = layout
	c.runWithoutMaintainers(c.Restart)
}

func (c *testCluster) listDataObjects() []objstore.ObjectInfo {
	isIndex := func(object objstore.ObjectInfo) bool { return !isDataKey(object.Key) }
	return slices.DeleteFunc(c.ListObjects(format.ObjectPrefix), isIndex)
}

// finishErasure flushes, waits for the deadline, and returns the data bytes that were uploaded meanwhile.
func (c *testCluster) finishErasure() (uploadedSize int) {
	c.Helper()
	c.Flush()
	c.Store.ObservePut = func(key string, data []byte) {
		if isDataKey(key) {
			uploadedSize += len(data)
		}
	}
	c.AdvanceTime(c.eraseDeadline)
	c.Store.ObservePut = nil
	c.checkErased()
	return uploadedSize
}

// runEncryptionTest starts with one encrypted object, whose run has no credit left.
func runEncryptionTest(t *testing.T, test func(c *testCluster, key string)) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.setLayout(tree.Layout{ExtentSize: encryptedMessageSize, SegmentSize: testSegmentSize})
		c.AdjustRun = func(run *formatpb.Run) { run.RewriteCredit = run.LiveBytes * 5 / 4 }
		for range encryptedMessageCount {
			for index := range encryptedSessionCount {
				c.Append(getSessionID(index), c.NewMessages(1, encryptedMessageSize)...)
			}
			c.Flush()
		}
		c.AdvanceTime(3 * idleTimeout)
		objects := c.listDataObjects()
		if len(objects) != 1 || c.FindObjectOf("session-0") != objects[0].Key {
			t.Fatalf("the bucket has the data objects %v, expected one in which the search finds a message", objects)
		}
		test(c, objects[0].Key)
	})
}

func TestDeleteOfEncryptedSessionUploadsNoData(t *testing.T) {
	runEncryptionTest(t, func(c *testCluster, _ string) {
		c.Delete("session-3")
		if size := c.finishErasure(); size != 0 {
			t.Fatalf("the erasure uploaded %d bytes of data, expected 0", size)
		}
		c.CheckTrees()
		c.CheckBucket()
	})
}

func TestTrimAndTruncationCopyAtMostOneSegment(t *testing.T) {
	for index := uint64(1); index < encryptedMessageCount; index++ {
		runEncryptionTest(t, func(c *testCluster, _ string) {
			c.Trim("session-1", index)
			c.Truncate("session-2", index)
			if size := c.finishErasure(); size > 2*testSegmentSize {
				t.Fatalf("two removals at index %d uploaded %d bytes, expected at most two segments", index, size)
			}
			c.CheckTrees()
			c.CheckBucket()
		})
	}
}

func TestErasureContinuesBeyondTheSegmentLimitOfOneJob(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		const sessionCount = 10 * minObjectLimit * segmentsPerObject
		c.AdjustRun = func(run *formatpb.Run) { run.RewriteCredit = run.LiveBytes * 3 / 2 }
		for range minIdleRunCount {
			c.appendToSessions(sessionCount, 200)
			c.Flush()
		}
		c.AdvanceTime(3 * idleTimeout)
		c.history.recordJob(c.Partitions[0].GetManifest(), 0, true)
		for index := range sessionCount {
			c.Truncate(getSessionID(index), 5)
		}
		unfinishedJobCount := 0
		c.observeManifests(func(manifest *format.Manifest) {
			if manifest.Runs[0].IsErasureIncomplete {
				unfinishedJobCount++
			}
		})
		c.Flush()
		c.AdvanceTime(c.eraseDeadline)
		c.checkErased()
		if unfinishedJobCount == 0 {
			t.Errorf("one job has copied all %d segments", sessionCount)
		}
		c.CheckBucket()
	})
}

func TestObjectIsCopiedOnceMostOfItIsErased(t *testing.T) {
	runEncryptionTest(t, func(c *testCluster, key string) {
		for index := range 7 {
			c.Delete(getSessionID(index))
			c.finishErasure()
			if isKept := len(c.ListObjects(key)) > 0; index != 5 && isKept != (index < 5) {
				t.Fatalf("after %d of %d deletes, isKept is %t", index+1, encryptedSessionCount, isKept)
			}
		}
		c.checkNoGarbage()
		c.CheckBucket()
	})
}

func TestDescendantsShareEncryptedObjectUntilTheLastDropsIt(t *testing.T) {
	runEncryptionTest(t, func(c *testCluster, key string) {
		for _, partitionIndex := range []int{0, 1} {
			c.runWithoutMaintainers(func() { c.Split(partitionIndex) })
			if size := c.finishErasure(); size != 0 {
				t.Fatalf("the split uploaded %d bytes of data, expected 0", size)
			}
		}
		c.runWithoutMaintainers(func() { c.Restore() })
		for _, partition := range c.Partitions {
			c.AdvanceTime(shortEraseDeadline)
			c.checkNoWrites(shortEraseDeadline)
			c.checkNoGarbage()
			c.CheckBucket()
			if format.HasAncestorObjects(partition.GetManifest()) {
				t.Fatal("a shared object keeps the erasures of other partitions pending")
			}
			for index := range encryptedSessionCount {
				if c.FindPartition(getSessionID(index)) == partition {
					c.Delete(getSessionID(index))
				}
			}
			c.finishErasure()
		}
		if len(c.ListObjects(key)) > 0 {
			t.Fatalf("%s remains after the deletion of every session", key)
		}
	})
}

func TestSharedObjectStaysWhileAnotherHalfsIndexIsUnreadable(t *testing.T) {
	runEncryptionTest(t, func(c *testCluster, _ string) {
		c.runWithoutMaintainers(func() { c.Split(0) })
		c.finishErasure()
		c.Store.AlterResponse = func(key string, data []byte) {
			if strings.HasPrefix(key, format.ObjectPrefix+"8") {
				clear(data)
			}
		}
		for index := range encryptedSessionCount {
			if c.FindPartition(getSessionID(index)) == c.Partitions[0] {
				c.Delete(getSessionID(index))
			}
		}
		c.finishErasure()
		c.Store.AlterResponse = nil
		c.CheckBucket()
	})
}

// The last extent of the last session is damaged, and its key also decrypts the trimmed message 8.
func TestTrimBesideDamagedExtentOfTheSameSegmentIsErased(t *testing.T) {
	for _, damage := range []treetest.Damage{treetest.FlippedBit, treetest.Truncation} {
		for _, isSplit := range []bool{false, true} {
			runEncryptionTest(t, func(c *testCluster, key string) {
				if isSplit {
					c.runWithoutMaintainers(func() { c.Split(0) })
					c.finishErasure()
				}
				c.Trim("session-9", 9)
				c.Flush()
				c.AdvanceTime(shortEraseDeadline / 5)
				original := c.DamageObject(key, damage)
				c.AdvanceTime(shortEraseDeadline * 4 / 5)
				c.checkErased()
				for index := range encryptedSessionCount - 1 {
					c.checkSession(getSessionID(index))
				}
				c.AdvanceTime(shortEraseDeadline)
				c.Check(c.Store.Put(context.Background(), key, original))
				c.finishErasure()
				c.checkNoGarbage()
				c.CheckBucket()
			})
		}
	}
}

func TestUnencryptedObjectIsEncryptedByItsFirstErasure(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.WritesPlainExtents = true
		c.AdjustRun = func(run *formatpb.Run) { run.RewriteCredit = 0 }
		c.appendToSessions(encryptedSessionCount, 1000)
		c.Flush()
		for index, step := range []struct{ hasOldNodes, copiesData bool }{{true, true}, {false, true}, {false, false}} {
			c.hasOldNodes = step.hasOldNodes
			c.Delete(getSessionID(index))
			size := c.finishErasure()
			version := format.EncodeManifest(c.Partitions[0].GetManifest())[format.HeaderSize-1]
			if (size > 0) != step.copiesData || version != format.SelectVersion(!step.hasOldNodes) {
				t.Fatalf("step %+v uploaded %d bytes of data, and left a manifest of version %d", step, size, version)
			}
			c.CheckBucket()
		}
	})
}
