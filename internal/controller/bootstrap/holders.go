package bootstrap

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A survivor may have been stopped while other nodes joined or returned and received its replicas, and only a
// controller leader would update its map. The possible holders of a log therefore include the nodes in the bucket.

// recordedNodes is what a recovery knows from the cluster's claim in the bucket.
type recordedNodes struct {
	claim *controllerpb.ClusterRecord
	// unknownNodes are silent, and not in the map. Their IDs are 0 if release 0.5.0 has written the claim.
	unknownNodes []*clustermap.Node
}

// listKnownNodes returns the nodes of clusterMap, and those of claim that it lacks.
func listKnownNodes(clusterMap *clustermap.Map, claim *controllerpb.ClusterRecord) []*clustermap.Node {
	nodes := slices.Clone(clusterMap.Nodes)
	for _, node := range claim.Nodes {
		if clusterMap.GetNode(node.Id) == nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// listUnansweredRecords returns the recorded nodes that the probes of the map's nodes have not accounted for.
func (r *recovery) listUnansweredRecords() []*clustermap.Node {
	if len(r.claim.Nodes) > 0 {
		return listKnownNodes(r.clusterMap, r.claim)[len(r.clusterMap.Nodes):]
	}
	var nodes []*clustermap.Node
	for _, address := range r.claim.Addresses {
		hasAddress := func(node *clustermap.Node) bool { return node.Address == address && !clustermap.HasLeft(node) }
		if !slices.ContainsFunc(r.clusterMap.Nodes, hasAddress) {
			nodes = append(nodes, &clustermap.Node{Address: address})
		}
	}
	return nodes
}

// probeRecordedNodes sets recordedNodes. It asks the recorded addresses at which no known node answers.
func (r *recovery) probeRecordedNodes(ctx context.Context) (err error) {
	if r.claim, err = r.Guard.ReadOwnerClaim(ctx, r.Cluster.GetClusterID()); err != nil {
		return err
	}
	r.unknownNodes = r.listUnansweredRecords()
	if r.hasControllerLeader() && len(r.unknownNodes) == 0 {
		return nil
	}
	answering := r.listAnsweringNodes()
	addresses := slices.DeleteFunc(slices.Clone(r.claim.Addresses), func(address string) bool {
		return slices.ContainsFunc(answering, func(node *clustermap.Node) bool { return node.Address == address })
	})
	for index, response := range r.probeAddresses(ctx, addresses, timeouts.ControllerCall) {
		report := response.GetReport()
		nodeID := report.GetNode().GetId()
		if response.GetClusterId() != 0 && r.Cluster.GetMap().GetNode(nodeID) == nil && len(report.GetGroups()) > 0 {
			return channel.NewRefusal("node %s holds replicas but is not in the cluster map of node %s, and nothing "+
				"was changed; repeat the command with --endpoints %[1]s, or stop that node if it was removed",
				report.Node.Address, r.Address)
		}
		r.unknownNodes = slices.DeleteFunc(r.unknownNodes, func(node *clustermap.Node) bool {
			return response != nil && (node.Id == nodeID || node.Id == 0 && node.Address == addresses[index])
		})
	}
	return ctx.Err()
}

// resolveLostNodes finds the named nodes. An address means every silent node that has had it, so
// an empty node may already run there.
func (r *recovery) resolveLostNodes(context.Context) error {
	for _, name := range r.request.LostNodes {
		isKnown, isResolved := false, false
		for _, node := range slices.Concat(r.clusterMap.Nodes, r.unknownNodes) {
			if node.Address != name && clustermap.FormatID(node.Id) != name || clustermap.HasLeft(node) {
				continue
			}
			isKnown = true
			if r.observed.GetNodeReport(node.Id) != nil {
				continue
			}
			isResolved = true
			if node.Id != 0 && !slices.Contains(r.loss.NodeIds, node.Id) {
				r.loss.NodeIds, r.lostNodes = append(r.loss.NodeIds, node.Id), append(r.lostNodes, node)
				r.response.LostNodeIds = append(r.response.LostNodeIds, clustermap.FormatID(node.Id))
			}
		}
		switch {
		case !isKnown:
			return grpcstatus.Errorf(codes.NotFound,
				"no node of the cluster has the address or ID %q; qcommit status lists the nodes", name)
		case !isResolved:
			return grpcstatus.Errorf(codes.FailedPrecondition,
				"node %s answers, so it is not lost; nothing was changed", name)
		}
	}
	r.unknownNodes = slices.DeleteFunc(r.unknownNodes, func(node *clustermap.Node) bool {
		return slices.Contains(r.loss.NodeIds, node.Id) || slices.Contains(r.request.LostNodes, node.Address)
	})
	for _, node := range r.clusterMap.Nodes {
		r.loss.MapEpoch = max(r.loss.MapEpoch, r.observed.GetNodeReport(node.Id).GetMapEpoch())
	}
	return nil
}

// listSilentHolders returns the nodes that may have a log of group, and are neither lost nor have reported.
func (r *recovery) listSilentHolders(group *survivingGroup) []*clustermap.Node {
	nodeIDs := slices.Clone(group.record.TargetNodeIds)
	for _, member := range group.membership.GetMembers() {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	if !r.hasControllerLeader() {
		// The states in the map can be outdated too, so the group may have moved to any node.
		for _, node := range r.clusterMap.Nodes {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	slices.Sort(nodeIDs)
	nodes := slices.Clone(r.unknownNodes)
	for _, id := range slices.Compact(nodeIDs) {
		if r.isSilent(id) && !slices.ContainsFunc(nodes, func(node *clustermap.Node) bool { return node.Id == id }) {
			nodes = append(nodes, &clustermap.Node{Id: id, Address: r.clusterMap.GetNode(id).GetAddress()})
		}
	}
	return nodes
}

// checkAllLogsAreKnown refuses a choice while a node that may have a newer log has not reported its end.
func (r *recovery) checkAllLogsAreKnown(group *survivingGroup) error {
	var descriptions []string
	for _, node := range r.listSilentHolders(group) {
		if node.Id == 0 {
			descriptions = append(descriptions, fmt.Sprintf("the node at %q", node.Address))
		} else {
			descriptions = append(descriptions, fmt.Sprintf("node %016x at %q", node.Id, node.Address))
		}
	}
	if len(descriptions) == 0 {
		return nil
	}
	return channel.NewRefusal("%s may hold the newest replica of group %s and does not answer; start it, or name it "+
		"as lost", strings.Join(descriptions, " or "), clustermap.FormatGroupID(group.record.FirstHash))
}
