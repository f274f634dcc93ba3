package replication

import (
	"fmt"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func getRemovalKey(groupID uint64) string { return fmt.Sprintf("removal/%016x", groupID) }

// getRemovalMembership returns the membership for which the node has last deleted a replica of the group, or nil. The
// node's reports have it in place of that log: its voters may have committed entries without the recipient's.
func (s *GroupSet) getRemovalMembership(groupID uint64) *rpb.Membership {
	data, membership := s.options.Log.GetMetadata(getRemovalKey(groupID)), &rpb.Membership{}
	if data == nil || membership.UnmarshalVT(data) != nil {
		return nil
	}
	return membership
}

// hasAppliedRemoval reports whether the replica has applied a membership that excludes it, because tryRemove had to
// wait. ObserveMembership ignores that membership from then on.
func (g *Group) hasAppliedRemoval() bool {
	return len(g.membership.Members) > 0 && g.membership.Index >= g.getMembershipIndex() &&
		findMember(g.membership, g.replicaID) == nil
}

// tryRemove is the only deletion of a replica, which the committed membership must exclude. It stops the node with
// ErrDivergedLog if the log may be the last copy of a commit.
//
// It first lets the replica apply its committed entries before membership, because a group that one of them creates
// counts it as a voter. The callers repeat the attempt.
func (g *Group) tryRemove(membership *rpb.Membership) bool {
	if _, commitIndex := g.log.GetLastCommitted(); g.appliedIndex < min(commitIndex, membership.Index) {
		return false
	}
	if !g.options.Verifier.GetState(g.host.Now()).isCurrent() {
		g.isRemovalDeferred = true
		return false // After ErrRevoked the node keeps its log.
	}
	if !ContinuesLog(membership, g.log) && g.machine.HasUnflushedWrites() {
		end := g.getLogEnd()
		g.failOnError(fmt.Errorf("%w: it ends at index %d in term %d, and the membership at index %d in term %d "+
			"does not continue it", ErrDivergedLog, end.index, end.term, membership.Index, membership.Term))
		return false
	}
	g.logger.Info("removing the replica")
	g.close()
	g.options.Log.SetMetadata(getRemovalKey(g.id), encode(membership))
	g.log.Delete()
	g.set.setGroup(g.id, nil)
	g.options.Table.releaseGroup(g.id)
	return true
}
