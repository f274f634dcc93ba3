package node

import (
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/frontend"
)

// CompletePipelineOptions returns options with the fields that connect a request pipeline to the node. The caller
// supplies at least Transport.
func (n *Node) CompletePipelineOptions(options frontend.Options) frontend.Options {
	options.Runtime, options.Logger, options.Registerer = n.config.Runtime, n.config.Logger, n.config.Registerer
	options.Address, options.GetReadiness = n.config.Address, n.GetReadiness
	options.Backend, options.Leaderships = n.Backend(), n.Leaderships()
	options.GetRoutes, options.CheckPeer = n.Agent().GetRoutes, n.Agent().Upgrader().CheckPeer
	options.IsFinalized = func() bool { return n.formats.IsActive(clusterformat.SessionExtensions) }
	options.SlowRequestThreshold = n.config.SlowRequestThreshold
	return options
}
