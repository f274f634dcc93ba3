package partition

import (
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/replication"
)

// CheckWritable returns nil if the node could accept commits for the partitions among groups. It runs on
// the event loop. A full buffer counts only if another voter has space, so that a store outage leaves a load balancer
// nodes for reads and deletes.
func (s *Shard) CheckWritable(groups []*replication.Group) error {
	hasQuorumWithSpace := func(group *replication.Group) bool {
		return group.GetQuorumLevel().Fill < buffer.UnreadyFill
	}
	fill := s.node.Budget.GetUsage().Fill
	if fill >= buffer.UnreadyFill && slices.ContainsFunc(groups, hasQuorumWithSpace) {
		return fmt.Errorf("the buffer is %.0f%% full; qcommit status shows the cause", 100*fill)
	}
	if s.host.IsStalled() {
		return fmt.Errorf("a disk sync has been pending for %v", s.node.Log.GetSyncAge())
	}
	for _, p := range s.partitions {
		if !p.IsReady() && slices.Contains(groups, p.state.Group) {
			return fmt.Errorf("partition %016x cannot serve yet; qcommit status shows the cause", p.state.Group.ID())
		}
	}
	return nil
}
