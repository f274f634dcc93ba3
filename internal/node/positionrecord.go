package node

import (
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
)

var errNoServingReplica = errors.New("no replica may serve")

// startPositionRecords waits while the disk may be a snapshot that was started by mistake: one whose partitions all
// are in their rejoin check or behind the bucket. Until then the node can return to its current disk.
func (n *Node) startPositionRecords() error {
	for n.queryLoop(n.checkServingReplica) != nil {
		if err := sched.Sleep(n.ctx, n.config.Runtime, unreadyCheckInterval); err != nil {
			return err
		}
	}
	n.verifier.StartRecording()
	return nil
}

// checkServingReplica ignores the controller's replica beside those of partitions, because no object reveals its age.
func (n *Node) checkServingReplica() error {
	groups := n.host.Groups()
	if len(groups) > 1 {
		isController := func(group *replication.Group) bool { return group.ID() == controller.GroupID }
		groups = slices.DeleteFunc(groups, isController)
	}
	if len(groups) > 0 && !slices.ContainsFunc(groups, (*replication.Group).MayServe) {
		return errNoServingReplica
	}
	return nil
}
