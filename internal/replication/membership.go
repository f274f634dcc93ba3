package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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

// HasSurplusVoter reports whether a move has yet to remove the replaced voter. A Fork must wait for that: the
// voter can be removed before it applies the entry, and the child would then count a replica that never exists.
func (g *Group) HasSurplusVoter() bool { return g.GetVoterCount() > len(g.target.Nodes) }

// HasPendingMembership reports whether this leader has proposed a change that is not applied yet.
func (g *Group) HasPendingMembership() bool { return g.reconfigurer.hasPendingChange() }

// getMembershipIndex returns the index of the newest membership known to contain this replica.
func (g *Group) getMembershipIndex() uint64 {
	return max(g.knownMembership.Index, g.metadata.CreationIndex)
}

// ObserveMembership takes note of a committed membership, and deletes a local replica that it excludes.
func (h *Host) ObserveMembership(groupID uint64, membership *rpb.Membership) {
	g := h.groups[groupID]
	switch {
	case g == nil || membership.GetIndex() <= g.knownMembership.Index || membership.Index < g.metadata.CreationIndex:
	case findMember(membership, g.replicaID) == nil:
		g.remove()
	default:
		g.knownMembership = membership
	}
}

// proposeChange changes one member. The entry carries the whole resulting membership, so that a
// checkpoint can hold a membership newer than its index and replay can skip older changes.
func (g *Group) proposeChange(changeType raftpb.ConfChangeType, member *rpb.Member) {
	members := slices.DeleteFunc(slices.Clone(g.membership.Members), func(other *rpb.Member) bool {
		return other.ReplicaId == member.ReplicaId
	})
	if changeType != raftpb.ConfChangeRemoveNode {
		members = append(members, &rpb.Member{
			ReplicaId: member.ReplicaId, NodeId: member.NodeId, Address: member.Address,
			IsLearner: changeType == raftpb.ConfChangeAddLearnerNode,
		})
	}
	change := &raftpb.ConfChange{
		Type: &changeType, NodeId: new(member.ReplicaId), Context: encode(&rpb.Membership{Members: members}),
	}
	if g.CanPropose() && g.node.ProposeConfChange(change) == nil {
		g.proposedIndex++
		g.reconfigurer.changeIndex = g.proposedIndex
		g.logger.Info("proposed a membership change", "type", changeType.String(), "address", member.Address)
	}
}

func (g *Group) applyMembership(entry *raftpb.Entry) {
	if entry.GetIndex() <= g.membership.Index {
		return
	}
	change, membership := &raftpb.ConfChange{}, &rpb.Membership{}
	if !g.failOnError(proto.Unmarshal(entry.GetData(), change)) ||
		!g.failOnError(membership.UnmarshalVT(change.GetContext())) {
		return
	}
	membership.Index = entry.GetIndex()
	g.host.ObserveMembership(g.id, membership)
	if g.isClosed {
		return
	}
	g.node.ApplyConfChange(change)
	g.setMembership(membership)
	// raft refuses a snapshot that does not name its recipient.
	g.Checkpoint(g.checkpointIndex, g.checkpointState)
	g.BroadcastCommitIndex()
}

// ForcedGroup describes a group that ForceMembership changed.
type ForcedGroup struct {
	GroupID uint64
	// LastIndex is the end of the survivor's log. Later entries of the lost replicas are gone.
	LastIndex uint64
}

// ForceMembership makes this node the only voter of each group that has lost its quorum with
// lostNodeIDs. Among several surviving voters, the first one does so. The newest known membership
// decides, because the survivor's log can lack it.
func (h *Host) ForceMembership(lostNodeIDs []uint64) []ForcedGroup {
	var forced []ForcedGroup
	for _, g := range h.sortedGroups {
		voters := slices.DeleteFunc(slices.Clone(g.knownMembership.Members), (*rpb.Member).GetIsLearner)
		survivors := slices.DeleteFunc(slices.Clone(voters), func(member *rpb.Member) bool {
			return slices.Contains(lostNodeIDs, member.NodeId)
		})
		isEmpty := len(g.membership.Members) == 0
		if isEmpty || len(survivors) == 0 || len(survivors) > len(voters)/2 || survivors[0].ReplicaId != g.replicaID {
			continue
		}
		g.process()
		lastIndex := g.getLogEnd().index
		index, term := max(lastIndex, g.knownMembership.Index)+1, g.term+1
		var entries []*raftpb.Entry
		for next := lastIndex + 1; next <= index; next++ {
			entries = append(entries, &raftpb.Entry{Index: new(next), Term: &term})
		}
		// The membership is stored first. With the old one, the whole log must never count as committed.
		g.setMembership(&rpb.Membership{Index: index, Members: survivors[:1]})
		g.Checkpoint(g.checkpointIndex, g.checkpointState)
		g.log.Append(&raftpb.HardState{Term: &term, Vote: new(raft.None), Commit: &index}, entries)
		g.close()
		h.loadGroup(g.log)
		g.logger.Warn("forced a membership with one voter", "last_index", lastIndex)
		forced = append(forced, ForcedGroup{GroupID: g.id, LastIndex: lastIndex})
	}
	for _, nodeID := range lostNodeIDs {
		h.MarkNodeRemoved(nodeID)
	}
	return forced
}
