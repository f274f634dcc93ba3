package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// MaxEntryVersion is the newest format of log entries that this binary decodes. Every frame announces it.
const MaxEntryVersion = 3

// VersionedStateMachine is implemented by a StateMachine that has entries of a version above 1.
type VersionedStateMachine interface {
	// GetEntryVersion returns the format version of an entry. data is not empty.
	GetEntryVersion(data []byte) uint32
	// GetCheckpointVersion returns the entry version that a node must decode to restore the checkpoint.
	GetCheckpointVersion() uint32
}

// SupportsEntryVersion reports whether the last frame from each member's node announced version.
func (g *Group) SupportsEntryVersion(version uint32) bool {
	return !slices.ContainsFunc(g.membership.Members, func(member *rpb.Member) bool {
		return member.NodeId != g.host.nodeID && g.host.getMemberPeer(member).maxEntryVersion < version
	})
}

// canDecode reports whether p can decode the entries of message. A node with an older binary that
// joins the group, or was downgraded, gets no newer entry. It catches up from the next checkpoint, if it
// can restore that.
func (g *Group) canDecode(p *peer, message *raftpb.Message) bool {
	if p.maxEntryVersion >= MaxEntryVersion {
		return true
	}
	machine, isVersioned := g.machine.(VersionedStateMachine)
	if isVersioned && message.GetType() == raftpb.MsgSnap {
		return machine.GetCheckpointVersion() <= max(1, p.maxEntryVersion)
	}
	return !isVersioned || !slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
		return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 && machine.GetEntryVersion(entry.GetData()) > max(1, p.maxEntryVersion)
	})
}
