package replication

import (
	"cmp"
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

// isNewMembership reports whether membership follows the known one, and does not precede the creation of the replica.
func (g *Group) isNewMembership(membership *rpb.Membership) bool {
	known := g.knownMembership
	term := cmp.Or(known.Term, g.getLogEnd().term, g.metadata.CreationTerm)
	return CompareMemberships(membership, &rpb.Membership{Term: term, Index: known.Index}) > 0 &&
		CompareMemberships(membership, &rpb.Membership{Term: term, Index: g.metadata.CreationIndex}) >= 0
}

// ObserveMembership takes note of a committed membership, and deletes a local replica that it excludes. If a
// recovery has forced the group without this node, the replica can have the only copy of a commit. The node then
// stops with ErrRevoked, after which it keeps a log with unpublished entries.
func (s *GroupSet) ObserveMembership(groupID uint64, membership *rpb.Membership) {
	g := s.groups[groupID]
	switch {
	case g == nil || !g.isNewMembership(membership):
	case findMember(membership, g.replicaID) != nil:
		g.knownMembership = membership
	case slices.Contains(membership.LostNodeIds, s.host.NodeID()):
		g.failOnError(fmt.Errorf("%w: a recovery has forced a membership without the node", ErrRevoked))
	default:
		g.tryRemove(membership)
	}
}

func (g *Group) applyMembership(entry *raftpb.Entry) error {
	if entry.GetIndex() <= g.membership.Index {
		return nil
	}
	change, membership, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	g.set.ObserveMembership(g.id, inheritRecoveries(membership, g.membership))
	if !g.isRunning() {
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
