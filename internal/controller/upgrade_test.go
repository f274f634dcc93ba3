package controller_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (c *testCluster) findControllerFollower() *machine {
	address := c.waitUntilSettled(len(c.machines)).Controller.LeaderAddress
	return c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address != address })]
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

// runPreviousRelease initializes a cluster whose nodes support only clusterformat.Oldest.
func runPreviousRelease(t *testing.T, test func(c *testCluster)) {
	runCluster(t, 3, func(c *testCluster) {
		for _, m := range c.machines {
			m.restartWithVersion(clusterformat.Oldest)
		}
		if _, err := c.initialize(false); err != nil {
			c.Fatal(err)
		}
		c.waitUntilSettled(3)
		test(c)
	})
}

func (m *machine) restartWithVersion(version clusterformat.Version) {
	if m.node != nil {
		m.kill()
	}
	m.supportedVersion = version
	m.start()
}

func (c *testCluster) restartInTurn(version clusterformat.Version, machines ...*machine) {
	for _, m := range machines {
		m.restartWithVersion(version)
		c.sleep(5 * time.Second)
		c.waitUntilSettled(len(c.machines))
	}
}

func (c *testCluster) finalizeUpgrade(isDryRun bool) error {
	_, err := c.getAgent().Upgrader().FinalizeUpgrade(c.ctx, &pb.FinalizeUpgradeRequest{DryRun: isDryRun})
	return err
}

func (c *testCluster) expectFormatVersion(expected clusterformat.Version) {
	c.Helper()
	c.sleep(10 * time.Second)
	if actual := c.getStatus().FormatVersion; actual != uint32(expected) {
		c.Fatalf("the format version is %d, expected %d", actual, expected)
	}
}

func (c *testCluster) expectOutdatedNode(m *machine) {
	c.waitForStatus("node_outdated", time.Minute, func(status *pb.ClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem *pb.Problem) bool {
			return problem.Code == "node_outdated" && strings.Contains(problem.Message, m.address)
		})
	})
}

func TestUpgradeCanBeRolledBackUntilItIsFinalized(t *testing.T) {
	runPreviousRelease(t, func(c *testCluster) {
		c.restartInTurn(clusterformat.Newest, c.machines...)
		if err := c.finalizeUpgrade(true); err != nil {
			c.Fatal(err)
		}
		c.expectFormatVersion(clusterformat.Oldest)
		c.restartInTurn(clusterformat.Oldest, c.machines...)
		c.restartInTurn(clusterformat.Newest, c.machines...)
		if err := cmp.Or(c.finalizeUpgrade(false), c.finalizeUpgrade(false)); err != nil {
			c.Fatal(err)
		}
		for _, m := range c.machines {
			m.kill()
		}
		for _, m := range c.machines {
			m.expectedRefusal = clusterformat.ErrFinalizedDisk
			m.restartWithVersion(clusterformat.Oldest)
			c.expectError(m.exitError, "an upgrade was finalized")
			m.restartWithVersion(clusterformat.Newest)
		}
		c.expectFormatVersion(clusterformat.Newest)
	})
}

func TestFinalizationRefusesOldAndSilentNodes(t *testing.T) {
	runPreviousRelease(t, func(c *testCluster) {
		c.restartInTurn(clusterformat.Newest, c.machines...)
		follower := c.findControllerFollower()
		c.restartInTurn(clusterformat.Oldest, follower)
		for _, isDryRun := range []bool{true, false} {
			c.expectError(c.finalizeUpgrade(isDryRun), follower.address+" supports format version 4, expected 5")
		}
		c.restartInTurn(clusterformat.Newest, follower)
		follower.kill()
		c.sleep(5 * time.Second)
		c.expectError(c.finalizeUpgrade(false),
			"nothing was changed, because node "+follower.address+" does not report")
		c.restartInTurn(clusterformat.Oldest, follower)
		c.restartInTurn(clusterformat.Oldest, c.machines...)
		c.expectFormatVersion(clusterformat.Oldest)
	})
}

// The follower's last report before its rollback has started the finalization.
func TestFormatVersionIsActiveOnlyOnceEveryDiskIsPrepared(t *testing.T) {
	runPreviousRelease(t, func(c *testCluster) {
		c.restartInTurn(clusterformat.Newest, c.machines...)
		follower := c.findControllerFollower()
		follower.editMessage = func(message *controllerpb.ControlMessage) {
			if report := message.GetReport(); report != nil {
				report.SupportedFormatVersion = uint32(clusterformat.Newest)
			}
		}
		c.restartInTurn(clusterformat.Oldest, follower)
		c.expectError(c.finalizeUpgrade(false), "did not complete the request")
		follower.editMessage = nil
		c.expectFormatVersion(clusterformat.Oldest)
		c.expectOutdatedNode(follower)
		if !c.getStatus().IsFinalizing {
			c.Error("is_finalizing is false during the finalization")
		}
		c.expectError(c.finalizeUpgrade(false), "has started and cannot be undone")
		c.restartInTurn(clusterformat.Newest, follower)
		c.expectFormatVersion(clusterformat.Newest)
	})
}

func TestNewClusterIsFinalizedAndRefusesPreviousRelease(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.expectFormatVersion(clusterformat.Newest)
		c.addMachines(2)
		c.machines[4].restartWithVersion(clusterformat.Oldest)
		// Release 0.4.0 does not check the cluster's version before it joins.
		c.machines[3].editMessage = func(message *controllerpb.ControlMessage) {
			message.SupportedFormatVersion = 0
			if report := message.GetReport(); report != nil {
				report.SupportedFormatVersion = uint32(clusterformat.Oldest)
			}
		}
		c.expectOutdatedNode(c.machines[3])
		c.sleep(time.Minute)
		if nodeCount := len(c.getStatus().Nodes); nodeCount != 3 {
			c.Errorf("the cluster has %d nodes, expected 3", nodeCount)
		}
	})
}

const upgradePath = "upgrade every node to 0.4.0 first"

func TestReleaseBeforeTheOldestIsRefused(t *testing.T) {
	runPreviousRelease(t, func(c *testCluster) {
		old := c.machines[2]
		old.restartWithVersion(clusterformat.Oldest - 1)
		c.expectOutdatedNode(old)
		upgrader := c.machines[0].node.Agent().Upgrader()
		c.expectError(upgrader.CheckPeer(c.ctx, old.address), upgradePath)
		if err := upgrader.CheckPeer(c.ctx, c.machines[1].address); err != nil {
			c.Error(err)
		}
		c.machines[1].kill()
		c.sleep(20 * time.Second)
		c.expectError(c.machines[0].node.GetReadiness(), upgradePath)
	})
}

func TestInitRefusesReleaseBeforeTheOldest(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.machines[2].restartWithVersion(clusterformat.Oldest - 1)
		_, err := c.initialize(false)
		c.expectError(err, upgradePath)
	})
}

func TestRestoreOfExtensionsNeedsUpgradedNodesAndIsFinalized(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		c.acquiresWriters = true
		c.commitToSessions()
		c.sleep(30 * time.Second)
		for _, m := range c.machines {
			m.kill()
		}
		for _, m := range c.machines {
			m.removeData()
			m.start()
		}
		c.machines[2].restartWithVersion(clusterformat.Oldest)
		_, err := c.initialize(true)
		c.expectError(err, "supports format version 4, but the bucket's data needs 5")
		c.machines[2].restartWithVersion(clusterformat.Newest)
		if _, err := c.initialize(true); err != nil {
			c.Fatal(err)
		}
		c.expectFormatVersion(clusterformat.Newest)
		c.checkSessions(2)
	})
}
