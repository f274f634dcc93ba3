package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/node/rollback"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// refreshReports probes the nodes that have answered so far, and those that have joined since.
func (r *recovery) refreshReports(ctx context.Context) error {
	nodes, reports := r.listAnsweringNodes(), map[uint64]*controllerpb.NodeReport{}
	for _, node := range r.Cluster.GetMap().Nodes {
		if !r.probedNodeIDs[node.Id] && clustermap.OccupiesAddress(node) {
			nodes, r.probedNodeIDs[node.Id] = append(nodes, node), true
		}
	}
	for index, report := range r.Endpoint.ProbeNodes(ctx, nodes, timeouts.LossProbe) {
		if report == nil {
			return fmt.Errorf("node %s has stopped answering", nodes[index].Address)
		}
		reports[nodes[index].Id] = report
	}
	r.clusterMap, r.observed = r.Cluster.ObserveReports(reports)
	return nil
}

// revokeLostNodes makes the lost nodes retire at their next start. They may have started during the inspection.
func (r *recovery) revokeLostNodes(ctx context.Context) error {
	if err := r.lossRequest.CheckNodesAreStopped(ctx); err != nil {
		return err
	}
	r.hasChanges = true
	for index, id := range r.loss.NodeIds {
		// A late revocation can reach a running node. The other named nodes then have all commits, and must remain.
		if index > 0 {
			if err := r.lossRequest.VerifyRecord(ctx); err != nil {
				return fmt.Errorf("node %016x may have started, and was not revoked: %w", id, err)
			}
		}
		if err := rollback.RevokeNode(ctx, r.Guard, id); err != nil {
			return fmt.Errorf("revoke the disk of node %016x: %w", id, err)
		}
	}
	return nil
}

// announceLoss makes all other nodes ignore the lost ones, which may then start.
func (r *recovery) announceLoss(ctx context.Context) error {
	defer r.lossRequest.Delete(context.WithoutCancel(ctx))
	nodes := r.listAnsweringNodes()
	return sched.RunConcurrently(r.Runtime, channel.MaxCallConcurrency, len(nodes), func(index int) error {
		return r.sendLoss(ctx, nodes[index], r.loss)
	})
}

func (r *recovery) sendLoss(ctx context.Context, node *clustermap.Node, loss *controllerpb.LostNodes) error {
	request := &channel.Message{ToNodeId: node.Id, Content: &controllerpb.ControlMessage_ForceGroups{ForceGroups: loss}}
	if _, err := r.Endpoint.Call(ctx, node.Address, request, timeouts.OperatorRequest); err != nil {
		return fmt.Errorf("apply the loss on node %s: %w", node.Address, err)
	}
	return nil
}

// waitForElections lets the groups that have waited for a lost voter apply their splits. Those can create the
// replicas that other groups lack, which then keep their history.
func (r *recovery) waitForElections(ctx context.Context) error {
	r.response.Groups = nil
	for deadline := r.Runtime.Elapsed() + timeouts.LateVoter; r.Runtime.Elapsed() < deadline; {
		if err := r.refreshReports(ctx); err != nil || !slices.ContainsFunc(r.collectGroups(), r.waitsForLostVoter) {
			return err
		}
		if err := sched.Sleep(ctx, r.Runtime, timeouts.AbandonmentStepInterval); err != nil {
			return err
		}
	}
	return nil
}

// forceGroups repeats the inspection until the forced groups have resumed, because a split among their unapplied
// entries creates another group with the lost members.
func (r *recovery) forceGroups(ctx context.Context) error {
	for deadline := time.Duration(0); ; {
		if err := runRecoverySteps(ctx, r.refreshReports, r.inspectGroups, r.sendForcedGroups); err != nil {
			return err
		}
		// The first inspection takes longer with each partition, and precedes every resumption.
		deadline = cmp.Or(deadline, r.Runtime.Elapsed()+timeouts.RecoveryResumption)
		pending, err := r.findResumingGroup()
		if len(r.forcedGroups) > 0 {
			pending = r.clusterMap.GetGroup(r.forcedGroups[0].FirstHash)
		}
		if err != nil || pending == nil {
			return err
		}
		if r.Runtime.Elapsed() > deadline {
			return fmt.Errorf("group %s did not resume within %s; qcommit status names the cause",
				clustermap.FormatGroupID(pending.FirstHash), timeouts.RecoveryResumption)
		}
		if err := sched.Sleep(ctx, r.Runtime, timeouts.AbandonmentStepInterval); err != nil {
			return err
		}
	}
}

func (r *recovery) sendForcedGroups(ctx context.Context) error {
	return r.sendGroups(ctx, r.forcedGroups, func(ownGroups []*controllerpb.ForcedGroup) *controllerpb.LostNodes {
		return &controllerpb.LostNodes{NodeIds: r.loss.NodeIds, ForcedGroups: ownGroups}
	})
}

// sendGroups reserves a generation, and sends it to each node that continues any of groups, in the result of newLoss.
func (r *recovery) sendGroups(
	ctx context.Context, groups []*forcedGroup,
	newLoss func(ownGroups []*controllerpb.ForcedGroup) *controllerpb.LostNodes,
) error {
	if len(groups) == 0 {
		return nil
	}
	generation, err := r.Ownership.ReserveGeneration(ctx)
	for _, node := range r.listAnsweringNodes() {
		var ownGroups []*controllerpb.ForcedGroup
		for _, group := range groups {
			if group.node.Id == node.Id {
				ownGroups = append(ownGroups, group.ForcedGroup)
			}
		}
		if err == nil && len(ownGroups) > 0 {
			loss := newLoss(ownGroups)
			loss.Generation = generation
			err = r.sendLoss(ctx, node, loss)
		}
	}
	return err
}

// findResumingGroup returns a forced group that has yet to apply its log or to publish its generation, or nil.
func (r *recovery) findResumingGroup() (*clustermap.Group, error) {
	for _, group := range r.collectGroups() {
		switch leader := r.observed.GetLeaderReport(group.record); {
		case leader == nil && len(group.membership.GetMembers()) == 1 && group.hasQuorum(group.hasReplica):
			return group.record, nil
		case !leader.GetHasUnpublishedGeneration():
		case leader.Divergence != "" || leader.BucketGap != "":
			return nil, channel.NewRefusal("partition %016x cannot publish its state: %s%s; %s",
				group.record.FirstHash, leader.Divergence, leader.BucketGap, r.getFromBucketAdvice())
		default:
			return group.record, nil
		}
	}
	return nil, nil
}

func (r *recovery) recordLoss(ctx context.Context) error {
	generation, err := r.Ownership.ReserveGeneration(ctx)
	if err != nil {
		return err
	}
	r.loss.MapEpoch = max(r.loss.MapEpoch, clustermap.GetRecoveryEpoch(generation))
	request := &channel.Message{Content: &controllerpb.ControlMessage_RecordLoss{RecordLoss: r.loss}}
	_, err = r.Cluster.CallLeader(ctx, request, timeouts.OperatorRequest)
	return err
}
