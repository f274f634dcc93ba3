package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// reportFormatVersion makes the other nodes take m for an older release.
func (m *machine) reportFormatVersion(version uint32) {
	m.editMessage = func(message *controllerpb.ControlMessage) {
		if report := message.GetReport(); report != nil {
			report.MaxBucketFormatVersion = version
		}
	}
}

// runMixedCluster initializes a cluster with one node that reports version, and that does not lead the controller.
func runMixedCluster(t *testing.T, version uint32, test func(c *testCluster, old *machine)) {
	runCluster(t, 3, func(c *testCluster) {
		for _, m := range c.machines {
			m.reportFormatVersion(version)
		}
		if _, err := c.initialize(false); err != nil {
			c.Fatal(err)
		}
		old := c.findControllerFollower()
		for _, m := range c.machines {
			if m != old {
				m.editMessage = nil
			}
		}
		c.sleep(3 * time.Second)
		test(c, old)
	})
}

func (c *testCluster) findControllerFollower() *machine {
	address := c.waitUntilSettled(len(c.machines)).Controller.LeaderAddress
	return c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address != address })]
}

func TestSettingsChangeWaitsForTheUpgradeOfEveryNode(t *testing.T) {
	runMixedCluster(t, 0, func(c *testCluster, old *machine) {
		_, err := c.getAgent().ChangeSettings(c.ctx, newRetentionChange(2, time.Hour))
		c.expectError(err, "until every node has version 0.2")
		old.editMessage = nil
		c.sleep(5 * time.Second)
		c.changeRetention(2, time.Hour)

		old.reportFormatVersion(0)
		c.waitForStatus("node_outdated", time.Minute, func(status *pb.ClusterStatus) bool {
			return slices.Equal(getProblemCodes(status), []string{"node_outdated"})
		})
		_, err = c.getAgent().ChangeSettings(c.ctx, newRetentionChange(3, 0))
		c.expectError(err, "upgrade or decommission "+old.address)
	})
}

func TestOnlyLimitsAreRefusedBesideRelease02(t *testing.T) {
	runMixedCluster(t, 2, func(c *testCluster, _ *machine) {
		request := newRetentionChange(2, time.Hour)
		request.Settings.IndexLimitBytes = 1 << 30
		_, err := c.getAgent().ChangeSettings(c.ctx, request)
		c.expectError(err, "until every node has version 0.3.0")
		c.changeRetention(2, time.Hour)
	})
}

func TestChangeOfADurationRemovesLimitsOnlyWithConfirmation(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		revision := uint64(2)
		for _, step := range []struct {
			indexLimit             int64
			dedupWindow            time.Duration
			isConfirmed, isRefused bool
		}{
			{indexLimit: 1 << 30, dedupWindow: time.Minute},
			{dedupWindow: time.Hour, isRefused: true},
			{dedupWindow: time.Minute},
			{indexLimit: 1 << 30, dedupWindow: time.Minute},
			{dedupWindow: time.Hour, isConfirmed: true},
		} {
			values := clustersettings.GetDefaults()
			values.IndexLimit, values.DedupWindow = step.indexLimit, step.dedupWindow
			_, err := c.getAgent().ChangeSettings(c.ctx, &pb.ChangeSettingsRequest{
				Settings: values.ToProto(revision), IsLimitRemovalConfirmed: step.isConfirmed,
			})
			switch {
			case step.isRefused:
				c.expectError(err, "is_limit_removal_confirmed")
			case err != nil:
				c.Fatalf("step %+v: %v", step, err)
			default:
				revision++
			}
		}
	})
}

func TestLegacyJoinWaitsUntilEveryVoterAnswers(t *testing.T) {
	runMixedCluster(t, 0, func(c *testCluster, old *machine) {
		old.kill()
		if err := new(controller.LegacyJoin).CheckProgress(c.ctx, c.getAgent()); err != nil {
			c.Fatalf("the check of a voter failed: %v", err)
		}
		c.addMachines(1)
		agent, join := c.machines[3].node.Agent(), new(controller.LegacyJoin)
		for !agent.MayHaveFirstReleaseNode() {
			c.sleep(100 * time.Millisecond)
		}
		c.expectError(join.CheckProgress(c.ctx, agent), "three live replicas")
		c.waitForStatus("the end of the join", 3*time.Minute, func(*pb.ClusterStatus) bool {
			return join.CheckProgress(c.ctx, agent) == nil
		})
		for _, partition := range c.getStatus().Partitions {
			if slices.Contains(partition.Addresses, old.address) {
				c.Errorf("partition %v still has the stopped node %s", partition, old.address)
			}
		}
	})
}

func TestNewNodeIsNotReadyUnderAControllerThatSetsNoJoiningState(t *testing.T) {
	runMixedCluster(t, 0, func(c *testCluster, old *machine) {
		old.kill()
		for _, m := range c.machines {
			m.editMessage = func(message *controllerpb.ControlMessage) {
				for _, record := range message.GetReportReply().GetUpdate().GetNodes() {
					record.IsJoining = false
				}
			}
		}
		c.addMachines(1)
		added := c.machines[3].node
		c.sleep(10 * time.Second)
		c.expectError(added.GetReadiness(), "three live replicas")
		c.waitForStatus("readiness", 3*time.Minute, func(*pb.ClusterStatus) bool { return added.GetReadiness() == nil })
	})
}
