package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A replica also learns of committed entries outside raft: of membership changes from reports and the cluster map,
// and of splits from snapshots.

func (g *Group) containsEntry(term, index uint64) bool {
	storedTerm, err := g.log.Term(index)
	return err == nil && storedTerm == term
}

// commitEntry raises the commit index to index, which must be committed and in the log. It does nothing while raft
// has changes that the log lacks, so the caller repeats it.
func (g *Group) commitEntry(index uint64) {
	status := g.node.BasicStatus()
	if index <= status.GetCommit() || status.RaftState == raft.StateLeader || g.node.HasReady() {
		return
	}
	g.failOnError(g.node.Step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &status.Lead, Term: new(status.GetTerm()), Commit: &index,
	}))
	g.Wake()
}

// commitKnownMembership needs no leader. Without it, the replica with the longest log could be a learner in its
// applied membership, or need the vote of one, and the group would never elect a leader.
func (g *Group) commitKnownMembership() {
	known := g.knownMembership
	if known.Index > g.membership.Index && !g.rejoinCheck.IsPending() && g.containsEntry(known.Term, known.Index) {
		g.commitEntry(known.Index)
	}
}

// reachesKnownMembership reports whether a log can contain the entry of the newest known membership. raft's own
// comparison of logs does not imply that, because Group.SplitEmpty creates voters without their acknowledged entries.
func (g *Group) reachesKnownMembership(candidate logEnd) bool {
	return candidate.index >= g.getMembershipIndex() && candidate.term >= g.knownMembership.Term
}
