package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/network/transport"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func findNode(cluster *pb.ClusterStatus, address string) *pb.NodeStatus {
	index := slices.IndexFunc(cluster.Nodes, func(node *pb.NodeStatus) bool { return node.Address == address })
	if index >= 0 {
		return cluster.Nodes[index]
	}
	return nil
}

func TestDeadControllerLeaderIsRepairedAndReturns(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		m := c.findMachine(c.getStatus().Controller.LeaderAddress)
		replicas := describeReplicas(c.getStatus())
		m.kill()
		c.sleep(deadNodeTimeout - 2*time.Second)
		cluster, expectedCodes := c.getStatus(), []string{"node_unreachable", "partition_underreplicated"}
		if describeReplicas(cluster) != replicas || !slices.Equal(getProblemCodes(cluster), expectedCodes) {
			c.Fatalf("got %v, expected no repair before the timeout", cluster)
		}
		c.waitForStatus("repaired groups", 20*time.Second, func(cluster *pb.ClusterStatus) bool {
			return slices.Equal(getProblemCodes(cluster), []string{"node_dead"}) &&
				findNode(cluster, m.address).ReplicaCount == 0 &&
				!slices.Contains(cluster.Controller.Addresses, m.address)
		})
		c.commitToSessions()
		m.start()
		c.waitForStatus("load on the returned node", time.Minute, func(cluster *pb.ClusterStatus) bool {
			node := findNode(cluster, m.address)
			return cluster.IsHealthy && node.LeaderCount > 0 && node.RelativeLoad > 0.7
		})
		c.checkSessions(2)
	})
}

func TestEmptiedNodeWithoutSeedsReplacesItsFormerIdentity(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		m := c.machines[2]
		oldID := findNode(c.getStatus(), m.address).NodeId
		m.kill()
		m.removeData()
		m.seeds = nil
		m.start()
		if !m.node.Agent().HasFormerIdentity() {
			c.Error("a node that has not joined reports no former identity")
		}
		c.waitForStatus("a replaced node", deadNodeTimeout, func(cluster *pb.ClusterStatus) bool {
			return cluster.IsHealthy && len(cluster.Nodes) == 3 && findNode(cluster, m.address).NodeId != oldID
		})
		c.sleep(2 * time.Second)
		if m.node.Agent().HasFormerIdentity() {
			c.Error("the former identity remains after all its replicas were replaced")
		}
		c.machines[0].kill()
		c.checkSessions(1)
	})
}

func TestDelayedReportDoesNotUndoReplacement(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		leaderAddress := c.getStatus().Controller.LeaderAddress
		m := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address != leaderAddress })]
		replaceDisk := func() {
			m.kill()
			m.removeData()
			m.start()
		}
		// Both the registered node and a short-lived one that never registers have reports in flight.
		getDelay := c.getDelay
		c.getDelay = func(channel transport.Channel, from, _ string) time.Duration {
			if channel == transport.Control && from == m.address {
				return 15 * time.Second
			}
			return time.Millisecond
		}
		c.sleep(2 * time.Second)
		replaceDisk()
		c.sleep(4 * time.Second)
		c.getDelay = getDelay
		replaceDisk()
		c.sleep(time.Second)
		settled := c.waitUntilSettled(3)
		c.sleep(20 * time.Second)
		if cluster := c.getStatus(); !cluster.IsHealthy || describeReplicas(cluster) != describeReplicas(settled) {
			c.Errorf("delayed reports changed the cluster to %v", cluster)
		}
	})
}

func TestOriginalDiskReturnsAfterReplacement(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		m := c.machines[2]
		originalDisk := m.disk
		m.kill()
		m.removeData()
		m.start()
		c.sleep(time.Second)
		c.waitUntilSettled(3)
		m.kill()
		m.disk = originalDisk
		m.start()
		c.sleep(5 * time.Second)
		c.expectError(m.exitError, "retired")
		m.start()
		c.waitUntilSettled(3)
		c.checkSessions(1)
	})
}

func TestNodeMovesToAnotherAddress(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		m := c.machines[2]
		nodeID := findNode(c.getStatus(), m.address).NodeId
		m.kill()
		m.address = "moved:1"
		m.start()
		c.waitForStatus("the same node at its new address", 20*time.Second, func(cluster *pb.ClusterStatus) bool {
			return cluster.IsHealthy && findNode(cluster, m.address).GetNodeId() == nodeID &&
				findNode(cluster, m.address).LeaderCount == 2
		})
		c.checkSessions(1)
	})
}

func TestMassOutageDelaysRepair(t *testing.T) {
	runInitializedCluster(t, 9, func(c *testCluster) {
		stopped := []*machine{c.machines[2], c.machines[5], c.machines[8]}
		replicas := describeReplicas(c.getStatus())
		for _, m := range stopped {
			m.kill()
		}
		c.sleep(5 * deadNodeTimeout)
		if cluster := c.getStatus(); describeReplicas(cluster) != replicas {
			c.Fatalf("a third of the nodes went down, and replicas moved: %v", cluster)
		}
		c.waitForStatus("a repair", 8*deadNodeTimeout, func(cluster *pb.ClusterStatus) bool {
			return slices.Equal(getProblemCodes(cluster), []string{"node_dead"})
		})
		c.checkSessions(1)
	})
}

func TestPartitionsServeAfterRestartWithoutController(t *testing.T) {
	runInitializedCluster(t, 6, func(c *testCluster) {
		before := c.getStatus()
		for _, m := range c.machines {
			m.kill()
		}
		for _, m := range c.machines {
			if !slices.Contains(before.Controller.Addresses[:2], m.address) {
				m.start()
			}
		}
		cluster := c.waitForStatus("some leaders", 10*time.Second, func(cluster *pb.ClusterStatus) bool {
			return slices.ContainsFunc(cluster.Partitions, func(partition *pb.PartitionStatus) bool {
				return partition.LeaderAddress != ""
			})
		})
		if !slices.Contains(getProblemCodes(cluster), "controller_unavailable") ||
			findNode(cluster, before.Controller.Addresses[0]).State != status.NodeUnreachable {
			c.Errorf("got %v, expected the controller's failure and its cause", cluster)
		}
		if routes := c.getAgent().GetRoutes().Routes; len(routes) != len(before.Partitions) {
			c.Errorf("got %d routes from the map file, expected %d", len(routes), len(before.Partitions))
		}
	})
}

func TestGrowthSplitsAndBalancesAndThenStops(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.addMachines(9)
		start := c.main.Elapsed()
		c.waitForStatus("a leader on each node and even load", 90*time.Second, func(cluster *pb.ClusterStatus) bool {
			return len(cluster.Nodes) == 12 && len(cluster.Partitions) == 12 &&
				!slices.ContainsFunc(cluster.Nodes, func(node *pb.NodeStatus) bool {
					return node.LeaderCount != 1 || node.RelativeLoad > 1.3
				})
		})
		c.Logf("balanced after %s", c.main.Elapsed()-start)
		c.sleep(10 * time.Second)
		settled := c.waitUntilSettled(12)
		c.commitToSessions()
		c.sleep(20 * time.Second)
		if version := c.getStatus().Controller.MapVersion; version != settled.Controller.MapVersion {
			c.Errorf("the map went from version %d to %d in a steady cluster", settled.Controller.MapVersion, version)
		}
		c.checkSessions(2)
	})
}

func TestDecommissionEmptiesNodeAndKeepsThree(t *testing.T) {
	runInitializedCluster(t, 4, func(c *testCluster) {
		m := c.findMachine(c.getStatus().Controller.LeaderAddress)
		_, err := c.getAgent().Decommission(c.ctx, &pb.DecommissionRequest{Node: "absent:1"})
		c.expectError(err, "no node has")
		for deadline := c.main.Elapsed() + time.Minute; ; c.sleep(time.Second) {
			progress, err := c.getAgent().Decommission(c.ctx, &pb.DecommissionRequest{Node: m.address})
			if err != nil || c.main.Elapsed() > deadline {
				c.Fatalf("got progress %v and error %v", progress, err)
			}
			if progress.IsComplete {
				break
			}
		}
		m.kill()
		cluster := c.waitUntilSettled(3)
		_, err = c.getAgent().Decommission(c.ctx, &pb.DecommissionRequest{Node: cluster.Nodes[0].NodeId})
		c.expectError(err, "would leave 2 live nodes")
		c.checkSessions(1)
	})
}

func TestSplitOnCommand(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, err := c.getAgent().Split(c.ctx, &pb.SplitRequest{Hash: "xyz"})
		c.expectError(err, "hexadecimal")
		for _, expected := range []string{"1555555555555556", "0aaaaaaaaaaaaaab"} {
			response, err := c.getAgent().Split(c.ctx, &pb.SplitRequest{Hash: "1"})
			if err != nil || response.RightFirstHash != expected {
				c.Fatalf("got %v and error %v, expected the right half %s", response, err, expected)
			}
		}
		if cluster := c.waitUntilSettled(3); len(cluster.Partitions) != 8 {
			c.Errorf("got %d partitions, expected 8", len(cluster.Partitions))
		}
		c.commitToSessions()
		c.checkSessions(2)
	})
}

func TestRecoverFromOneSurvivorWithoutController(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		request := &pb.RecoverRequest{LostNodes: []string{"node01:1", "node02:1"}, Force: true}
		c.machines[1].kill()
		_, err := c.getAgent().Recover(c.ctx, request)
		c.expectError(err, "node02:1 answers")
		c.machines[2].kill()
		for _, m := range c.machines[1:] {
			m.removeData()
			m.start()
		}
		request.Force = false
		response, err := c.getAgent().Recover(c.ctx, request)
		if err != nil || len(response.Groups) != 7 || response.Groups[0].SurvivorAddress != "node00:1" {
			c.Fatalf("got %v and error %v, expected 6 partitions and the controller", response, err)
		}
		c.sleep(2 * deadNodeTimeout)
		cluster := c.getStatus()
		if !slices.Contains(getProblemCodes(cluster), "node_isolated") || cluster.UnknownPartitionCount != 6 {
			c.Fatalf("got %v without force, expected node_isolated and 6 partitions without a leader", cluster)
		}
		request.Force = true
		if _, err := c.getAgent().Recover(c.ctx, request); err != nil {
			c.Fatal(err)
		}
		c.waitUntilSettled(3)
		c.machines[0].kill()
		c.commitToSessions()
		c.checkSessions(2)
	})
}

func TestRecoverRefusesSurvivorOlderThanBucket(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.machines[0].kill()
		c.commitToSessions()
		c.sleep(15 * time.Second)
		c.machines[1].kill()
		c.machines[2].kill()
		c.machines[0].start()
		c.sleep(time.Second)
		_, err := c.getAgent().Recover(c.ctx, &pb.RecoverRequest{
			LostNodes: []string{"node01:1", "node02:1"}, Force: true,
		})
		c.expectError(err, "older than the bucket")
	})
}

// Each shard sends its own heartbeats.
func TestIdleClusterSendsFewFramesAndDetectsPause(t *testing.T) {
	for shardCount, maxRate := range map[int]int{1: 15, 8: 45} {
		t.Run(fmt.Sprint(shardCount, " shards"), func(t *testing.T) { testIdleCluster(t, shardCount, maxRate) })
	}
}

func testIdleCluster(t *testing.T, shardCount, maxRate int) {
	runCluster(t, 9, func(c *testCluster) {
		for _, m := range c.machines {
			m.kill()
			m.shardCount = shardCount
			m.start()
		}
		c.initializeWithSessions()
		getTerms := func() (terms []uint64) {
			for _, m := range c.machines {
				for _, group := range m.node.Host().Groups() {
					terms = append(terms, group.Term())
				}
			}
			return terms
		}
		c.sleep(30 * time.Second)
		terms, putCount, frameCount := getTerms(), c.store.GetCallCounts().Put, 0
		c.getDelay = func(transport.Channel, string, string) time.Duration {
			frameCount++
			return time.Millisecond
		}
		c.sleep(10 * time.Second)
		if rate := frameCount / 10 / len(c.machines); rate > maxRate {
			c.Errorf("an idle node sends %d messages per second, expected at most %d", rate, maxRate)
		}
		for range 3 {
			c.checkSessions(1)
			c.sleep(7300 * time.Millisecond)
		}
		if !slices.Equal(getTerms(), terms) || c.store.GetCallCounts().Put != putCount {
			c.Error("alternating between idle and active caused an election or a store write")
		}
		paused := c.machines[8]
		paused.process.Pause()
		c.sleep(2500 * time.Millisecond)
		for _, m := range c.machines[:8] {
			for _, group := range m.node.Host().Groups() {
				if leader := group.Leader(); leader == nil || leader.Address == paused.address {
					c.Errorf("group %016x on %s has leader %v after the pause", group.ID(), m.address, leader)
				}
			}
		}
	})
}

func TestRetiredLogIsKeptUntilFormerIdentityAtAnotherAddressIsReplaced(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		m := c.machines[2]
		previousAddress := m.address
		m.kill()
		const retiredLog = "retired-wal-0"
		if err := m.disk.Rename("wal", retiredLog); err != nil {
			c.Fatal(err)
		}
		hasRetiredLog := func() bool {
			names, _ := m.disk.List(".")
			return slices.Contains(names, retiredLog)
		}
		m.address = "moved:1"
		m.start()
		c.waitForStatus("the replacement of the previous node's replicas",
			10*deadNodeTimeout, func(cluster *pb.ClusterStatus) bool {
				hasReplicas := findNode(cluster, previousAddress).GetReplicaCount() > 0
				if hasReplicas && !hasRetiredLog() {
					c.Fatal("the retired log was removed while groups still name its replicas")
				}
				return !hasReplicas
			})
		c.sleep(10 * time.Second)
		if hasRetiredLog() {
			c.Error("the retired log remains after its replicas were replaced")
		}
		c.checkSessions(1)
	})
}

func TestAllNodesMoveToOtherAddresses(t *testing.T) {
	const nodeCount = 5
	runInitializedCluster(t, nodeCount, func(c *testCluster) {
		var seeds []string
		for _, m := range c.machines {
			m.kill()
			m.address = "moved-" + m.address
			seeds = append(seeds, m.address)
		}
		for _, m := range c.machines {
			m.seeds = seeds[:3]
			m.start()
		}
		c.waitForStatus("all nodes at their new addresses", 30*time.Second, func(cluster *pb.ClusterStatus) bool {
			return cluster.IsHealthy && len(cluster.Nodes) == nodeCount &&
				!slices.ContainsFunc(seeds, func(address string) bool { return findNode(cluster, address) == nil })
		})
		c.checkSessions(1)
	})
}
