package node

import (
	"cmp"

	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/node/rollback"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
)

// openShards loads the node-wide state of replication, and creates the event loops.
func (n *Node) openShards(store objstore.Store) error {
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
	signals := []sched.Signal{cmp.Or(c.LoopSignal, c.Runtime.NewSignal())}
	for len(signals) < c.ShardCount {
		signals = append(signals, c.Runtime.NewSignal())
	}
	n.host = shard.NewSet(shard.Options{
		Runtime: c.Runtime, Log: n.log, Identity: nodeIdentity, NodeState: &peers.NodeState{}, Scheduler: n.scheduler,
		Formats: n.formats, Verifier: n.verifier, Tombstones: rollback.NewTombstones(n.ctx, c.Runtime, n.tasks, store),
		Logger: c.Logger, Network: c.Network, Registerer: c.Registerer, Signals: signals,
		RetiredNodeIDs: retiredNodeIDs,
	})
	n.syncListener.Store(n.host)
	return nil
}

func (n *Node) notifySynced() {
	if host := n.syncListener.Load(); host != nil {
		host.NotifySynced()
	}
}

// application gives the controller's group to the agent, and everything else to the partitions of one shard.
type application struct {
	*partition.Shard
	agent *controller.Agent
}

func (a application) NewStateMachine(group *replication.Group) replication.StateMachine {
	if group.ID() == controller.GroupID {
		return a.agent.NewStateMachine(group)
	}
	return a.Shard.NewStateMachine(group)
}

func (n *Node) listApplications() (applications []shard.Application) {
	for index := range n.host.Loops() {
		applications = append(applications, application{n.partitionShards.GetShard(index), n.agent})
	}
	return applications
}
