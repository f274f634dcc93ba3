// Package statusview formats a cluster status for the command line and the status page.
package statusview

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Unknown replaces a value that no node has reported.
const Unknown = "unknown"

// View holds the formatted values of a status.
type View struct {
	// Forecast is empty unless a backlog grows or shrinks.
	Forecast   string
	Total      Usage
	Nodes      []Node
	Partitions []Partition
	// LiveNodeCount counts the nodes that report, and LedPartitionCount the partitions with a leader.
	LiveNodeCount, LedPartitionCount int
	// Versions lists the versions of the live nodes.
	Versions string
	// Format describes the cluster's format version, or is empty.
	Format string
	// Capacity says whether the cluster can lose a node or a zone at its present load.
	Capacity string
	// CommitP50 and CommitP99 are the highest values of any node.
	CommitP50, CommitP99 string
}

// Usage is a formatted pb.PartitionUsage.
type Usage struct {
	CommitRate, WriteRate, Backlog, OldestUnflushed, Stored, OldestErasure string
}

// Node is one row of the node table.
type Node struct {
	*pb.NodeStatus
	Utilization                                                          string
	Health, Version, CommitRate, RelativeLoad, BufferFill, OldestErasure string
	LedPartitionCount, CommitP99                                         string
	IsHealthy                                                            bool
}

// Partition is one row of the partition table.
type Partition struct {
	*pb.PartitionStatus
	Usage          Usage
	Leader, Health string
	IsHealthy      bool
}

// New accepts a nil status.
func New(status *pb.ClusterStatus) View {
	var view View
	versionCounts, isLive := map[string]int{}, map[string]bool{}
	var p50Ms, p99Ms float64
	for _, node := range status.GetNodes() {
		p50Ms = max(p50Ms, node.CommitLatency.GetP50Ms())
		p99Ms = max(p99Ms, node.CommitLatency.GetP99Ms())
		row := newNode(node)
		row.LedPartitionCount = fmt.Sprint(node.LeaderCount)
		if node.IsSilent && status.IsNodeIsolated {
			row.LedPartitionCount = Unknown
		}
		view.Nodes = append(view.Nodes, row)
		if isReporting(node) {
			view.LiveNodeCount++
			isLive[node.Address] = true
			versionCounts[row.Version]++
		}
	}
	for _, partition := range status.GetPartitions() {
		view.Partitions = append(view.Partitions, newPartition(partition, isLive, status.IsNodeIsolated))
		if partition.LeaderAddress != "" {
			view.LedPartitionCount++
		}
	}
	view.Capacity = formatCapacity(status.GetCapacity())
	view.Forecast = formatForecast(status.GetNodes())
	view.Versions = formatVersions(versionCounts)
	view.Format = describeFormatVersion(status)
	view.Total = formatUsage(status.GetTotal(), view.LedPartitionCount, len(view.Partitions))
	view.CommitP50, view.CommitP99 = formatLatency(p50Ms), formatLatency(p99Ms)
	if view.LedPartitionCount == 0 || status.GetIsNodeIsolated() {
		view.CommitP50, view.CommitP99 = Unknown, Unknown
	}
	return view
}

func describeFormatVersion(status *pb.ClusterStatus) string {
	version := status.GetFormatVersion()
	switch {
	case version == 0:
		return ""
	case status.IsFinalizing:
		return fmt.Sprintf("version %d, being finalized; every node must run the new release", version)
	case slices.ContainsFunc(status.Nodes, func(n *pb.NodeStatus) bool { return n.SupportedFormatVersion > version }):
		return fmt.Sprintf("version %d, not finalized; a rollback is possible until qcommit upgrade finalize", version)
	}
	return fmt.Sprintf("version %d, finalized", version)
}

// formatForecast describes the buffer that is full first, and the one that drains last.
func formatForecast(nodes []*pb.NodeStatus) string {
	var untilFull, untilDrained []int64
	for _, node := range nodes {
		switch disk := node.Disk; {
		case disk == nil:
		case disk.SecondsUntilFull != nil:
			untilFull = append(untilFull, *disk.SecondsUntilFull)
		case disk.SecondsUntilDrained != nil:
			untilDrained = append(untilDrained, *disk.SecondsUntilDrained)
		}
	}
	var parts []string
	if len(untilFull) > 0 {
		parts = append(parts, fmt.Sprint("buffer full in ", time.Duration(slices.Min(untilFull))*time.Second))
	}
	if len(untilDrained) > 0 {
		parts = append(parts, fmt.Sprint("drained in ", time.Duration(slices.Max(untilDrained))*time.Second))
	}
	return strings.Join(parts, ", ")
}

func formatLatency(boundMs float64) string {
	if boundMs == 0 {
		return "none"
	}
	return fmt.Sprintf("%.5g ms", boundMs)
}

func isReporting(node *pb.NodeStatus) bool {
	return !node.IsSilent && (node.State == "live" || node.State == "decommissioning")
}

func newNode(node *pb.NodeStatus) Node {
	row := Node{
		NodeStatus: node, Health: node.State, Version: cmp.Or(node.Version, Unknown),
		CommitRate: Unknown, RelativeLoad: Unknown, Utilization: Unknown, BufferFill: Unknown, CommitP99: Unknown,
		OldestErasure: formatAge(node.OldestPendingErasureAgeMs),
		IsHealthy:     node.State == "live" && len(node.ProblemCodes) == 0 && node.SlowReason == "",
	}
	for _, code := range node.ProblemCodes {
		if code != "node_"+node.State {
			row.Health += ", " + code
		}
	}
	if isReporting(node) {
		row.CommitRate = fmt.Sprintf("%.0f", node.CommitsPerS)
		row.CommitP99 = formatLatency(node.CommitLatency.GetP99Ms())
		if node.Utilization > 0 {
			row.Utilization = fmt.Sprintf("%.0f%%", 100*node.Utilization)
		}
		row.RelativeLoad = fmt.Sprintf("%.2f", node.RelativeLoad)
		row.BufferFill = fmt.Sprintf("%.0f%%", 100*node.BufferFill)
	} else if node.OldestPendingErasureAgeMs == 0 {
		row.OldestErasure = Unknown
	}
	return row
}

// hasSilentLeader reports whether a partition without a leader address has followers that hear a leader.
func hasSilentLeader(partition *pb.PartitionStatus) bool {
	codes := partition.ProblemCodes
	return slices.Contains(codes, "partition_underreplicated") && !slices.Contains(codes, "partition_unavailable")
}

func newPartition(partition *pb.PartitionStatus, isLive map[string]bool, isNodeIsolated bool) Partition {
	row := Partition{PartitionStatus: partition, Leader: partition.LeaderAddress}
	row.Usage = formatUsage(partition.Usage, 1, 1)
	switch {
	case partition.LeaderAddress == "" && isNodeIsolated:
		row.Leader, row.Health, row.Usage = Unknown, Unknown, formatUsage(partition.Usage, 0, 1)
	case partition.LeaderAddress == "" && hasSilentLeader(partition):
		row.Leader, row.Health, row.Usage = Unknown, "underreplicated", formatUsage(partition.Usage, 0, 1)
	case partition.LeaderAddress == "":
		row.Leader, row.Health, row.Usage = "none", "no leader", formatUsage(partition.Usage, 0, 1)
	case len(partition.ProblemCodes) > 0:
		row.Health = strings.ReplaceAll(strings.Join(partition.ProblemCodes, ", "), "partition_", "")
	case slices.ContainsFunc(partition.Addresses, func(address string) bool { return !isLive[address] }):
		row.Health = "replica down"
	case partition.IsMoving:
		row.Health, row.IsHealthy = "moving", true
	default:
		row.Health, row.IsHealthy = "ok", true
	}
	return row
}

// formatUsage marks the values as lower bounds unless all partitions have contributed to usage.
func formatUsage(usage *pb.PartitionUsage, knownCount, partitionCount int) Usage {
	qualifyValue := func(text string, isZero bool) string {
		switch {
		case knownCount == partitionCount && partitionCount > 0:
			return text
		case isZero:
			return Unknown
		default:
			return "at least " + text
		}
	}
	formatSize := func(size int64) string { return qualifyValue(FormatBytes(float64(size)), size == 0) }
	formatOldest := func(ageMs int64) string { return qualifyValue(formatAge(ageMs), ageMs == 0) }
	return Usage{
		CommitRate:      qualifyValue(fmt.Sprintf("%.0f", usage.GetCommitsPerS()), usage.GetCommitsPerS() < 1),
		WriteRate:       qualifyValue(FormatBytes(usage.GetWrittenBytesPerS())+"/s", usage.GetWrittenBytesPerS() == 0),
		Backlog:         formatSize(usage.GetBufferedBytes()),
		Stored:          formatSize(usage.GetStoredBytes()),
		OldestUnflushed: formatOldest(usage.GetOldestUnflushedAgeMs()),
		OldestErasure:   formatOldest(usage.GetOldestPendingErasureAgeMs()),
	}
}

func formatVersions(nodeCounts map[string]int) string {
	versions := slices.Sorted(maps.Keys(nodeCounts))
	if len(versions) > 1 {
		for index, version := range versions {
			versions[index] = fmt.Sprintf("%s (%d)", version, nodeCounts[version])
		}
	}
	return cmp.Or(strings.Join(versions, ", "), Unknown)
}

// SelectNodes returns at most limit rows. If it omits any, it prefers unhealthy and then busy nodes.
func (v View) SelectNodes(limit int) []Node {
	return selectRows(v.Nodes, limit, func(node Node) (bool, float64) {
		return !node.IsHealthy, node.GetRelativeLoad()
	})
}

// SelectPartitions is like SelectNodes, by health, movement and backlog.
func (v View) SelectPartitions(limit int) []Partition {
	return selectRows(v.Partitions, limit, func(partition Partition) (bool, float64) {
		if partition.IsMoving || partition.LeaderAddress == "" {
			return !partition.IsHealthy, math.Inf(1)
		}
		return !partition.IsHealthy, float64(partition.GetUsage().GetBufferedBytes())
	})
}

func selectRows[Row any](rows []Row, limit int, getPriority func(Row) (hasProblem bool, load float64)) []Row {
	if len(rows) <= limit {
		return rows
	}
	return slices.SortedStableFunc(slices.Values(rows), func(a, b Row) int {
		aHasProblem, aLoad := getPriority(a)
		bHasProblem, bLoad := getPriority(b)
		switch {
		case aHasProblem == bHasProblem:
			return cmp.Compare(bLoad, aLoad)
		case aHasProblem:
			return -1
		default:
			return 1
		}
	})[:limit]
}

// FormatBytes uses binary units.
func FormatBytes(size float64) string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB"}
	for ; size >= 1024 && len(units) > 1; units = units[1:] {
		size /= 1024
	}
	return fmt.Sprintf("%.4g %s", size, units[0])
}

func formatAge(milliseconds int64) string {
	const precision = 100 * time.Millisecond
	if milliseconds == 0 {
		return "none"
	}
	return max(precision, (time.Duration(milliseconds) * time.Millisecond).Round(precision)).String()
}
