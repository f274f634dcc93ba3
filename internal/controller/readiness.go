package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
)

var errJoining = errors.New("the node is new, and waits until every partition has three live replicas")

// CheckMembership returns nil if the node belongs to a cluster, and the rebuild that it may be part of
// has ended.
func (a *Agent) CheckMembership() error {
	record := a.getMap().GetNode(a.nodeID)
	switch {
	case a.clusterID.Load() == 0:
		return errors.New("the node does not belong to a cluster yet; run qcommit init, or start it with --join")
	case record == nil && !a.options.Guard.IsStoreConfirmed():
		return errors.New("the node is not registered yet; only one new address is admitted while the store is down")
	case record == nil:
		return errors.New("the node has not received a cluster map that contains it yet")
	case clustermap.HasLeft(record) && !a.hasRunAsMember.Load():
		return errors.New("the node of this data directory has left the cluster, and a new one is about to join")
	case clustermap.HasLeft(record):
		return nil
	case record.IsJoining || a.HasFormerIdentity():
		return errJoining
	}
	return nil
}

// LocalVoters compares the node's voting replicas with what their groups need.
type LocalVoters struct {
	nodeID   uint64
	host     *shard.Set
	endpoint *channel.Endpoint
	views    *viewStore
}

// CheckReplicas returns nil if every group that depends on this node has it as a voter, and has a leader.
// A group with three other voters does not depend on it, so a node stays ready while it receives the
// replicas of a dead one. It runs on the event loop.
func (v *LocalVoters) CheckReplicas() error {
	groups := v.ListVotingGroups()
	if len(groups) == 0 && v.views.view.Load().controllerAddress == "" {
		return errors.New("the node has no replica and no contact with the controller")
	}
	for _, record := range v.views.getMap().Groups {
		if !slices.Contains(record.TargetNodeIds, v.nodeID) {
			continue
		}
		isRequired := lacksVoters(record) || slices.Contains(listVoters(record.Membership), v.nodeID)
		if isRequired && !slices.Contains(groups, v.host.GetGroup(record.FirstHash)) {
			return fmt.Errorf("group %s: the replica is being rebuilt", clustermap.FormatGroupID(record.FirstHash))
		}
	}
	for _, group := range groups {
		if err := checkVotingGroup(group); err != nil {
			return fmt.Errorf("group %s: %w", clustermap.FormatGroupID(group.ID()), err)
		}
	}
	return nil
}

func checkVotingGroup(group *replication.Group) error {
	switch reason := group.GetStatus().WaitReason; {
	case reason != "":
		return errors.New(reason)
	case group.Leader() == nil:
		return errors.New("this node knows of no leader")
	case group.GetVoterCount() == 1:
		return errors.New("a single voter accepts no write")
	}
	return nil
}

// ListVotingGroups returns the local replicas that are voters. It runs on the event loop.
func (v *LocalVoters) ListVotingGroups() []*replication.Group {
	return slices.DeleteFunc(slices.Clone(v.host.Groups()), func(group *replication.Group) bool {
		return !slices.Contains(listVoters(group.Membership()), v.nodeID) || group.GetStatus().HasLeftGroup
	})
}

// QueryLeaderIndexes asks the leaders of the voting groups for their last log index, and returns the
// answers by group ID.
func (v *LocalVoters) QueryLeaderIndexes(ctx context.Context) (map[uint64]uint64, error) {
	leaders, err := runOnLoop(ctx, v.host, func() (leaders []*clustermap.Node) {
		for _, group := range v.ListVotingGroups() {
			member := group.Leader()
			isListed := func(node *clustermap.Node) bool { return node.Id == member.NodeId }
			if member != nil && !slices.ContainsFunc(leaders, isListed) {
				address := v.host.FindLoop(group.ID()).Connections().GetAddress(member)
				leaders = append(leaders, &clustermap.Node{Id: member.NodeId, Address: address})
			}
		}
		return leaders
	})
	lastIndexes := map[uint64]uint64{}
	for _, report := range v.endpoint.ProbeNodes(ctx, leaders, timeouts.ControllerCall) {
		for _, replica := range report.GetGroups() {
			if replica.IsLeading {
				lastIndexes[replica.FirstHash] = replica.LastIndex
			}
		}
	}
	return lastIndexes, err
}
