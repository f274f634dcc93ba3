package bootstrap

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A waiting group has a quorum, so a recovery does not force it. Its replicas need permission to continue.

// addWaitingGroup adds group to the response, unless that has it or the group has no log.
func (r *recovery) addWaitingGroup(group *survivingGroup) {
	name := clustermap.FormatGroupID(group.record.FirstHash)
	hasName := func(listed *pb.RecoveredGroup) bool { return listed.Name == name }
	if len(group.replicas) == 0 || slices.ContainsFunc(r.response.WaitingGroups, hasName) {
		return
	}
	newest := group.findNewestReplica()
	r.response.WaitingGroups = append(r.response.WaitingGroups,
		&pb.RecoveredGroup{Name: name, SurvivorAddress: newest.node.Address, LastIndex: newest.LastIndex})
}

// mayLackCommits reports whether group has a quorum but no leader, and a named node and one other voter can have
// committed an entry. If the disk of that voter is an older copy, the group resumes without the entry.
func (r *recovery) mayLackCommits(group *survivingGroup) bool {
	voterIDs := clustermap.GetVoterNodeIDs(group.membership)
	isNamed := func(nodeID uint64) bool { return slices.Contains(r.loss.NodeIds, nodeID) }
	completesQuorum := func(voterID uint64) bool {
		return group.hasQuorum(func(nodeID uint64) bool { return nodeID == voterID || r.isLost(nodeID) })
	}
	return slices.ContainsFunc(voterIDs, isNamed) && slices.ContainsFunc(voterIDs, completesQuorum) &&
		!r.hasLostQuorum(group) && r.observed.GetLeaderReport(group.record) == nil
}

// findHistoryStart returns the newest voter of a partition that mayLackCommits, or false if no voter can be elected.
// Every remaining quorum includes that voter, so it has each committed entry that any voter has kept.
func (r *recovery) findHistoryStart(group *survivingGroup) (survivingReplica, bool) {
	voterIDs := clustermap.GetVoterNodeIDs(group.membership)
	isLearner := func(replica survivingReplica) bool { return !slices.Contains(voterIDs, replica.node.Id) }
	voters := survivingGroup{replicas: slices.DeleteFunc(slices.Clone(group.replicas), isLearner)}
	if group.record.FirstHash == clustermap.ControllerID || !r.mayLackCommits(group) || len(voters.replicas) == 0 {
		return survivingReplica{}, false
	}
	newest := voters.findNewestReplica()
	isOtherSurvivor := func(nodeID uint64) bool { return nodeID != newest.node.Id && !r.isLost(nodeID) }
	return newest, !group.hasQuorum(isOtherSurvivor) && group.isElectable(newest)
}

// inspectWaitingGroups adds the groups that continue by themselves once their replicas learn of the loss.
func (r *recovery) inspectWaitingGroups(ctx context.Context) error {
	awaitsLostNode := func(replica survivingReplica) bool {
		return slices.ContainsFunc(r.loss.NodeIds, func(nodeID uint64) bool {
			return clustermap.AwaitsNode(replica.GroupReport, nodeID)
		})
	}
	groups := slices.DeleteFunc(r.collectGroups(), func(group *survivingGroup) bool {
		return r.needsForcing(group) || !r.mayLackCommits(group) && !slices.ContainsFunc(group.replicas, awaitsLostNode)
	})
	for _, group := range groups {
		if err := r.checkAllLogsAreKnown(group); err != nil {
			return err
		}
		r.addWaitingGroup(group)
	}
	return sched.RunConcurrently(r.Runtime, MaxComparisonCount, len(groups), func(index int) error {
		newest, isFound := r.findHistoryStart(groups[index])
		if !isFound {
			return nil
		}
		return r.compareLogWithBucket(ctx, newest.node, groups[index].record)
	})
}

// extendWaitingGroups makes a new history the first thing that each partition that mayLackCommits commits. It precedes
// announceLoss, after which those groups elect leaders.
func (r *recovery) extendWaitingGroups(ctx context.Context) error {
	if err := r.refreshReports(ctx); err != nil {
		return err
	}
	var groups []*forcedGroup
	for _, group := range r.collectGroups() {
		if newest, isFound := r.findHistoryStart(group); isFound && len(r.listSilentHolders(group)) == 0 {
			groups = append(groups, group.newForcedGroup(newest.node))
			r.addWaitingGroup(group) // It may have lost its leader since the inspection.
		}
	}
	return r.sendGroups(ctx, groups, func(ownGroups []*controllerpb.ForcedGroup) *controllerpb.LostNodes {
		return &controllerpb.LostNodes{ExtendedGroups: ownGroups}
	})
}

// resumeWithoutStore ends the wait of the partitions whose replicas have all restarted in a store outage.
func (r *recovery) resumeWithoutStore(ctx context.Context) error {
	for _, group := range r.collectGroups() {
		if slices.ContainsFunc(group.replicas, func(replica survivingReplica) bool { return replica.AwaitsStore }) {
			r.addWaitingGroup(group)
		}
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
