package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// MaxEntryVersion is the newest format of log entries that this binary decodes. Every frame announces it.
const MaxEntryVersion = 4

// canDecode reports whether p can decode the entries of message. A node with an older binary that
// joins the group, or was downgraded, gets no newer entry. It catches up from the next checkpoint, if it
// can restore that.
func (g *Group) canDecode(p *peer, message *raftpb.Message) bool {
	if p.maxEntryVersion >= MaxEntryVersion {
		return true
	}
	if message.GetType() == raftpb.MsgSnap {
		return g.machine.GetCheckpointVersion() <= max(1, p.maxEntryVersion)
	}
	return !slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
		return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 &&
			g.machine.GetEntryVersion(entry.GetData()) > max(1, p.maxEntryVersion)
	})
}
