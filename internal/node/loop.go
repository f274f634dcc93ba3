package node

import (
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/node/rollback"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/shard"
)

// openLoop loads the node-wide state of replication, and creates the node's only shard.
func (n *Node) openLoop(store objstore.Store, signal sched.Signal) error {
	c := n.config
	nodeIdentity, err := identity.Load(identity.Options{
		Runtime: c.Runtime, Log: n.log, Formats: n.formats, Address: c.Address,
		OnClusterChange: n.verifier.RequestWrite,
	})
	if err != nil {
		return err
	}
	retiredNodeIDs, err := n.listRetiredNodeIDs()
	if err != nil {
		return err
	}
	n.host = shard.NewLoop(shard.Options{
		Runtime: c.Runtime, Log: n.log, Identity: nodeIdentity, NodeState: &peers.NodeState{}, Scheduler: n.scheduler,
		Formats: n.formats, Verifier: n.verifier, Tombstones: rollback.NewTombstones(n.ctx, c.Runtime, n.tasks, store),
		Logger: c.Logger, Network: c.Network, Registerer: c.Registerer, Signal: signal, RetiredNodeIDs: retiredNodeIDs,
	})
	return nil
}
