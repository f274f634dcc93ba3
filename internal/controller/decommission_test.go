package controller_test

import (
	"slices"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestNodeAtAddressOfDeadMemberIsReadyAndNotDecommissioned(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		moved, dead := c.machines[3], c.machines[4]
		deadID := findNode(c.getStatus(), dead.address).NodeId
		dead.kill()
		c.sleep(4 * time.Second) // The other voters exclude it.
		moved.kill()
		moved.address, dead.address = dead.address, "unused:1"
		moved.start()
		c.waitForStatus("the repair", 3*time.Minute, func(cluster *pb.ClusterStatus) bool {
			return slices.ContainsFunc(cluster.Nodes, func(node *pb.NodeStatus) bool {
				return node.NodeId == deadID && node.ReplicaCount == 0
			}) && !moved.node.Agent().HasFormerIdentity()
		})
		_, err := c.getAgent().Decommission(c.ctx, &pb.DecommissionRequest{Node: moved.address})
		c.expectError(err, deadID)
		c.completeDecommission(&pb.DecommissionRequest{Node: deadID})
	})
}

func TestDecommissionFailsWhenAnotherIdentityReplacesTheNode(t *testing.T) {
	runInitializedCluster(t, 4, func(c *testCluster) {
		m := c.machines[3]
		progress, err := c.getAgent().Decommission(c.ctx, &pb.DecommissionRequest{Node: m.address})
		if err != nil {
			c.Fatalf("decommission: %v", err)
		}
		m.kill()
		m.removeData()
		m.start()
		request := &pb.DecommissionRequest{Node: progress.NodeId}
		c.waitForStatus("the end of the command", time.Minute, func(*pb.ClusterStatus) bool {
			progress, err = c.getAgent().Decommission(c.ctx, request)
			return err != nil || progress.IsComplete
		})
		c.expectError(err, "has replaced node "+request.Node)
	})
}

func TestDiskOfLiveNodeCannotBeDeclaredDestroyed(t *testing.T) {
	runInitializedCluster(t, 4, func(c *testCluster) {
		request := &pb.DecommissionRequest{Node: c.machines[3].address, IsDiskDestroyed: true}
		_, err := c.getAgent().Decommission(c.ctx, request)
		c.expectError(err, "its disk is not destroyed")
	})
}

func (c *testCluster) completeDecommission(request *pb.DecommissionRequest) {
	c.waitForStatus("the end of the command", time.Minute, func(*pb.ClusterStatus) bool {
		progress, err := c.getAgent().Decommission(c.ctx, request)
		if err != nil {
			c.Fatalf("decommission: %v", err)
		}
		return progress.IsComplete
	})
}

func TestRepeatedDecommissionSparesStoppedReplacement(t *testing.T) {
	runInitializedCluster(t, 4, func(c *testCluster) {
		m := c.machines[3]
		request := &pb.DecommissionRequest{Node: m.address, IsDiskDestroyed: true}
		stopMachine := func() {
			m.kill()
			c.waitForStatus("a silent node", time.Minute, func(cluster *pb.ClusterStatus) bool {
				return slices.Contains(getProblemCodes(cluster), "node_unreachable")
			})
		}
		stopMachine()
		c.completeDecommission(request)
		m.removeData()
		m.seeds = []string{c.machines[0].address}
		m.start()
		c.waitUntilSettled(4)
		stopMachine()
		_, err := c.getAgent().Decommission(c.ctx, request)
		c.expectError(err, "by its ID")
	})
}
