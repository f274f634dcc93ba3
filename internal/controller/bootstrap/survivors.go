package bootstrap

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/replication"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// survivingReplica is a replica with a log on a node that answers. It need not be a voter.
type survivingReplica struct {
	*controllerpb.GroupReport
	node *clustermap.Node
}

// survivingGroup is what the answering nodes have of one group.
type survivingGroup struct {
	record *clustermap.Group
	// membership is the newest committed one that any of them knows.
	membership *rpb.Membership
	replicas   []survivingReplica
}

// forcedGroup is a group that continues from the replica on node.
type forcedGroup struct {
	*controllerpb.ForcedGroup
	node *clustermap.Node
}

func (r *recovery) isLost(nodeID uint64) bool {
	node := r.clusterMap.GetNode(nodeID)
	return slices.Contains(r.loss.NodeIds, nodeID) || node != nil && clustermap.IsExcluded(node)
}

// isSilent is false for a node that has joined during the last probes.
func (r *recovery) isSilent(nodeID uint64) bool {
	isNew := r.clusterMap.GetNode(nodeID) != nil && !r.probedNodeIDs[nodeID]
	return !isNew && !r.isLost(nodeID) && r.observed.GetNodeReport(nodeID) == nil
}

// collectGroups returns the groups in the order of the map.
func (r *recovery) collectGroups() (groups []*survivingGroup) {
	groupsByID := map[uint64]*survivingGroup{}
	for _, record := range r.clusterMap.Groups {
		groupsByID[record.FirstHash] = &survivingGroup{record: record, membership: record.Membership}
		groups = append(groups, groupsByID[record.FirstHash])
	}
	for _, node := range r.listAnsweringNodes() {
		for _, report := range r.observed.GetNodeReport(node.Id).Groups {
			group := groupsByID[report.FirstHash]
			if group == nil {
				continue
			}
			for _, membership := range []*rpb.Membership{report.Membership, report.UnappliedMembership} {
				if replication.CompareMemberships(membership, group.membership) > 0 {
					group.membership = membership
				}
			}
			if report.LastIndex > 0 {
				group.replicas = append(group.replicas, survivingReplica{report, node})
			}
		}
	}
	return groups
}

// hasQuorum reports whether the voters on the nodes for which isAvailable returns true are a quorum.
func (g *survivingGroup) hasQuorum(isAvailable func(nodeID uint64) bool) bool {
	return replication.HasQuorum(g.membership, func(member *rpb.Member) bool { return isAvailable(member.NodeId) })
}

func (g *survivingGroup) hasReplica(nodeID uint64) bool {
	return slices.ContainsFunc(g.replicas, func(replica survivingReplica) bool { return replica.node.Id == nodeID })
}

// isElectable reports whether replica is a voter whose log can have the entry of the membership. No other gets votes.
func (g *survivingGroup) isElectable(replica survivingReplica) bool {
	return slices.Contains(clustermap.GetVoterNodeIDs(g.membership), replica.node.Id) &&
		replica.LastIndex >= g.membership.GetIndex() && replica.LastTerm >= g.membership.GetTerm()
}

func (r *recovery) hasLostQuorum(group *survivingGroup) bool {
	return !group.hasQuorum(func(nodeID uint64) bool { return !r.isLost(nodeID) })
}

// waitsForLostVoter reports whether the other voters' nodes run and are a quorum, but too few of them have a log, or
// none isElectable. Voters that only wait in their rejoin check continue when they learn of the loss.
func (r *recovery) waitsForLostVoter(group *survivingGroup) bool {
	voterIDs := clustermap.GetVoterNodeIDs(group.membership)
	canElect := group.hasQuorum(group.hasReplica) && slices.ContainsFunc(group.replicas, group.isElectable)
	return slices.ContainsFunc(voterIDs, r.isLost) && !slices.ContainsFunc(voterIDs, r.isSilent) &&
		!r.hasLostQuorum(group) && !canElect && r.observed.GetLeaderReport(group.record) == nil
}

func (r *recovery) needsForcing(group *survivingGroup) bool {
	return r.hasLostQuorum(group) || r.waitsForLostVoter(group)
}

// findNewestReplica orders the logs as Raft's vote rule does, so the result has every committed entry of the others.
func (g *survivingGroup) findNewestReplica() survivingReplica {
	return slices.MaxFunc(g.replicas, func(a, b survivingReplica) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex),
			cmp.Compare(a.Depth, b.Depth))
	})
}

// chooseSurvivor describes how group continues. forced is nil if it has no usable replica.
func (r *recovery) chooseSurvivor(
	ctx context.Context, group *survivingGroup,
) (recovered *pb.RecoveredGroup, forced *forcedGroup, err error) {
	recovered = &pb.RecoveredGroup{Name: clustermap.FormatGroupID(group.record.FirstHash)}
	if err := r.checkAllLogsAreKnown(group); err != nil {
		return nil, nil, err
	}
	var newest survivingReplica
	err = channel.NewRefusal("no surviving node has a replica of group %s; %s", recovered.Name, r.getFromBucketAdvice())
	if len(group.replicas) > 0 {
		newest = group.findNewestReplica()
		err = r.compareWithBucket(ctx, newest.node, group.record, newest.GroupReport)
	}
	hasVoter := len(slices.DeleteFunc(clustermap.GetVoterNodeIDs(group.membership), r.isLost)) > 0
	if !hasVoter && grpcstatus.Code(err) == codes.FailedPrecondition {
		return recovered, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	recovered.SurvivorAddress, recovered.LastIndex = newest.node.Address, newest.LastIndex
	return recovered, group.newForcedGroup(newest.node), nil
}

func (g *survivingGroup) newForcedGroup(node *clustermap.Node) *forcedGroup {
	forced := &forcedGroup{node: node, ForcedGroup: &controllerpb.ForcedGroup{
		FirstHash: g.record.FirstHash, HighestIndex: g.membership.GetIndex(),
	}}
	for _, replica := range g.replicas {
		forced.HighestTerm = max(forced.HighestTerm, replica.Term)
		forced.HighestIndex = max(forced.HighestIndex, replica.LastIndex)
	}
	return forced
}
