package simulation

import (
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/node"
)

// selectBinary makes the starting process announce the format version of the previous release, unless the machine is
// upgraded.
func (m *machine) selectBinary(config *node.Config) {
	m.hasOldBinary = m.hasOldBinary && !m.sim.random.drawChance(m.sim.settings.upgradeProbability)
	if m.hasOldBinary {
		config.SupportedFormatVersion = clusterformat.Oldest
	}
}
