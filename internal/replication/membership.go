package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func findMember(membership *rpb.Membership, replicaID uint64) *rpb.Member {
	for _, member := range membership.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

func findMemberByNode(membership *rpb.Membership, nodeID uint64) *rpb.Member {
	for _, member := range membership.Members {
		if member.NodeId == nodeID {
			return member
		}
	}
	return nil
}

// HasQuorum reports whether the voters for which isSelected returns true are a quorum of membership.
func HasQuorum(membership *rpb.Membership, isSelected func(*rpb.Member) bool) bool {
	hasMajorityWithout := func(replicaID uint64) bool {
		voterCount, selectedCount := 0, 0
		for _, member := range membership.GetMembers() {
			if !member.IsLearner && member.ReplicaId != replicaID {
				voterCount++
				if isSelected(member) {
					selectedCount++
				}
			}
		}
		return selectedCount > voterCount/2
	}
	return hasMajorityWithout(membership.GetIncomingReplicaId()) &&
		hasMajorityWithout(membership.GetOutgoingReplicaId())
}

// HasPendingMembership reports whether this leader has proposed a change that is not applied yet.
func (g *Group) HasPendingMembership() bool { return g.reconfigurer.hasPendingChange() }

// getMembershipIndex returns the index of the newest membership known to contain this replica.
func (g *Group) getMembershipIndex() uint64 {
	return max(g.knownMembership.Index, g.metadata.CreationIndex)
}

// ObserveMembership takes note of a committed membership, and deletes a local replica that it excludes. If a
// recovery has forced the group without this node, the replica can have the only copy of a commit. The node then
// stops with ErrRevoked, after which it keeps a log with unpublished entries.
func (s *GroupSet) ObserveMembership(groupID uint64, membership *rpb.Membership) {
	g := s.groups[groupID]
	switch {
	case g == nil || membership.GetIndex() <= g.knownMembership.Index || membership.Index < g.metadata.CreationIndex:
	case findMember(membership, g.replicaID) != nil:
		g.knownMembership = membership
	case slices.Contains(membership.LostNodeIds, s.host.NodeID()):
		g.failOnError(fmt.Errorf("%w: a recovery has forced a membership without the node", ErrRevoked))
	default:
		g.tryRemove(membership.Index)
	}
}

// hasAppliedRemoval reports whether the replica has applied a membership that excludes it, because tryRemove had to
// wait. ObserveMembership ignores that membership from then on.
func (g *Group) hasAppliedRemoval() bool {
	return len(g.membership.Members) > 0 && g.membership.Index >= g.getMembershipIndex() &&
		findMember(g.membership, g.replicaID) == nil
}

// tryRemove deletes a replica that the membership at index excludes. It first lets the replica apply its committed
// entries before index, because a group that one of them creates counts it as a voter. The callers repeat the attempt.
func (g *Group) tryRemove(index uint64) bool {
	if _, commitIndex := g.log.GetLastCommitted(); g.appliedIndex < min(commitIndex, index) {
		return false
	}
	if !g.options.Verifier.GetState(g.host.Now()).isCurrent() {
		g.isRemovalDeferred = true
		return false // After ErrRevoked the node keeps its log.
	}
	g.remove()
	return true
}

func (g *Group) applyMembership(entry *raftpb.Entry) error {
	if entry.GetIndex() <= g.membership.Index {
		return nil
	}
	change, membership, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	membership.LostNodeIds = g.membership.LostNodeIds
	g.set.ObserveMembership(g.id, membership)
	if g.isClosed {
		return nil
	}
	g.node.ApplyConfChange(change)
	g.setMembership(membership)
	g.excluder.endIfObsolete()
	// raft refuses a snapshot that does not name its recipient.
	g.Checkpoint(g.checkpointIndex, g.checkpointState)
	g.BroadcastCommitIndex()
	return nil
}
