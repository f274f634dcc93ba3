package compaction

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func (c *testCluster) checkSession(id string) {
	c.Helper()
	c.CheckRange(id, c.Sessions[id].Head.FirstIndex, c.Sessions[id].Head.NextIndex)
}

// runDamageTest damages the last of the sessions 0 to 7, which share an object, in each way.
func runDamageTest(t *testing.T, test func(c *testCluster, key string, original []byte)) {
	for _, damage := range treetest.Damages {
		for _, isSplit := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/split=%t", damage, isSplit), func(t *testing.T) {
				runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
					c.appendToSessions(8, 100)
					c.Flush()
					key := c.FindObjectOf("session-7")
					original := c.DamageObject(key, damage)
					if isSplit {
						c.runWithoutMaintainers(func() { c.Split(0) })
					}
					test(c, key, original)
				})
			})
		}
	}
}

func TestErasureContinuesBesideDamageThatARestoredObjectUndoes(t *testing.T) {
	runDamageTest(t, func(c *testCluster, key string, original []byte) {
		for _, id := range []string{"session-0", "unrelated", "session-1"} {
			c.Append("unrelated", c.NewMessages(2, 50)...)
			c.Flush()
			c.Delete(id)
			c.Flush()
			c.AdvanceTime(shortEraseDeadline)
			c.checkErased()
		}
		c.AdvanceTime(shortEraseDeadline)
		c.checkNoWrites(5 * shortEraseDeadline)
		c.Check(c.Store.Put(context.Background(), key, original))
		c.CheckTrees()
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
		c.checkNoGarbage()
		c.CheckBucket()
	})
}

func TestDamagedSessionsAreErased(t *testing.T) {
	runDamageTest(t, func(c *testCluster, _ string, _ []byte) {
		c.Delete("session-0")
		c.Flush()
		c.AdvanceTime(shortEraseDeadline)
		c.Trim("session-7", 1)
		c.Flush()
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
		for index := range 8 {
			c.Delete(fmt.Sprint("session-", index))
		}
		c.Flush()
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
		for _, object := range c.ListObjects(format.ObjectPrefix) {
			if strings.HasSuffix(object.Key, ".data") {
				c.Fatalf("%s remains after the deletion of every session", object.Key)
			}
		}
	})
}

func TestMergesContinueBesideDamage(t *testing.T) {
	runDamageTest(t, func(c *testCluster, _ string, _ []byte) {
		for range 3 * dataFanIn {
			c.Append("unrelated", c.NewMessages(2, 5000)...)
			c.Flush()
			c.AdvanceTime(flushInterval)
		}
		if runCount := len(c.FindPartition("unrelated").GetManifest().Runs); runCount > dataFanIn+recentRunCount+2 {
			c.Fatalf("the manifest has %d runs", runCount)
		}
		c.checkSession("unrelated")
	})
}

func TestErasureKeepsTheDamagedBytesOfACorruptObject(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
			c.appendToSessions(3, 100)
			c.Flush()
			key := c.FindObjectOf("session-2")
			c.DamageObject(key, treetest.FlippedBit)
			c.AdvanceTime(3 * shortEraseDeadline)
			if len(c.ListObjects(key)) == 0 {
				t.Fatalf("%s was deleted although nothing was removed", key)
			}
			c.Delete("session-0")
			c.Flush()
			c.AdvanceTime(shortEraseDeadline)
			c.checkErased()
			if isSplit {
				c.runWithoutMaintainers(func() { c.Split(0) })
			}
			c.AdvanceTime(3 * shortEraseDeadline)
			c.checkSession("session-1")
			copyKey := format.GetQuarantinedObjects(c.FindPartition("session-2").GetManifest().Runs...)[0].CopyKey
			c.DamageObject(copyKey, treetest.FlippedBit) // The same bit is flipped back.
			corrected, err := c.Store.Get(context.Background(), copyKey, 0, objstore.WholeObject)
			c.Check(err)
			c.Check(c.Store.Put(context.Background(), key, corrected))
			c.CheckTrees()
		})
	}
}

func TestObjectThatIsRestoredWithItsDamageIsErasedAgain(t *testing.T) {
	runDamageTest(t, func(c *testCluster, key string, original []byte) {
		c.Delete("session-0")
		c.Flush()
		c.AdvanceTime(2 * shortEraseDeadline)
		c.Check(c.Store.Put(context.Background(), key, original))
		c.DamageObject(key, treetest.FlippedBit)
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
		c.checkSession("session-1")
	})
}

func TestStoreThatCorruptsEveryResponseCausesNoLoss(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.appendToSessions(3, 100)
		c.Flush()
		c.Cache.Evict([]string{c.FindObjectOf("session-0")})
		c.Store.AlterResponse = func(key string, data []byte) {
			if strings.HasSuffix(key, ".data") {
				copy(data, bytes.Repeat([]byte{'x'}, len(data)))
			}
		}
		c.Delete("session-0")
		c.Flush()
		c.AdvanceTime(time.Minute)
		c.Store.AlterResponse = nil
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
		c.CheckBucket()
	})
}

// The collector keeps the inputs of a merge whose output is missing, and they hold the same messages.
func TestLaterErasureCoversTheInputsOfAMissingReplacement(t *testing.T) {
	const eraseDeadline = time.Hour
	runClusterTest(t, eraseDeadline, func(c *testCluster) {
		for range minIdleRunCount {
			c.appendToSessions(3, 2000)
			c.Flush()
		}
		inputKey := c.FindObjectOf("session-0")
		for len(c.Partitions[0].GetManifest().Runs) > 1 {
			c.AdvanceTime(100 * time.Millisecond)
		}
		current, _ := c.Partitions[0].AcquireTree(context.Background())
		output, err := current.GetRuns()[0].ReadObject(0)
		current.Release()
		c.Check(err)
		c.runWithoutMaintainers(func() { c.DamageObject(output.ID.GetDataKey(), treetest.Deletion) })
		c.Store.DelayPuts(func(key string) bool { return key == output.ID.GetDataKey() })
		c.AdvanceTime(eraseDeadline)
		if len(c.ListObjects(inputKey)) == 0 {
			t.Fatalf("%s was deleted although its replacement is missing", inputKey)
		}
		c.Delete("session-0")
		c.Flush()
		c.Store.DelayPuts(nil)
		c.AdvanceTime(eraseDeadline)
		c.checkErased()
		c.CheckBucket()
	})
}

func TestQuarantineEndsInTheHalfWithoutDamagedExtents(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		c.appendToSessions(8, 100)
		c.Flush()
		c.DamageObject(c.FindObjectOf("session-7"), treetest.FlippedBit)
		c.AdvanceTime(2 * time.Minute)
		c.runWithoutMaintainers(func() { c.Split(0) })
		c.AdvanceTime(time.Minute)
		for _, partition := range c.Partitions {
			isQuarantined := len(format.GetQuarantinedObjects(partition.GetManifest().Runs...)) > 0
			if expected := partition == c.FindPartition("session-7"); isQuarantined != expected {
				t.Fatalf("isQuarantined is %t, expected %t", isQuarantined, expected)
			}
		}
	})
}
