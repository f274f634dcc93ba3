package bootstrap

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A waiting group has a quorum, so a recovery does not force it. Its replicas only need permission to continue.

// addGroupIfWaiting adds group to the response if isWaiting is true for one of its replicas.
func (r *recovery) addGroupIfWaiting(group *survivingGroup, isWaiting func(survivingReplica) bool) {
	if !slices.ContainsFunc(group.replicas, isWaiting) {
		return
	}
	newest := group.findNewestReplica()
	r.response.WaitingGroups = append(r.response.WaitingGroups, &pb.RecoveredGroup{
		Name:            clustermap.FormatGroupID(group.record.FirstHash),
		SurvivorAddress: newest.node.Address, LastIndex: newest.LastIndex,
	})
}

// listWaitingGroups adds the groups that continue by themselves once their replicas learn of the loss.
func (r *recovery) listWaitingGroups(context.Context) error {
	awaitsLostNode := func(replica survivingReplica) bool {
		return slices.ContainsFunc(r.loss.NodeIds, func(nodeID uint64) bool {
			return clustermap.AwaitsNode(replica.GroupReport, nodeID)
		})
	}
	for _, group := range r.collectGroups() {
		if !r.hasLostQuorum(group) && !r.waitsForLostVoter(group) {
			r.addGroupIfWaiting(group, awaitsLostNode)
		}
	}
	return nil
}

// resumeWithoutStore ends the wait of the partitions whose replicas have all restarted in a store outage.
func (r *recovery) resumeWithoutStore(ctx context.Context) error {
	for _, group := range r.collectGroups() {
		r.addGroupIfWaiting(group, func(replica survivingReplica) bool { return replica.AwaitsStore })
		// A partition that is still starting does not report its wait yet.
		r.loss.GroupsWithoutStore = append(r.loss.GroupsWithoutStore, group.record.FirstHash)
	}
	if !r.request.Force || len(r.response.WaitingGroups) == 0 {
		return nil
	}
	nodes := r.listAnsweringNodes()
	return sched.RunConcurrently(r.Runtime, channel.MaxCallConcurrency, len(nodes), func(index int) error {
		return r.sendLoss(ctx, nodes[index], r.loss)
	})
}
