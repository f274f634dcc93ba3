package node

import "github.com/qcommit/qcommit/internal/controller/ownership"

func (n *Node) openGuard() (_ *ownership.Guard, err error) {
	n.guard, err = ownership.NewGuard(ownership.GuardOptions{
		Runtime: n.config.Runtime, Store: n.config.Store, Log: n.log, Logger: n.config.Logger,
		GetClusterID: func() uint64 { return n.host.ClusterID() }, StopNode: n.fail,
		StoreLocation: n.config.StoreLocation,
	})
	return n.guard, err
}

// startGuard returns nil once the replicas may run. After an error, no task is running.
func (n *Node) startGuard() error {
	n.tasks.Go(func() error {
		n.guard.Run(n.ctx)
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
