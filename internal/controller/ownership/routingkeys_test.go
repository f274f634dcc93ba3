package ownership

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRestorePointKeepsRoutingKeysUnlessTheyHideASession(t *testing.T) {
	for _, test := range []struct {
		sessionID                        string
		hadRoutingKeys, hasKeyedManifest bool
		expected                         routingKeyDecision
		isRefused                        bool
	}{
		{"{a}/1", false, false, routingKeysUnchanged, false},
		{"a/1", true, false, routingKeysKept, false},
		{"a/1", true, true, routingKeysKept, false},
		{"{a}/1", true, false, routingKeysDropped, false},
		{"{a}/1", true, true, routingKeysUnchanged, true},
		// An earlier restore has turned the routing keys off in the newest manifests.
		{"{a}/1", false, true, routingKeysUnchanged, true},
	} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			c.Append(test.sessionID, c.NewMessages(1, 20)...)
			c.Flush()
			plain := c.Partitions[0].GetManifest().CloneVT()
			plain.HasRoutingKeys = false
			restore := &takeover{
				indexCheck: bucket.NewIndexCheck(c.Runtime, c.Store),
				states:     []bucket.PartitionState{{HadRoutingKeys: test.hadRoutingKeys}},
			}
			restore.Request = &pb.InitializeRequest{
				RestorePoint: &pb.RestorePoint{Point: &pb.RestorePoint_AsOfTime{AsOfTime: 1}},
			}
			manifests := []*format.Manifest{plain, {HasRoutingKeys: test.hasKeyedManifest}}
			err := restore.checkRoutingKeys(context.Background(), manifests)
			if (err != nil) != test.isRefused || restore.routingKeys != test.expected {
				t.Errorf("%+v: the decision is %d with the error %v", test, restore.routingKeys, err)
			}
		})
	}
}
