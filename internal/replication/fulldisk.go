package replication

import "go.etcd.io/raft/v3/raftpb"

// hasSpaceFor reports whether the log can take the entries of message. A follower drops any others, and
// its leader sends them again. The rest of its space is for votes, snapshots, checkpoints and restarts.
func (g *Group) hasSpaceFor(message *raftpb.Message) bool {
	var size int64
	for _, entry := range message.GetEntries() {
		size += int64(len(entry.GetData()))
	}
	return size == 0 || g.host.options.Log.AdmitEntries(size, g.mayUseReserve(message))
}

// mayUseReserve is false if message has a part of the backlog that further parts must follow. Elections and flushes
// need the reserve, and a blocked leader drains without that part.
func (g *Group) mayUseReserve(message *raftpb.Message) bool {
	return message.GetIndex()+uint64(len(message.GetEntries())) >= message.GetCommit() ||
		g.machine.GetBufferLimit() == 0
}
