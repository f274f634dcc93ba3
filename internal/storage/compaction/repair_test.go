package compaction

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func (c *testCluster) flushRandomChanges(random *rand.Rand) {
	for range 400 {
		id := fmt.Sprintf("tenant/conversation-%04d", random.IntN(500))
		c.Append(id, c.NewMessages(2, 16)...)
		switch head := c.Sessions[id].Head; random.IntN(12) {
		case 0:
			c.Delete(id)
		case 1:
			c.Truncate(id, head.FirstIndex+1)
		case 2:
			c.Trim(id, head.FirstIndex+1)
		}
	}
	c.Flush()
}

func (c *testCluster) damageRandomIndexFiles(random *rand.Rand) {
	runs := c.Partitions[0].GetManifest().Runs
	for _, runIndex := range random.Perm(len(runs))[:1+random.IntN(2)] {
		key := format.GetFileID(runs[runIndex].File).GetIndexKey(0)
		content := slices.Clone(c.DamageObject(key, treetest.Deletion))
		if random.IntN(3) > 0 {
			content[random.IntN(len(content))] ^= 1
			c.Check(c.Store.Put(context.Background(), key, content))
		}
	}
}

// classifyRepairedSession fails unless every readable message is right or the session's end is unreadable.
func (c *testCluster) classifyRepairedSession(current *tree.Tree, id string) string {
	expected := c.Sessions[id]
	head, isFound, err := current.GetHead(id)
	c.Check(err)
	switch isLive := isFound && !head.IsDeleted; {
	case !isLive && expected.Head.IsDeleted:
		return "intact"
	case !isLive:
		return "gone"
	case head != expected.Head:
		_, err := treetest.ReadMessages(current, id, head.NextIndex-1, head.NextIndex, 1<<20)
		if !tree.IsObjectDamage(err) || head.Version != current.Manifest().HistoryVersion {
			c.Fatalf("session %q has the head %+v and the read error %v, expected %+v", id, head, err, expected.Head)
		}
		return "uncertain"
	}
	class := "intact"
	for offset, message := range expected.Messages {
		index := head.FirstIndex + uint64(offset)
		messages, err := treetest.ReadMessages(current, id, index, index+1, 1<<20)
		if tree.IsObjectDamage(err) {
			class = "incomplete"
		} else if err != nil || !bytes.Equal(messages[0].Data, message.Data) {
			c.Fatalf("message %d of session %q is wrong; the error is %v", index, id, err)
		}
	}
	return class
}

// checkReportedLoss compares the sessions of partition with the description of its loss.
func (c *testCluster) checkReportedLoss(partition *treetest.Partition, loss string) {
	current, _ := partition.AcquireTree(context.Background())
	defer current.Release()
	counts := map[string]int{}
	for _, id := range slices.Sorted(maps.Keys(c.Sessions)) {
		if c.FindPartition(id) == partition {
			counts[c.classifyRepairedSession(current, id)]++
		}
	}
	getCount := func(suffix string) (count int) {
		if before, _, isFound := strings.Cut(loss, suffix); isFound {
			_, _ = fmt.Sscan(before[strings.LastIndex(before, " "):], &count)
		}
		return count
	}
	if counts["incomplete"] != getCount(" sessions have lost") || counts["uncertain"] != getCount(" sessions may") ||
		counts["gone"] > getCount(" sessions whose IDs") {
		c.Fatalf("the sessions are %v, but the restore reported %q", counts, loss)
	}
}

func TestRestoreWithDamagedIndexServesNothingStaleAndStopsNoErasure(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeededTest(t, seed, shortEraseDeadline, func(c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				c.flushRandomChanges(random)
				c.AdvanceTime(shortEraseDeadline)
				var losses []string
				checkLosses := func() {
					for index, partition := range c.Partitions {
						c.checkReportedLoss(partition, losses[index])
					}
				}
				c.runWithoutMaintainers(func() {
					c.flushRandomChanges(random)
					if seed%2 == 0 {
						c.Split(0)
					}
					c.flushRandomChanges(random)
					c.flushRandomChanges(random)
					c.damageRandomIndexFiles(random)
					losses = c.Restore()
					checkLosses()
				})
				c.AdvanceTime(2 * shortEraseDeadline)
				checkLosses()
				for _, id := range slices.Sorted(maps.Keys(c.Sessions)) {
					c.Delete(id)
				}
				c.Flush()
				c.AdvanceTime(2 * shortEraseDeadline)
				if len(c.Partitions) == 1 { // The controller collects the objects of a split's parent.
					c.checkErased()
				}
				c.CheckBucket()
			})
		})
	}
}
