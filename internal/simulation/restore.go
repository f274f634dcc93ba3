package simulation

import (
	"context"
)

// isConnectionRefused reports whether m would receive a TCP reset from address.
func (m *machine) isConnectionRefused(_ context.Context, address string) bool {
	n := m.world.network
	isBlocked := n.blockCounts[link{m.address, address}]+n.blockCounts[link{address, m.address}] > 0
	return !isBlocked && n.endpoints[address].isClosed && !n.endpoints[address].isSilent
}
