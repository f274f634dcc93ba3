// Package bootstrap has the operations that give a node or a cluster its membership without a working
// controller: Initializer forms a cluster, Joiner binds a node to one, and Recoverer restores lost quorums
// or ends the cluster for a restore from its bucket.
package bootstrap

import (
	"log/slog"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// LocalNode is the node on which an operation runs.
type LocalNode struct {
	ID       uint64
	Address  string
	Runtime  sched.Runtime
	Logger   *slog.Logger
	Endpoint *channel.Endpoint
	Guard    *ownership.Guard
}
