package clustermap

import (
	"slices"

	"github.com/qcommit/qcommit/internal/controller/balancer"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Observations is the soft state that the map omits because it changes all the time.
type Observations interface {
	// GetNodeReport returns the last report of a node, or nil if the node is unreachable.
	GetNodeReport(nodeID uint64) *controllerpb.NodeReport
	// GetLeaderReport returns the last report of a group's leader, or nil if it has none.
	GetLeaderReport(group *Group) *controllerpb.GroupReport
	// GetSmoothedRates returns the recent average rates of a partition.
	GetSmoothedRates(group *Group) (requestsPerSecond, bytesPerSecond float64)
}

// CountLiveNodes returns the number of nodes that can receive replicas.
func (m *Map) CountLiveNodes(observations Observations) (count int) {
	for _, node := range m.Nodes {
		if getPlacementState(node, observations) == placement.Live {
			count++
		}
	}
	return count
}

func getPlacementState(node *Node, observations Observations) placement.NodeState {
	switch {
	case node.State != controllerpb.NodeState_ACTIVE:
		return placement.Leaving
	case observations.GetNodeReport(node.Id) == nil:
		return placement.Unreachable
	}
	return placement.Live
}

// GetRanges describes the partitions for package placement.
func (m *Map) GetRanges(observations Observations) []placement.Range {
	ranges := make([]placement.Range, 0, len(m.Groups))
	for _, group := range m.GetPartitions() {
		report := observations.GetLeaderReport(group)
		requestRate, byteRate := observations.GetSmoothedRates(group)
		ranges = append(ranges, placement.Range{
			Width: GetWidth(group), RequestsPerSecond: requestRate, BytesPerSecond: byteRate,
			IsLoadIndivisible: report.GetIsLoadIndivisible(),
			IsSplitting:       group.IsSplitRequested, CanSplit: report != nil && !IsMoving(group) &&
				IsSplittable(group),
		})
	}
	return ranges
}

// IsSplittable reports whether a partition is wide enough to split.
func IsSplittable(group *Group) bool { return group.LastHash-group.FirstHash >= 1<<32 }

// HasImpairedDisk reports whether the sender of report has a failing disk or a full buffer.
func HasImpairedDisk(report *controllerpb.NodeReport) bool {
	return report.GetProcess().GetDiskError() != "" || report.GetBufferFill() >= buffer.FullFill
}

// GetLayout returns the layout of the targets. Its node and partition indexes are those of Nodes
// and Groups, and the controller has weight 0.
func (m *Map) GetLayout(observations Observations) *placement.Layout {
	nodes := make([]placement.Node, len(m.Nodes))
	for index, node := range m.Nodes {
		isBusy := observations.GetNodeReport(node.Id).GetUtilization() > balancer.BusyUtilization
		nodes[index] = placement.Node{
			Zone: node.Zone, State: getPlacementState(node, observations), IsFull: isBusy || node.SlowReason != "",
			IsImpaired: HasImpairedDisk(observations.GetNodeReport(node.Id)),
		}
	}
	weights := append(placement.ComputeWeights(m.GetRanges(observations), m.CountLiveNodes(observations)), 0)
	partitions := make([]placement.Partition, len(m.Groups))
	for index, group := range m.Groups {
		partition := &partitions[index]
		partition.Weight = weights[index]
		partition.IsBusy = group.IsSplitRequested || IsMoving(group)
		partition.IsLeaderless = !HasLeader(group, observations)
		partition.Leader, _ = m.searchNode(GetHomeNodeID(group))
		for position, id := range group.TargetNodeIds {
			partition.Replicas[position], _ = m.searchNode(id)
			if !slices.Contains(GetVoterNodeIDs(group.Membership), id) {
				partition.Incoming = append(partition.Incoming, partition.Replicas[position])
			}
		}
	}
	return placement.NewLayout(nodes, partitions)
}

// GetBalancerInput describes the nodes, except for their costs, and the partitions with their target leaders.
// Its indexes are those of Nodes and Groups.
func (m *Map) GetBalancerInput(observations Observations) ([]balancer.Node, []balancer.Partition) {
	nodes := make([]balancer.Node, len(m.Nodes))
	for index, node := range m.Nodes {
		nodes[index].IsLive = getPlacementState(node, observations) == placement.Live
		nodes[index].IsSlow = node.SlowReason != ""
	}
	weights := placement.ComputeWeights(m.GetRanges(observations), m.CountLiveNodes(observations))
	partitions := make([]balancer.Partition, len(weights))
	for index, group := range m.GetPartitions() {
		partition, report := &partitions[index], observations.GetLeaderReport(group)
		partition.Weight = weights[index]
		partition.Leader, _ = m.searchNode(group.TargetLeaderId)
		partition.Home, _ = m.searchNode(GetHomeNodeID(group))
		failedLinkCount := CountFailedLinks(group, group.TargetLeaderId, observations)
		isSettled := report.GetLeaderNodeId() == group.TargetLeaderId
		for _, id := range group.TargetNodeIds {
			replica, _ := m.searchNode(id)
			partition.Replicas = append(partition.Replicas, replica)
			switch {
			case id == group.TargetLeaderId:
			case id == report.GetLeaderNodeId():
				nodes[replica].IsTransferring, nodes[partition.Leader].IsTransferring = true, true
			case isSettled && !slices.Contains(report.UnreadyNodeIds, id) && isVoter(group, id) &&
				CountFailedLinks(group, id, observations) <= failedLinkCount:
				partition.Receivers = append(partition.Receivers, replica)
			}
		}
	}
	return nodes, partitions
}

// CountFailedLinks returns the number of target nodes of group that report, but have no contact with the replica on
// nodeID. A peer with a replica must confirm that, because the reports about a restarted node change one by one.
func CountFailedLinks(group *Group, nodeID uint64, observations Observations) (count int) {
	for _, peerID := range FindReplicaReport(group, nodeID, observations).GetDisconnectedNodeIds() {
		peer := FindReplicaReport(group, peerID, observations)
		isEmptyLearner := peer.GetLastIndex() == 0 && !isVoter(group, peerID)
		if slices.Contains(group.TargetNodeIds, peerID) && observations.GetNodeReport(peerID) != nil &&
			(isEmptyLearner || slices.Contains(peer.GetDisconnectedNodeIds(), nodeID)) {
			count++
		}
	}
	return count
}

func isVoter(group *Group, nodeID uint64) bool {
	return slices.Contains(GetVoterNodeIDs(group.Membership), nodeID)
}

// ApplyMoves changes the targets as planned on the draft's layout.
func (d *Draft) ApplyMoves(moves []placement.Move) {
	for _, move := range moves {
		group := d.EditGroup(d.Groups[move.Partition])
		group.HomeNodeId, group.TargetNodeIds = d.Nodes[move.Leader].Id, nil
		for _, node := range move.Replicas {
			group.TargetNodeIds = append(group.TargetNodeIds, d.Nodes[node].Id)
		}
		if !slices.Contains(group.TargetNodeIds, group.TargetLeaderId) {
			group.TargetLeaderId = group.HomeNodeId
		}
	}
}

// GetVoterNodeIDs returns the nodes of the members that are not learners.
func GetVoterNodeIDs(membership *replicationpb.Membership) (ids []uint64) {
	for _, member := range membership.GetMembers() {
		if !member.IsLearner {
			ids = append(ids, member.NodeId)
		}
	}
	return ids
}

// GetMemberAddress returns the current address of a member's node.
func (m *Map) GetMemberAddress(member *replicationpb.Member) string {
	if node := m.GetNode(member.NodeId); node != nil {
		return node.Address
	}
	return member.Address
}

// GetRoute returns the route to a group whose leader is on the node with ID leaderID, or is unknown if that is 0.
func (m *Map) GetRoute(group *Group, leaderID uint64) *pb.Route {
	route := &pb.Route{
		FirstHash: group.FirstHash, LastHash: group.LastHash, LeaderAddress: m.GetNode(leaderID).GetAddress(),
	}
	for _, member := range group.Membership.GetMembers() {
		address := m.GetMemberAddress(member)
		if member.NodeId == leaderID {
			route.LeaderAddress = address
		}
		if !slices.Contains(route.Addresses, address) {
			route.Addresses = append(route.Addresses, address)
		}
	}
	return route
}
