package controller

import (
	"errors"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// ErrDecommissioned ends the identity of a node that has started on the directory of a decommissioned one.
var ErrDecommissioned = errors.New("the data directory belongs to a decommissioned node")

// retireDecommissionedIdentity lets a process stay idle whose node was decommissioned while it ran, because
// the operator is about to stop it. Any later start asks for a new node, as when a StatefulSet grows again.
//
// The identity ends only once the controller knows that the disk is erased, since the new node may never join.
func (a *Agent) retireDecommissionedIdentity(clusterMap *clustermap.Map) {
	switch record := clusterMap.GetNode(a.nodeID); {
	case record.GetState() != controllerpb.NodeState_DECOMMISSIONED:
		// The map on the disk can be outdated, so only a reply of the controller leader counts.
		a.hasRunAsMember.Store(a.reporter.lastReply != 0)
	case !a.hasRunAsMember.Load() && !record.HasUnerasedDisk && a.erasure.isDiskErased.Load():
		a.options.Host.Post(func() { a.options.Host.Fail(ErrDecommissioned) })
	}
}
