package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/backend/backendtest"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/network/transport"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestPartitionOfSilentLeaderIsAvailableAndIsRepaired(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		members := c.getStatus().Controller
		isOutsideController := func(m *machine) bool { return !slices.Contains(members.Addresses, m.address) }
		silent := c.machines[1+slices.IndexFunc(c.machines[1:], isOutsideController)].address
		c.getDelay = func(_ transport.Channel, from, to string) time.Duration {
			if from == silent && to == members.LeaderAddress || from == members.LeaderAddress && to == silent {
				return -1
			}
			return time.Millisecond
		}
		c.waitForStatus("the repair of "+silent, time.Minute, func(status *pb.ClusterStatus) bool {
			if slices.Contains(getProblemCodes(status), "partition_unavailable") {
				c.sleep(time.Second) // A leadership transfer ends.
				if status = c.getStatus(); slices.Contains(getProblemCodes(status), "partition_unavailable") {
					c.Fatalf("got the problems %v, although every partition has a leader", status.Problems)
				}
			}
			return !slices.ContainsFunc(status.Partitions, func(partition *pb.PartitionStatus) bool {
				// A leader does not leave its group while another voter is silent to it.
				return slices.Contains(partition.Addresses, silent) &&
					!slices.Contains(partition.Addresses, members.LeaderAddress)
			})
		})
		// The routes may name no leader for the partitions that the silent node leads.
		for index := range sessionCount {
			c.checkSessionOnAnyReplica(fmt.Sprint("session-", index), 1)
		}
		c.getDelay = func(transport.Channel, string, string) time.Duration { return time.Millisecond }
		c.checkSessions(1)
	})
}

// checkSessionOnAnyReplica expects that an address in the route of sessionID serves it with messageCount messages.
func (c *testCluster) checkSessionOnAnyReplica(sessionID string, messageCount uint64) {
	c.Helper()
	for deadline := c.main.Elapsed() + 20*time.Second; c.main.Elapsed() <= deadline; c.sleep(100 * time.Millisecond) {
		for _, address := range c.getAgent().FindRoute(uint64(keyspace.HashSessionID(sessionID))).GetAddresses() {
			response, err := c.findMachine(address).node.Backend().Read(c.ctx, &pb.ReadRequest{SessionId: sessionID})
			if err != nil {
				continue
			}
			if response.NextIndex != messageCount {
				c.Fatalf("%s has %d messages, expected %d", sessionID, response.NextIndex, messageCount)
			}
			return
		}
	}
	c.Fatalf("no address in the route of %s serves it", sessionID)
}

// deleteAnySession deletes the first session whose partition has a quorum.
func (c *testCluster) deleteAnySession() {
	for index := range sessionCount {
		for _, m := range c.machines {
			if m.node == nil {
				continue
			}
			write, _ := backend.PrepareDelete(&pb.DeleteRequest{SessionId: fmt.Sprint("session-", index)})
			result := backendtest.SubmitWrite(c.main, m.node.Backend(), write)
			if response, err := result.Wait(c.ctx, time.Second); err == nil && response.GetError() == nil {
				return
			}
		}
	}
	c.Fatal("no partition accepted a delete")
}

func TestDeleteDuringControllerOutageIsRecordedForStoppedNode(t *testing.T) {
	runInitializedCluster(t, 5, func(c *testCluster) {
		values := clustersettings.GetDefaults()
		values.EraseDeadline = 10 * time.Second
		request := &pb.ChangeSettingsRequest{Settings: values.ToProto(2)}
		if _, err := c.getAgent().ChangeSettings(c.ctx, request); err != nil {
			c.Fatal(err)
		}
		c.sleep(2 * time.Second)
		addresses := c.getStatus().Controller.Addresses
		holder, other := c.findMachine(addresses[0]), c.findMachine(addresses[1])
		holder.kill()
		other.kill()
		c.sleep(3 * time.Second)
		c.deleteAnySession()
		isOverdue := func(status *pb.ClusterStatus) bool {
			return slices.ContainsFunc(status.Nodes, func(node *pb.NodeStatus) bool {
				return node.Address == holder.address && slices.Contains(node.ProblemCodes, "disk_erasure_overdue")
			}) && status.Total.OldestPendingErasureAgeMs > 0
		}
		c.sleep(2 * values.EraseDeadline)
		c.waitForStatus("an overdue erasure during the outage", time.Second, isOverdue)
		other.start()
		c.sleep(2 * values.EraseDeadline)
		c.waitForStatus("an overdue erasure after the outage", time.Second, isOverdue)
		holder.start()
		c.waitForStatus("no pending erasure", time.Minute, func(status *pb.ClusterStatus) bool {
			return status.Total.OldestPendingErasureAgeMs == 0
		})
	})
}

func TestSupersededSettingsChangeIsNotReportedAsIneffective(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.changeRetention(2, time.Hour)
		c.changeRetention(3, time.Hour)
		_, err := c.getAgent().ChangeSettings(c.ctx, newRetentionChange(2, time.Hour))
		c.expectError(err, "may have been applied")
	})
}
