package tree_test

import (
	"context"
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/heapcap"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

var unusedObjectCount = flag.Int("unused-objects", 1_000_000, "the objects without live bytes in the merged run")

// mergeWithInput merges all runs of the first partition after adjust has changed the input. It commits nothing.
func mergeWithInput(c *treetest.Cluster, adjust func(*tree.MergeInput)) (*formatpb.Edit, error) {
	current, job := acquireTree(c), c.Partitions[0].GetKeyAllocator().BeginJob()
	defer current.Release()
	defer job.End()
	objects, err := tree.ReadObjectTables(current.GetRuns())
	c.Check(err)
	input := tree.MergeInput{
		Manifest: current.Manifest().CloneVT(), Runs: current.GetRuns(), Objects: objects, IncludesOldestRun: true,
		Pace: func(int64) error { return nil },
	}
	adjust(&input)
	return c.Trees.MergeRuns(context.Background(), job, input)
}

func TestMergeThatLeavesAMillionObjectsUnusedHasASmallEdit(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 1, "")
		addUnusedObjects := func(input *tree.MergeInput) {
			input.Objects[0] = slices.Repeat(input.Objects[0], 1+*unusedObjectCount)
			for index := range *unusedObjectCount {
				input.Objects[0][1+index].ID.Sequence = uint64(c.Runtime.Now().UnixMicro()) + uint64(index)
			}
		}
		var edit *formatpb.Edit
		var err error
		heapcap.Run(t, 400*int64(*unusedObjectCount), func() { edit, err = mergeWithInput(c, addUnusedObjects) })
		c.Check(err)
		output, freedCount := edit.Compaction.Output, len(edit.Compaction.ReplacedKeys)
		if edit.SizeVT() > 1_500_000 || freedCount == 0 {
			t.Fatalf("the edit has %d bytes and frees %d objects", edit.SizeVT(), freedCount)
		}
		if int(output.ObjectCount)+freedCount != 1+*unusedObjectCount || !output.IsErasureIncomplete {
			t.Fatalf("the output {%v} does not leave the other objects to a further job", output)
		}
	})
}

func TestQuarantineLimitCoversAllRunsOfAManifest(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 1, "")
		c.DamageObject(c.FindObjectOf("session-000000"), treetest.FlippedBit)
		for otherCount, isRefused := range map[int]bool{16_383: false, 16_384: true, 163_840: true} {
			_, err := mergeWithInput(c, func(input *tree.MergeInput) {
				other := &formatpb.Run{QuarantinedObjects: make([]*formatpb.QuarantinedObject, otherCount)}
				input.Manifest.Runs = append(input.Manifest.Runs, other)
				input.Rewritten = map[format.ObjectID]bool{input.Objects[0][0].ID: true}
			})
			if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "more than 16384 objects") {
				t.Errorf("with %d other quarantined objects, the merge returned %v", otherCount, err)
			}
		}
	})
}

func TestResponseWithIndexPagesIsBounded(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 3000, strings.Repeat("-", 1000))
		file := c.Partitions[0].GetManifest().Runs[0].File
		pages, err := c.Trees.ReadIndexPages(file, 0)
		if err != nil || cap(pages) != 256<<10 || file.Size < 10*256<<10 {
			t.Errorf("a response has %d of %d bytes, error %v; expected 256 KiB", cap(pages), file.Size, err)
		}
	})
}
