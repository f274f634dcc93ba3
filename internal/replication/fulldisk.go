package replication

import "go.etcd.io/raft/v3/raftpb"

// hasSpaceFor reports whether the log can take the entries of message. A follower drops any others, and
// its leader sends them again. The rest of its space is for votes, snapshots, checkpoints and restarts.
func (g *Group) hasSpaceFor(message *raftpb.Message) bool {
	var size int64
	for _, entry := range message.GetEntries() {
		size += int64(len(entry.GetData()))
	}
	// A rebuild leaves the reserve to the flushes of the node's voters.
	return size == 0 || g.host.options.Log.AdmitEntries(size, !g.isRebuildAppend(message))
}

// isRebuildAppend reports whether message brings this learner a part of the backlog that further parts must follow.
func (g *Group) isRebuildAppend(message *raftpb.Message) bool {
	if message.GetIndex()+uint64(len(message.GetEntries())) >= message.GetCommit() {
		return false
	}
	self := findMember(g.knownMembership, g.replicaID)
	return self != nil && self.IsLearner && g.machine.GetBufferLimit() != 0
}
