package scrub

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/heapcap"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

func formatSessionID(index int) string { return fmt.Sprintf("session-%06d", index) }

// flushRun returns a tree with one run, whose sessions have the IDs of formatSessionID.
func (c *testCluster) flushRun(objectSize, sessionCount, messageSize int) *tree.Tree {
	c.Layout, c.ForgetsSegments = tree.Layout{ObjectSize: objectSize}, true
	c.Restart()
	for index := range sessionCount {
		c.Append(formatSessionID(index), c.NewMessages(1, messageSize)...)
	}
	c.Flush()
	c.Restart() // The scrub would repair objects from the cache.
	c.startNode()
	clear(c.Sessions)
	current, _ := c.Partitions[0].AcquireTree(context.Background())
	return current
}

func TestStepEndsAtEachOfItsLimits(t *testing.T) {
	for limit, test := range map[string]struct{ objectSize, messageSize, expectedCount int }{
		"sessions": {0, 1, 16_384},
		"objects":  {1, 1, 256},
		"bytes":    {0, 1 << 20, 16},
	} {
		runScrubTest(t, func(c *testCluster) {
			current := c.flushRun(test.objectSize, 10*test.expectedCount, test.messageSize)
			defer current.Release()
			ctx, position := context.Background(), scanPosition{}
			heapcap.Run(t, 48<<20, func() { c.Check(c.scrubber.checkSessions(ctx, current, func() {}, &position)) })
			if expectedID := formatSessionID(test.expectedCount - 1); position.afterSessionID != expectedID {
				t.Errorf("%s: the step ends with %q, expected %q", limit, position.afterSessionID, expectedID)
			}
		})
	}
}

func TestInspectionOfManyLostObjectsIsBounded(t *testing.T) {
	runScrubTest(t, func(c *testCluster) {
		current := c.flushRun(1, 81_920, 1)
		defer current.Release()
		var lostKeys []string
		for _, object := range c.ListObjects(format.ObjectPrefix) {
			if strings.HasSuffix(object.Key, ".data") {
				lostKeys = append(lostKeys, object.Key)
			}
		}
		c.Check(c.Store.Delete(context.Background(), lostKeys))
		heapcap.Run(t, 32<<20, func() {
			for round := range 3 {
				c.scrubber.getState(current.Manifest()).addSuspects(lostKeys[round*maxSuspectCount:]...)
				c.AdvanceTime(c.scrubber.schedule.MaxPause)
				c.Check(c.scrubber.Inspect(context.Background(), current))
			}
		})
		damage := c.scrubber.GetFindings().Damage
		if damage.GetObjectCount() != 8192 || len(damage.ObjectKeys) != 20 || len(damage.SessionIds) != 20 {
			t.Fatalf("the scrub reports {%v}, expected 8192 objects and 20 names of each kind", damage)
		}
	})
}
