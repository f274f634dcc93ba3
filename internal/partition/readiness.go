package partition

import (
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/replication"
)

// unreadyBufferFill is reached only if the buffer does not drain. An overload with a working store is
// limited to a lower fill.
const unreadyBufferFill = 0.95

// CheckWritable returns nil if the node could accept commits for the partitions among groups. It runs on
// the event loop. A full buffer counts only if another voter has space, so that a store outage leaves a load balancer
// nodes for reads and deletes.
func (m *Manager) CheckWritable(groups []*replication.Group) error {
	hasQuorumWithSpace := func(group *replication.Group) bool { return group.GetQuorumFill() < unreadyBufferFill }
	if m.bufferFill >= unreadyBufferFill && slices.ContainsFunc(groups, hasQuorumWithSpace) {
		return fmt.Errorf("the buffer is %.0f%% full; qcommit status shows the cause", 100*m.bufferFill)
	}
	if m.host.IsStalled() {
		return fmt.Errorf("a disk sync has been pending for %v", m.options.Log.GetSyncAge())
	}
	for _, p := range m.partitions {
		if !p.IsReady() && slices.Contains(groups, p.group) {
			return fmt.Errorf("partition %016x cannot serve yet; qcommit status shows the cause", p.group.ID())
		}
	}
	return nil
}
