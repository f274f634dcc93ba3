package controller

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// view is an immutable snapshot of what the node knows. Only the agent's task replaces it.
type view struct {
	clusterMap *clustermap.Map
	// hints holds the leader's node ID by group ID.
	hints map[uint64]uint64
	// localGroups has the ranges, memberships and leaders of the local replicas.
	localGroups []*controllerpb.GroupReport
	// controllerAddress is the address of the controller leader, or empty if that is unknown.
	controllerAddress string

	// routes is computed on first use, because most nodes of a large cluster are rarely asked.
	routes atomic.Pointer[pb.Routes]
}

// GetRoutes returns the partition map with what the local replicas know more recently. The caller
// must not modify it. It is empty before the node has joined.
func (a *Agent) GetRoutes() *pb.Routes {
	current := a.view.Load()
	routes := current.routes.Load()
	if clusterID := a.clusterID.Load(); routes == nil || routes.ClusterId != clusterID {
		routes = current.buildRoutes()
		routes.ClusterId, routes.OriginId = clusterID, a.GetOriginID()
		current.routes.Store(routes)
	}
	return routes
}

// FindRoute returns the route for a session hash, or nil.
func (a *Agent) FindRoute(hash uint64) *pb.Route {
	return a.GetRoutes().FindRoute(hash)
}

// HasFormerIdentity returns false once the cluster has accepted this node, and no group has a replica
// of an earlier node at its address.
func (a *Agent) HasFormerIdentity() bool {
	clusterMap := a.getMap()
	return clusterMap.GetNode(a.nodeID) == nil ||
		slices.ContainsFunc(clusterMap.Nodes, func(node *clustermap.Node) bool {
			return node.Id != a.nodeID && node.Address == a.options.Address && !clustermap.HasLeft(node) &&
				(!clustermap.OccupiesAddress(node) || clusterMap.CountReplicas()[node.Id] > 0)
		})
}

// HasMap reports whether the node can route requests for every session.
func (a *Agent) HasMap() bool { return a.getMap().Version != 0 }

func (v *view) buildRoutes() *pb.Routes {
	routes := &pb.Routes{}
	draft := v.clusterMap.NewDraft()
	localLeaders := map[uint64]uint64{}
	for _, report := range v.localGroups {
		if report.FirstHash == GroupID {
			continue
		}
		if v.clusterMap.Version == 0 {
			group := &clustermap.Group{
				FirstHash: report.FirstHash, LastHash: report.LastHash, Membership: report.Membership,
			}
			routes.Routes = append(routes.Routes, draft.GetRoute(group, report.LeaderNodeId))
		} else if draft.ObserveGroup(report) != nil {
			localLeaders[report.FirstHash] = report.LeaderNodeId
		}
	}
	routes.Routes = slices.Grow(routes.Routes, len(draft.Groups))
	successions := draft.GetSuccessions()
	for _, group := range draft.GetPartitions() {
		route := draft.GetRoute(group, cmp.Or(localLeaders[group.FirstHash], v.hints[group.FirstHash]))
		// A client that has lost the leader tries the addresses in order, so they follow the planned succession.
		getRank := func(address string) uint {
			hasAddress := func(nodeID uint64) bool { return draft.GetNode(nodeID).GetAddress() == address }
			return uint(slices.IndexFunc(successions[group.FirstHash], hasAddress))
		}
		slices.SortStableFunc(route.Addresses, func(a, b string) int { return cmp.Compare(getRank(a), getRank(b)) })
		routes.Routes = append(routes.Routes, route)
	}
	return routes
}

func (a *Agent) isControllerLeader() bool {
	state := a.machineState.Load()
	return state != nil && state.leaderTerm != 0
}

// GetOriginID returns the ID of the cluster that created the data, which every restore keeps. It is 0 before
// the node has joined. Any task may call it.
func (a *Agent) GetOriginID() uint64 {
	clusterID := a.clusterID.Load()
	return cmp.Or(a.options.Guard.GetOriginID(), clusterID)
}
