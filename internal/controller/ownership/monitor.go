// Package ownership ensures that at most one cluster acknowledges commits for a store, and that one
// process has each node's identity.
//
//   - Guard is the store of a node. It refuses calls to a store of another cluster, and fences the node.
//   - Monitor has the checks that involve other nodes. In the order of a node's start, they are
//     CheckPreviousAddress, and then concurrently VerifySharedStore, RunStorePoller and NotifyReplacedClusters.
//   - Monitor.TakeOverStore gives the store to a new cluster, and writes the Plan from which its nodes start.
package ownership

import (
	"context"
	"log/slog"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// MonitorOptions configure a Monitor. Any task may call the functions.
type MonitorOptions struct {
	NodeID  uint64
	Address string
	// Seeds are addresses at which a node that has moved looks for its cluster.
	Seeds []string
	// RefusesConnection reports whether the host of address is up and has no listener on its port.
	RefusesConnection func(ctx context.Context, address string) bool

	GetClusterID         func() uint64
	GetMap               func() *clustermap.Map
	IsControllerLeader   func() bool
	HasControllerContact func() bool
}

// Monitor checks the ownership of the store and of the node's identity against other nodes. Its methods
// are safe for concurrent use.
type Monitor struct {
	options  MonitorOptions
	guard    *Guard
	endpoint *channel.Endpoint
	runtime  sched.Runtime
	logger   *slog.Logger
	// store bypasses the guard.
	store objstore.Store
}

// NewMonitor also makes guard notify the other nodes when it fences this one.
func NewMonitor(guard *Guard, endpoint *channel.Endpoint, options MonitorOptions) *Monitor {
	m := &Monitor{
		options: options, guard: guard, endpoint: endpoint,
		runtime: guard.options.Runtime, logger: guard.options.Logger, store: guard.options.Store,
	}
	guard.notifyPeers = m.notifyPeers
	return m
}
