package controller

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication"
)

// locationProbe confirms a changed store location while a partition, or the controller, has no quorum. After a gap,
// only the leaders of all partitions confirm the store.
type locationProbe struct {
	isNeeded      bool
	nextRoundTime time.Duration
	// result is nil between rounds.
	result *sched.Future[bool]
}

// confirmLocationByProbes starts or finishes a round. A node that leads no group has nothing to flush, and starts none.
func (f *bucketFollower) confirmLocationByProbes(
	ctx context.Context, tasks *sched.Group, localGroups []*controllerpb.GroupReport,
) {
	probe, now := &f.locationProbe, f.runtime.Elapsed()
	switch {
	case !probe.isNeeded, probe.result != nil && !probe.result.IsSet():
	case probe.result != nil:
		if isCurrent, _ := probe.result.Wait(ctx, sched.NoTimeout); isCurrent {
			f.recordBucketState(false)
		}
		probe.result, probe.nextRoundTime = nil, now+timeouts.LocationProbeInterval
	case !slices.ContainsFunc(localGroups, (*controllerpb.GroupReport).GetIsLeading):
		probe.nextRoundTime = now + timeouts.LocationProbeInterval
	case now >= probe.nextRoundTime && f.guard.HasComparedStores():
		result, clusterMap := sched.NewFuture[bool](f.runtime), f.views.getMap()
		probe.result = result
		tasks.Go(func() error {
			observed := newObservations()
			for index, report := range f.endpoint.ProbeNodes(ctx, clusterMap.Nodes, timeouts.LocationProbeInterval) {
				if id := clusterMap.Nodes[index].Id; report.GetNode().GetId() == id {
					observed.reports[id] = report
				}
			}
			partitions := observed.correctMap(clusterMap).GetPartitions()
			result.Set(len(partitions) > 0 && !slices.ContainsFunc(partitions, observed.mayHaveBucketGap), nil)
			return nil
		})
	}
}

// mayHaveBucketGap uses the comparison of the leader of group, or without a quorum those of all its running replicas.
func (o *observations) mayHaveBucketGap(group *clustermap.Group) bool {
	if report := o.GetLeaderReport(group); report != nil {
		return report.IsBucketUnchecked || report.BucketGap != ""
	}
	hasReplica := map[uint64]bool{}
	for _, member := range group.Membership.GetMembers() {
		for _, report := range o.reports[member.NodeId].GetGroups() {
			if report.FirstHash != group.FirstHash {
				continue
			}
			if report.Depth != group.Depth || !report.IsManifestStored {
				return true
			}
			hasReplica[member.NodeId] = true
		}
	}
	isRunning := func(member *rpb.Member) bool { return hasReplica[member.NodeId] }
	return len(hasReplica) == 0 || replication.HasQuorum(group.Membership, isRunning)
}
