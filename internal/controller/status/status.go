// Package status turns the cluster map and the nodes' reports into the operator's view, with a
// list of problems.
package status

import (
	"cmp"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The values of NodeStatus.State.
const (
	NodeLive            = "live"
	NodeUnreachable     = "unreachable"
	NodeDead            = "dead"
	NodeDecommissioning = "decommissioning"
	// NodeDecommissioned is listed only while an erasure waits for its disk.
	NodeDecommissioned = "decommissioned"
	NodeReplaced       = "replaced"
)

// Input is everything that a status is computed from.
type Input struct {
	ClusterID    uint64
	Map          *clustermap.Map
	Observations clustermap.Observations
	Now          time.Time
	// LaggingReplicas has the members that have not followed their group for several seconds.
	LaggingReplicas ReplicaSet
	// OverdueNodes has the IDs of the nodes whose erasure record became overdue before they caught up.
	OverdueNodes map[uint64]bool
	// RefusedPeers are those of the observing node.
	RefusedPeers []*clusterformat.Refusal
	// Settings is nil until the cluster has adopted its first.
	Settings *pb.ClusterSettings
	// The settings that decide when a delay is a problem.
	FlushInterval, EraseDeadline time.Duration
	// IsolatedNode is the observing node if the state of most nodes is unknown to it, and otherwise nil.
	IsolatedNode *clustermap.Node
}

// BuildStatus returns the status of an initialized cluster.
func BuildStatus(input Input) *pb.ClusterStatus {
	status := &pb.ClusterStatus{ClusterId: clustermap.FormatID(input.ClusterID), Total: &pb.PartitionUsage{}}
	preparedVersion, activeVersion := input.Map.GetFormatVersions()
	status.FormatVersion, status.IsFinalizing = uint32(activeVersion), preparedVersion > activeVersion
	for _, group := range input.Map.Groups {
		partition := buildPartition(input, group)
		if group.FirstHash == clustermap.ControllerID {
			status.Controller = &pb.ControllerStatus{
				LeaderAddress: partition.LeaderAddress, Addresses: partition.Addresses, MapVersion: input.Map.Version,
			}
			continue
		}
		status.Partitions = append(status.Partitions, partition)
		addUsage(status.Total, partition.Usage)
		if input.Observations.GetLeaderReport(group) == nil {
			status.UnknownPartitionCount++
		}
	}
	status.Settings = input.Settings
	status.Capacity = GetCapacity(input.Map, input.Observations)
	status.IsNodeIsolated = input.IsolatedNode != nil
	status.Nodes = buildNodes(input)
	for _, node := range status.Nodes {
		addUsage(status.Total, &pb.PartitionUsage{OldestPendingErasureAgeMs: node.OldestPendingErasureAgeMs})
	}
	addUsage(status.Total, &pb.PartitionUsage{OldestPendingErasureAgeMs: getUnrecordedAgeMs(input)})
	findProblems(input, status).applyToStatus(status)
	setWaitAction(status, describeWaitAction(input))
	return status
}

// BuildNodeStatus returns the status of a node that knows no cluster map, because of problem.
func BuildNodeStatus(record *clustermap.Node, version string, problem *pb.Problem) *pb.ClusterStatus {
	node := newNodeStatus(record, true)
	node.Version, node.ProblemCodes = version, []string{problem.Code}
	return &pb.ClusterStatus{
		Problems: []*pb.Problem{problem}, Controller: &pb.ControllerStatus{}, Total: &pb.PartitionUsage{},
		Nodes: []*pb.NodeStatus{node},
	}
}

// IsSettling reports whether status has a problem that normally ends by itself within a second: the node
// waits for its first map, or a group has no leader although all of its voters report.
func IsSettling(status *pb.ClusterStatus) bool {
	isReporting := map[string]bool{}
	for _, node := range status.Nodes {
		if slices.Contains(node.ProblemCodes, "no_cluster_map") {
			return true
		}
		isReporting[node.Address] = isReporting[node.Address] || !node.IsSilent
	}
	isElecting := func(leaderAddress string, voterAddresses []string) bool {
		isSilent := func(address string) bool { return !isReporting[address] }
		return leaderAddress == "" && len(voterAddresses) > 0 && !slices.ContainsFunc(voterAddresses, isSilent)
	}
	return isElecting(status.Controller.GetLeaderAddress(), status.Controller.GetAddresses()) ||
		slices.ContainsFunc(status.Partitions, func(partition *pb.PartitionStatus) bool {
			return isElecting(partition.LeaderAddress, partition.Addresses)
		})
}

func buildPartition(input Input, group *clustermap.Group) *pb.PartitionStatus {
	partition := &pb.PartitionStatus{
		FirstHash: clustermap.FormatID(group.FirstHash), LastHash: clustermap.FormatID(group.LastHash),
		Depth: group.Depth, IsMoving: clustermap.IsMoving(group), Usage: &pb.PartitionUsage{},
	}
	partition.Usage.OldestPendingErasureAgeMs = getAgeMs(group.PendingErasureTime, input.Now)
	if report := input.Observations.GetLeaderReport(group); report != nil {
		partition.LeaderAddress = input.Map.GetRoute(group, report.LeaderNodeId).LeaderAddress
		addUsage(partition.Usage, report.Usage)
		partition.Damage = report.Damage
	}
	for _, member := range group.Membership.GetMembers() {
		if member.IsLearner {
			partition.LearnerAddresses = append(partition.LearnerAddresses, input.Map.GetMemberAddress(member))
		} else {
			partition.Addresses = append(partition.Addresses, input.Map.GetMemberAddress(member))
		}
	}
	return partition
}

func addUsage(total, usage *pb.PartitionUsage) {
	total.CommitsPerS += usage.GetCommitsPerS()
	total.WrittenBytesPerS += usage.GetWrittenBytesPerS()
	total.BufferedBytes += usage.GetBufferedBytes()
	total.StoredBytes += usage.GetStoredBytes()
	total.OldestUnflushedAgeMs = max(total.OldestUnflushedAgeMs, usage.GetOldestUnflushedAgeMs())
	total.OldestPendingErasureAgeMs = max(total.OldestPendingErasureAgeMs, usage.GetOldestPendingErasureAgeMs())
}

func buildNodes(input Input) (nodes []*pb.NodeStatus) {
	layout := input.Map.GetLayout(input.Observations)
	byID := map[uint64]*pb.NodeStatus{}
	for index, record := range input.Map.Nodes {
		if clustermap.HasLeft(record) && record.PendingErasureTime == 0 {
			continue
		}
		report := input.Observations.GetNodeReport(record.Id)
		node := newNodeStatus(record, report != nil)
		node.Version, node.IsSilent = report.GetVersion(), report == nil
		node.SupportedFormatVersion = report.GetSupportedFormatVersion()
		node.CommitLatency = report.GetProcess().GetCommitLatency()
		recordedAgeMs := getAgeMs(record.PendingErasureTime, input.Now)
		node.OldestPendingErasureAgeMs = max(recordedAgeMs, report.GetPendingErasureAgeMs())
		if report.GetHasQuarantinedLog() { // It can have the bytes of any earlier removal.
			node.OldestPendingErasureAgeMs = max(1, node.OldestPendingErasureAgeMs)
		}
		node.Disk = report.GetDisk()
		node.Utilization = report.GetUtilization()
		node.PeerCount = uint32(layout.GetUsage(index).GetPeerCount())
		node.RelativeLoad, node.BufferFill = layout.GetRelativeLoad(index), report.GetBufferFill()
		nodes, byID[record.Id] = append(nodes, node), node
	}
	for _, group := range input.Map.GetPartitions() {
		for _, member := range group.Membership.GetMembers() {
			if node := byID[member.NodeId]; node != nil {
				node.ReplicaCount++
			}
		}
		report := input.Observations.GetLeaderReport(group)
		if node := byID[report.GetLeaderNodeId()]; node != nil {
			node.LeaderCount++
			node.CommitsPerS += report.Usage.GetCommitsPerS()
		}
	}
	slices.SortStableFunc(nodes, func(a, b *pb.NodeStatus) int { return cmp.Compare(a.Address, b.Address) })
	return nodes
}

func newNodeStatus(record *clustermap.Node, isReachable bool) *pb.NodeStatus {
	node := &pb.NodeStatus{
		NodeId: clustermap.FormatID(record.Id), Address: record.Address, HttpAddress: record.HttpAddress,
		Zone: record.Zone,
	}
	switch {
	case record.State == controllerpb.NodeState_DECOMMISSIONING:
		node.State = NodeDecommissioning
	case record.State == controllerpb.NodeState_DECOMMISSIONED:
		node.State = NodeDecommissioned
	case !clustermap.OccupiesAddress(record):
		node.State = NodeReplaced
	case isReachable:
		node.State, node.SlowReason = NodeLive, record.SlowReason
	case record.State == controllerpb.NodeState_DEAD:
		node.State = NodeDead
	default:
		node.State = NodeUnreachable
	}
	return node
}
