package node

import (
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/objstore"
)

// openGuard returns the store of the partitions, whose calls all share one rate limit.
func (n *Node) openGuard() (_ *ownership.Guard, err error) {
	store := objstore.NewLimitedStore(n.config.Store, n.config.Runtime)
	n.guard, err = ownership.NewGuard(ownership.GuardOptions{
		Runtime: n.config.Runtime, Store: store, Log: n.log, Logger: n.config.Logger,
		GetClusterID: func() uint64 { return n.host.ClusterID() }, StopNode: n.fail,
		StoreLocation: n.config.StoreLocation,
	})
	return n.guard, err
}

// startGuard returns nil once the replicas may run. After an error, no task is running.
func (n *Node) startGuard() error {
	n.tasks.Go(func() error {
		n.guard.Run(objstore.WithPriority(n.ctx, objstore.FlushPriority)) // Each flush needs its lease.
		return nil
	})
	err := n.guard.WaitUntilStartIsAllowed(n.ctx)
	if err == nil {
		n.agent.WaitForRecoveryDecision(n.ctx)
		err = n.agent.CheckPreviousAddress(n.ctx)
	}
	if err != nil {
		n.cancel()
		_ = n.tasks.Wait() // The guard returns no error.
	}
	return err
}
