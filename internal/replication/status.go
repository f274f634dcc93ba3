package replication

import (
	"cmp"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// GroupStatus is a replica's view of its group.
type GroupStatus struct {
	Term, AppliedIndex, LastIndex, LastTerm uint64
	// UnappliedMembership is nil unless the replica knows a committed membership that it has not applied.
	UnappliedMembership *rpb.Membership
	// WaitReason explains why the replica does not take part in its group. It is empty if it does.
	WaitReason string
	// AwaitedNodeIDs lists the silent voters without which the replica continues only if they are declared lost.
	AwaitedNodeIDs []uint64
	// IsExclusionChanging is true while the start or the end of an exclusion is incomplete.
	IsExclusionChanging bool
	// HasLeftGroup is true for a removed replica that the node has yet to delete.
	HasLeftGroup bool
	// IsLoading is the result of StateLoader.IsLoading.
	IsLoading bool
	// LaggingNodeIDs lists, on the leader, the members that lag, are loading or are out of contact.
	LaggingNodeIDs []uint64
	// DisconnectedNodeIDs lists, on any replica, the members that are out of contact for timeouts.MemberDisconnection.
	DisconnectedNodeIDs []uint64
	// UnreadyNodeIDs lists, on the leader, the followers to which it would not transfer the leadership for balance.
	UnreadyNodeIDs []uint64
	// FullNodeIDs lists, on a blocked leader, the full voters that its quorum needs.
	FullNodeIDs []uint64
}

// MayServe reports whether the replica has passed its rejoin check with a log that is not behind the bucket.
func (g *Group) MayServe() bool {
	return !g.rejoinCheck.IsPending() && g.machine.IsReady() || g.isLoading()
}

// GetStatus returns the replica's view of its group.
func (g *Group) GetStatus() GroupStatus {
	status := GroupStatus{
		Term: g.term, AppliedIndex: g.appliedIndex, LastIndex: g.getLogEnd().index,
		WaitReason:          cmp.Or(g.rejoinCheck.describeWait(), g.excluder.describeWait()),
		IsExclusionChanging: g.excluder.isChanging(),
	}
	status.IsLoading, status.LastTerm = g.isLoading(), g.getLogEnd().term
	status.HasLeftGroup = g.isRemovalDeferred
	for _, voter := range g.rejoinCheck.listAwaitedVoters() {
		status.AwaitedNodeIDs = append(status.AwaitedNodeIDs, voter.NodeId)
	}
	if CompareMemberships(g.knownMembership, g.membership) > 0 {
		status.UnappliedMembership = g.knownMembership
	}
	for _, member := range g.membership.Members {
		if f := g.followers.byReplicaID[member.ReplicaId]; f != nil && (!f.isCurrent || f.isLoading) {
			status.LaggingNodeIDs = append(status.LaggingNodeIDs, member.NodeId)
		}
		p := g.host.FindPeer(member.NodeId)
		if p != nil && p.GetTimeWithoutContact(g.host.Now()) > timeouts.MemberDisconnection {
			status.DisconnectedNodeIDs = append(status.DisconnectedNodeIDs, member.NodeId)
		}
		if g.isLeading && member.ReplicaId != g.replicaID &&
			(!g.reconfigurer.couldLead(member) || g.host.GetMemberPeer(member).Health.IsWorse) {
			status.UnreadyNodeIDs = append(status.UnreadyNodeIDs, member.NodeId)
		}
	}
	if g.IsBlocked() {
		status.FullNodeIDs, _ = g.inspectFullVoters(status.LastIndex)
	}
	return status
}
