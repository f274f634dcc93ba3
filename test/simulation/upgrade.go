package simulation

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/node"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// selectBinary makes the starting process announce the format version of the previous release, unless the machine is
// upgraded.
func (m *machine) selectBinary(config *node.Config) {
	m.hasOldBinary = m.hasOldBinary && !m.sim.random.drawChance(m.sim.settings.upgradeProbability)
	if m.hasOldBinary {
		config.SupportedFormatVersion = clusterformat.Oldest
	}
}

// advanceUpgrade restarts the machines of the previous release with the current one, and finalizes the upgrade.
func (sim *simulatedCluster) advanceUpgrade(target *machine) {
	sim.settings.oldBinaryProbability, sim.settings.upgradeProbability = 0, 1
	for _, m := range sim.getMembers() {
		if m.hasOldBinary {
			m.holdDown(false)()
			sim.sleep(2 * time.Second)
		}
	}
	_ = sim.finalizeUpgrade(target) // Other faults may prevent it.
}

func (sim *simulatedCluster) finalizeUpgrade(target *machine) error {
	response, err := callMachine(sim, target, 5*time.Second,
		func(ctx context.Context) (*pb.FinalizeUpgradeResponse, error) {
			return target.node.Agent().Upgrader().FinalizeUpgrade(ctx, &pb.FinalizeUpgradeRequest{})
		})
	if response.GetFormatVersion() > response.GetPreviousFormatVersion() {
		sim.countEvent("finalized upgrade")
	}
	return err
}
