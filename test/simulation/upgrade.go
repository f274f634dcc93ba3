package simulation

import (
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/node"
)

// drawOldBinary applies only to the initial machines. The cluster may be finalized, and would refuse a later one.
func (sim *simulatedCluster) drawOldBinary() bool {
	return sim.random.drawChance(sim.settings.oldBinaryProbability) && len(sim.machines) < sim.settings.nodeCount
}

// selectBinary makes the starting process announce the format version of the previous release, unless the machine is
// upgraded.
func (m *machine) selectBinary(config *node.Config) {
	m.hasOldBinary = m.hasOldBinary && !m.sim.random.drawChance(m.sim.settings.upgradeProbability)
	if m.hasOldBinary {
		config.SupportedFormatVersion = clusterformat.Oldest
	}
}
