package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/partition"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// MinSampleTime is the shortest period from which a rate is computed.
const MinSampleTime = 450 * time.Millisecond

// localReplicas applies the map to the node's replicas, and records their state for the reports.
type localReplicas struct {
	nodeID     uint64
	runtime    sched.Runtime
	host       *shard.Set
	partitions Partitions
	measureCPU func() float64

	// appliedMap is the map that the groups last received.
	appliedMap *clustermap.Map
	// successions belongs to appliedMap.
	successions map[uint64][]uint64
	groups      []*controllerpb.GroupReport
	bufferFill  float64
	disk        *pb.DiskStatus
	latency     *controllerpb.NodeLatency
	samples     map[uint64]rateSample
	utilization utilizationSample
	lagTimer    lagTimer
}

// utilizationSample holds the event loop's busy time at one time, and the node's utilization in the period before.
type utilizationSample struct {
	time, busyTime time.Duration
	value          float64
}

// rateSample holds a leader's counters at one time, and their rates in the period before.
type rateSample struct {
	term                                    uint64
	depth                                   uint32
	time                                    time.Duration
	commitCount, readCount, writtenBytes    float64
	seconds, commitRate, readRate, byteRate float64
}

// replicaSnapshot is one replica's state, copied on the event loop.
type replicaSnapshot struct {
	report    *controllerpb.GroupReport
	partition partition.Report
}

// exchangeWithGroups passes the map to the local groups and reads their state.
func (a *Agent) exchangeWithGroups(ctx context.Context) error {
	clusterMap, previousMap := a.getMap(), a.local.appliedMap
	var bufferFill float64
	var disk *pb.DiskStatus
	var latencies peers.Latencies
	var busyTime time.Duration
	successions := a.local.successions
	if clusterMap != previousMap {
		successions = clusterMap.GetSuccessions()
	}
	snapshots, err := runOnLoop(ctx, a.options.Host, func() []replicaSnapshot {
		if clusterMap != previousMap {
			a.local.applyNodes(clusterMap)
		}
		for _, group := range a.options.Host.Groups() {
			a.local.applyRecord(clusterMap, group, successions[group.ID()])
		}
		bufferFill = a.options.Partitions.GetBufferUsage().Fill
		disk = a.options.Partitions.GetDiskStatus()
		latencies = a.options.Host.GetLatencies()
		busyTime = a.options.Host.GetBusyTime()
		return a.local.readReplicas()
	})
	if err != nil {
		return err
	}
	a.logOwnState(previousMap, clusterMap)
	a.local.appliedMap, a.local.bufferFill, a.local.disk = clusterMap, bufferFill, disk
	a.local.successions = successions
	a.local.sampleUtilization(busyTime)
	a.metrics.utilization.Set(a.local.utilization.value)
	a.local.latency = encodeLatencies(latencies)
	a.metrics.setLatencies(latencies, clusterMap.GetNode(a.nodeID))
	a.local.groups = a.local.completeReports(snapshots)
	a.updateErasure(clusterMap, snapshots)
	if !slices.EqualFunc(a.local.groups, a.view.Load().localGroups, haveEqualRoutes) {
		a.updateView(func(next *view) { next.localGroups = a.local.groups })
		a.reporter.nextReport = 0
	}
	return nil
}

// sampleUtilization takes the busiest event loop's utilization if it is above the CPU's.
func (r *localReplicas) sampleUtilization(busyTime time.Duration) {
	previous, now := r.utilization, r.runtime.Elapsed()
	if now-previous.time < MinSampleTime {
		return
	}
	value := min(1, float64(busyTime-previous.busyTime)/float64(now-previous.time))
	if r.measureCPU != nil {
		value = max(value, r.measureCPU())
	}
	r.utilization = utilizationSample{time: now, busyTime: busyTime, value: value}
}

func haveEqualRoutes(a, b *controllerpb.GroupReport) bool {
	return a.FirstHash == b.FirstHash && a.Depth == b.Depth &&
		replication.CompareMemberships(a.Membership, b.Membership) == 0 &&
		a.LeaderNodeId == b.LeaderNodeId && a.IsLeading == b.IsLeading && a.WaitReason == b.WaitReason
}

func (a *Agent) logOwnState(previousMap, clusterMap *clustermap.Map) {
	state := clusterMap.GetNode(a.nodeID).GetState()
	if state == controllerpb.NodeState_DECOMMISSIONED &&
		(previousMap == nil || previousMap.GetNode(a.nodeID).GetState() != state) {
		a.options.Logger.Warn("this node is decommissioned and can be stopped; " +
			"at its next start it joins as a new node")
	}
}

// applyNodes runs on the event loop.
func (r *localReplicas) applyNodes(clusterMap *clustermap.Map) {
	for _, node := range clusterMap.Nodes {
		switch {
		case !clustermap.IsExcluded(node):
		case node.Id != r.nodeID:
			r.host.NodeState().MarkNodeRemoved(node.Id)
		case node.State != controllerpb.NodeState_DECOMMISSIONED:
			r.host.Fail(fmt.Errorf("%w: the cluster has removed node %016x", replication.ErrRevoked, r.nodeID))
		}
	}
}

// applyRecord runs on the event loop.
func (r *localReplicas) applyRecord(clusterMap *clustermap.Map, group *replication.Group, succession []uint64) {
	host := r.host
	record := clusterMap.GetGroup(group.ID())
	for _, member := range slices.Concat(group.Membership().Members, record.GetMembership().GetMembers()) {
		host.SetAddress(member.NodeId, clusterMap.GetMemberAddress(member))
	}
	// A map that has not seen the replica's membership may hold a target from before that change.
	if record == nil || replication.CompareMemberships(record.Membership, group.Membership()) < 0 {
		return
	}
	var target replication.Target
	for _, id := range succession {
		node := clusterMap.GetNode(id)
		target.Nodes = append(target.Nodes, replication.TargetNode{
			ID: id, Address: node.Address, IsLeaving: node.State != controllerpb.NodeState_ACTIVE,
		})
	}
	if group.ID() != GroupID {
		target.LeaderNodeID = record.TargetLeaderId
	}
	group.SetTarget(target)
	if record.IsSplitRequested && group.IsLeading() {
		r.partitions.RequestSplit(record.FirstHash, record.Depth)
	}
	host.FindLoop(group.ID()).GroupSet().ObserveMembership(group.ID(), record.Membership)
}

const storeWaitReason = "all replicas have restarted, so the partition needs an answer from the object store"

// readReplicas runs on the event loop.
func (r *localReplicas) readReplicas() (snapshots []replicaSnapshot) {
	reports := append(r.partitions.GetReports(), partition.Report{FirstHash: GroupID, LastHash: GroupID})
	for _, partitionReport := range reports {
		group := r.host.GetGroup(partitionReport.FirstHash)
		if group == nil {
			continue
		}
		status := group.GetStatus()
		if partitionReport.AwaitsStore && status.WaitReason == "" {
			status.WaitReason = storeWaitReason
		}
		snapshots = append(snapshots, replicaSnapshot{partition: partitionReport, report: &controllerpb.GroupReport{
			FirstHash: partitionReport.FirstHash, LastHash: partitionReport.LastHash, Depth: partitionReport.Depth,
			Membership: group.Membership(), Term: status.Term, LeaderNodeId: group.Leader().GetNodeId(),
			// The controller would make an interim leader the target, and its successor would transfer back to it.
			IsLeading: group.IsLeading() && !group.IsInterimLeader() || group.IsBlocked(),
			LastIndex: status.LastIndex, WaitReason: status.WaitReason,
			AwaitedNodeIds: status.AwaitedNodeIDs, AwaitsStore: status.WaitReason == storeWaitReason,
			IsLoading: status.IsLoading, UnreadyNodeIds: status.UnreadyNodeIDs,
			LastTerm: status.LastTerm, UnappliedMembership: status.UnappliedMembership,
			AppliedIndex: status.AppliedIndex, LaggingNodeIds: status.LaggingNodeIDs,
			FullNodeIds:              status.FullNodeIDs,
			DisconnectedNodeIds:      status.DisconnectedNodeIDs,
			HasUnpublishedGeneration: partitionReport.HasUnpublishedGeneration,
			IsManifestStored:         r.partitions.IsManifestStored(partitionReport.FirstHash),
		}})
	}
	slices.SortStableFunc(snapshots, func(a, b replicaSnapshot) int {
		return cmp.Compare(a.report.FirstHash, b.report.FirstHash)
	})
	return snapshots
}

// completeReports adds the leaders' usage to the snapshots.
func (r *localReplicas) completeReports(snapshots []replicaSnapshot) (reports []*controllerpb.GroupReport) {
	now, samples := r.runtime.Elapsed(), map[uint64]rateSample{}
	for _, snapshot := range snapshots {
		report, source := snapshot.report, snapshot.partition
		reports = append(reports, report)
		if !report.IsLeading {
			continue
		}
		sample := r.samples[report.FirstHash].advance(rateSample{
			term: report.Term, depth: report.Depth, time: now, commitCount: float64(source.CommitCount),
			readCount: float64(source.ReadCount), writtenBytes: float64(source.WrittenBytes),
		})
		samples[report.FirstHash], report.SampleSeconds = sample, sample.seconds
		report.ReadsPerS = sample.readRate
		report.Usage = &pb.PartitionUsage{
			CommitsPerS: sample.commitRate, WrittenBytesPerS: sample.byteRate, BufferedBytes: source.BufferedBytes,
			StoredBytes: source.StoredBytes, OldestUnflushedAgeMs: source.OldestUnflushedAge.Milliseconds(),
		}
		if source.OldestPendingErasure != 0 {
			report.Usage.OldestPendingErasureAgeMs = max(1,
				r.runtime.Now().Sub(time.UnixMicro(source.OldestPendingErasure)).Milliseconds())
		}
		report.Divergence, report.BucketGap = source.Divergence, source.BucketGap
		report.IsBucketUnchecked = !source.HasCheckedBucket
		report.PublishedVersion = source.PublishedVersion
		report.HasAncestorObjects = source.HasAncestorObjects
		if oldest := source.OldestAncestor; oldest != nil {
			report.OldestAncestor = &formatpb.PartitionRange{FirstHash: oldest.First, LastHash: oldest.Last}
		}
		report.StoreError, report.IsLoadIndivisible = source.LastStoreError, source.IsLoadIndivisible
		health := source.Maintenance
		report.Damage, report.ScrubError = health.Damage, health.ScrubError
		report.CompactionError, report.CollectionError = health.CompactionError, health.CollectionError
	}
	r.samples = samples
	r.lagTimer.addLagDurations(reports, now)
	return reports
}

// advance returns next with its rates since s, or s if too little time has passed.
func (s rateSample) advance(next rateSample) rateSample {
	if s.term != next.term || s.depth != next.depth || next.commitCount < s.commitCount ||
		next.writtenBytes < s.writtenBytes {
		return next
	}
	if next.time-s.time < MinSampleTime {
		return s
	}
	next.seconds = (next.time - s.time).Seconds()
	next.commitRate = (next.commitCount - s.commitCount) / next.seconds
	next.byteRate = (next.writtenBytes - s.writtenBytes) / next.seconds
	next.readRate = (next.readCount - s.readCount) / next.seconds
	return next
}
