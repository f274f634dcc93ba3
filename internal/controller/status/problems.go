package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/objstore"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// flushAllowance is how long an upload may take before the backlog is a problem.
	flushAllowance = 30 * time.Second

	recoverAction = "Restart the stopped nodes with their disks. If two of the three disks are permanently lost, " +
		"run qcommit recover."
)

// problemKind describes one problem. All nodes or partitions that have it share one entry in the status.
type problemKind struct{ code, summary, action string }

// problemKinds is ordered by severity.
var problemKinds = []problemKind{
	{"node_isolated", "The called node reaches too few nodes to know the cluster's state",
		"Ask another node for the status. If it reaches the others, repair the called node's network. If their " +
			"machines are down, start them with their disks; if those are permanently lost, run qcommit recover."},
	{"log_behind_bucket", "Partitions whose disks are older than the bucket refuse commits and reads",
		"Stop all nodes that run on old disks, and then start them with their current ones. " +
			"If those are lost, run qcommit recover --from-bucket."},
	{"bucket_behind_log", "The bucket is an older copy, so partitions neither flush nor delete",
		"Correct --store, or copy the missing objects into the bucket. Commits continue until the buffer is full."},
	{"partition_unavailable", "Partitions without a leader refuse commits and reads", recoverAction},
	{"partition_blocked", "Partitions whose quorum needs a full disk neither commit nor flush",
		"Start the missing node, or free space on the full disk or enlarge it without restarting either running " +
			"node. The partitions then resume by themselves. Delete nothing under wal."},
	{"data_damaged", "Objects in the bucket are damaged or missing, so reads fail with data_loss", damageAction},
	{
		"controller_unavailable", "The controller has no leader, so repair, balancing and joining are suspended; " +
			"commits and reads do not depend on it", recoverAction,
	},
	{
		"replica_waiting", "Replicas wait before they rejoin their groups",
		"Restart the other replicas' nodes, repair the network, or restore access to the object store.",
	},
	{"buffer_full", "Commits are limited or refused on nodes whose buffer is filling",
		"Restore the store's throughput, lower the load, add nodes, enlarge the disks or raise the buffer limit."},
	{"disk_failing", "Nodes cannot store index files, or read or sync their disks, and lead only if no other can",
		"Free space and inodes, or replace the disk."},
	{"store_unreadable", "Nodes cannot read the object store, so reads of uncached messages fail",
		"Check the store's availability, the credentials and the bucket policy."},
	{
		"store_failing", "Uploads to the object store fail", "Check the store's availability, " +
			"the credentials and the bucket policy. Commits continue until the buffer is full.",
	},
	{
		"flush_delayed", "Acknowledged commits are late in reaching the bucket",
		"Check the object store's latency and throttling, and the leaders' logs.",
	},
	{"index_large", "The index approaches its limit; at 100%, new sessions and own commit IDs are refused",
		"Enlarge the disks or the index-limit setting, add nodes, or delete sessions with a retention."},
	{
		"node_dead", "Nodes are dead",
		"Restart each node, start an empty one at its address, or remove it with qcommit decommission.",
	},
	{
		"node_unreachable", "Nodes do not report",
		"Restart each node or repair its network. Its replicas move after --dead-node-timeout.",
	},
	{
		"partition_underreplicated", "Groups with fewer than 3 live voters stop at the next failure",
		"Restart the missing nodes or wait for the repair. Add a node if fewer than 3 are live. " +
			"Check a lagging node's disk and network.",
	},
	{
		"node_outdated", "Nodes run a release that is too old for this cluster",
		"Start each with the release of the other nodes. From a release before 0.4.0 (format version 4), " +
			"upgrade every node to 0.4.0 first, or stop all nodes for the upgrade.",
	},
	{"zone_shared", "Groups with two voters in one zone stop if that zone fails",
		"Wait until the controller has moved the replicas. Until then, restart only one node at a time."},
	{"tokens_differ", "The nodes accept different tokens, so a revoked token may still work, or a new one fail",
		"Copy the current tokens.json to every node. qcommit credentials list-tokens shows what a node's file has."},
	{"credentials_invalid", "Nodes cannot load their changed credentials, and keep the previous tokens or certificate",
		"Correct the file. Until then a revocation has no effect, and the node cannot restart."},
	{"compaction_failing", "Compaction fails, so reads get slower and removed messages are not erased",
		"Check that the object store accepts GET and PUT, and the leaders' logs."},
	{"collection_failing", "Replaced objects cannot be deleted, so the bucket grows and keeps removed messages",
		"Check that the credentials and the bucket policy permit s3:ListBucket and s3:DeleteObject."},
	{"scrub_failing", "The bucket cannot be checked or repaired",
		"Check that the object store accepts LIST, GET and PUT, and run qcommit verify."},
	{
		"erasure_overdue", "Removed messages are still in the bucket after the erase deadline",
		"Check that the object store accepts PUT and DELETE, and the leaders' logs.",
	},
	{"bucket_versioned", "The bucket has versioning, so erased messages remain in noncurrent versions. Reported by",
		"Add a lifecycle rule that expires noncurrent versions, and start the nodes with --allow-versioned-bucket."},
	{"disk_erasure_overdue", "Disks may still hold removed messages after the erase deadline",
		"Start each stopped node, repair a running one's disk and network, and delete its former WAL directories. " +
			"It then needs a quarter of the deadline. If its disk is gone, run qcommit decommission --disk-destroyed."},
	{"abandoned_log", "Former logs may hold acknowledged commits that this cluster lacks",
		"Read them with qcommit extract, commit what is needed again, and delete the directories."},
	{
		"flag_ignored", "Nodes have flags that differ from the cluster's settings, and have no effect",
		"Restart each node without the flag, or change the cluster's value with qcommit settings set.",
	},
}

func findProblems(input Input, status *pb.ClusterStatus) findings {
	found := findings{}
	for _, node := range status.Nodes {
		switch {
		case node.State == NodeDead:
			found.addSubject("node_dead", node.NodeId, "%s", node.Address)
		case node.State == NodeUnreachable:
			found.addSubject("node_unreachable", node.NodeId, "%s", node.Address)
		case node.BufferFill >= buffer.HighFill:
			found.addSubject("buffer_full", node.NodeId, "%s (%.0f%%)", node.Address, 100*node.BufferFill)
		case node.Disk.GetIndexFill() >= buffer.HighIndexFill:
			found.addSubject("index_large", node.NodeId, "%s (%.0f%%)", node.Address, 100*node.Disk.IndexFill)
		}
	}
	for _, node := range input.Map.Nodes {
		report := input.Observations.GetNodeReport(node.Id)
		if names := report.GetAbandonedLogs(); len(names) > 0 {
			found.addNode("abandoned_log", node, strings.Join(names, ", "))
		}
		if report.GetStoreReadError() != "" {
			found.addNode("store_unreadable", node, report.StoreReadError)
		}
	}
	for _, group := range input.Map.Groups {
		found.inspectReplicas(input, group)
		found.inspectLeader(input, group)
	}
	found.inspectZones(input)
	found.inspectSettingFlags(input)
	found.inspectFormatVersions(input)
	found.inspectErasures(input)
	found.inspectDamage(status.Partitions)
	found.inspectProcesses(input)
	if input.IsolatedNode != nil {
		found.reportIsolation(input.IsolatedNode, status)
	}
	return found
}

// reportIsolation replaces the findings that follow from silence, because the cause may be the network of
// observer alone.
func (f findings) reportIsolation(observer *clustermap.Node, status *pb.ClusterStatus) {
	f.addNode("node_isolated", observer, fmt.Sprintf("%d of %d partitions are unknown; no answer from %s",
		status.UnknownPartitionCount, len(status.Partitions), formatFindings(f["node_unreachable"])))
	for _, code := range []string{
		"partition_unavailable", "controller_unavailable", "partition_underreplicated", "node_unreachable",
		"replica_waiting",
	} {
		delete(f, code)
	}
}

// IsUnderreplicated reports whether too few of the group's voters are on nodes that report, and do not lag.
func IsUnderreplicated(group *clustermap.Group, observations clustermap.Observations, laggingReplicas ReplicaSet) bool {
	liveCount := 0
	for _, member := range group.Membership.GetMembers() {
		isLagging := laggingReplicas[Replica{GroupID: group.FirstHash, NodeID: member.NodeId}]
		if !member.IsLearner && !isLagging && observations.GetNodeReport(member.NodeId) != nil {
			liveCount++
		}
	}
	return liveCount < placement.ReplicaCount
}

func (f findings) inspectReplicas(input Input, group *clustermap.Group) {
	name := clustermap.FormatGroupID(group.FirstHash)
	isReplica := func(replica *controllerpb.GroupReport) bool { return replica.FirstHash == group.FirstHash }
	var missingAddresses, details []string
	for _, member := range group.Membership.GetMembers() {
		if member.IsLearner {
			continue
		}
		report := input.Observations.GetNodeReport(member.NodeId)
		if report == nil {
			missingAddresses = append(missingAddresses, input.Map.GetMemberAddress(member))
			continue
		}
		if input.LaggingReplicas[Replica{GroupID: group.FirstHash, NodeID: member.NodeId}] {
			details = append(details, input.Map.GetMemberAddress(member)+" lags")
		}
		index := slices.IndexFunc(report.Groups, isReplica)
		if index >= 0 && report.Groups[index].WaitReason != "" {
			f.addSubject("replica_waiting", name, "%s on %s (%s)",
				name, report.Node.GetAddress(), objstore.SummarizeError(report.Groups[index].WaitReason))
		}
		if index >= 0 && report.Groups[index].IsLoading {
			f.addGroup("partition_underreplicated", name,
				report.Node.GetAddress()+" votes, but is still fetching its index or lacks unflushed commits")
		}
	}
	var detail string
	if len(missingAddresses) > 0 {
		slices.Sort(missingAddresses)
		detail = "no report from " + strings.Join(missingAddresses, ", ")
		details = append(details, detail)
	}
	failedLinks := describeFailedLinks(input, group)
	switch hasLeader := clustermap.HasLeader(group, input.Observations); {
	case !hasLeader && group.FirstHash == clustermap.ControllerID:
		f.addGroup("controller_unavailable", name, detail)
	case !hasLeader:
		f.addGroup("partition_unavailable", name, detail)
	case IsUnderreplicated(group, input.Observations, input.LaggingReplicas) || len(failedLinks) > 0:
		f.addGroup("partition_underreplicated", name, strings.Join(append(details, failedLinks...), ", "))
	}
}

func (f findings) inspectLeader(input Input, group *clustermap.Group) {
	name, leader := clustermap.FormatGroupID(group.FirstHash), input.Observations.GetLeaderReport(group)
	f.inspectMaintenance(name, leader)
	for _, member := range group.Membership.GetMembers() {
		if slices.Contains(leader.GetFullNodeIds(), member.NodeId) {
			f.addGroup("partition_blocked", name, input.Map.GetMemberAddress(member)+" is full")
		}
	}
	if leader.GetDivergence() != "" {
		f.addSubject("log_behind_bucket", name, "%s (%s; %d unflushed bytes)",
			name, leader.Divergence, leader.GetUsage().GetBufferedBytes())
	}
	if leader.GetBucketGap() != "" {
		f.addSubject("bucket_behind_log", name, "%s (%s)", name, leader.BucketGap)
	}
	if leader.GetStoreError() != "" {
		f.addGroup("store_failing", name, leader.StoreError)
	}
	if age := toDuration(leader.GetUsage().GetOldestUnflushedAgeMs()); age > input.FlushInterval+flushAllowance {
		f.addGroup("flush_delayed", name, age.String())
	}
}

func toDuration(milliseconds int64) time.Duration {
	return (time.Duration(milliseconds) * time.Millisecond).Round(100 * time.Millisecond)
}
