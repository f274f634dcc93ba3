package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// MaxEntryVersion is the newest format of log entries that this binary decodes. Every frame announces it.
const MaxEntryVersion = 5

// HasOldReleasePeer reports whether a peer last ran release 0.3.0 or earlier. Any task may call it.
func (h *Host) HasOldReleasePeer() bool { return h.oldPeerCount.Load() > 0 }

func (h *Host) setOldRelease(p *peer, isOldRelease bool) {
	if isOldRelease && !p.isOldRelease {
		h.oldPeerCount.Add(1)
	} else if !isOldRelease && p.isOldRelease {
		h.oldPeerCount.Add(-1)
	}
	p.isOldRelease = isOldRelease
}

// canDecode reports whether p can decode the entries of message. A node with an older binary that
// joins the group, or was downgraded, gets no newer entry. It catches up from the next checkpoint, if it
// can restore that.
func (g *Group) canDecode(p *peer, message *raftpb.Message) bool {
	if p.maxEntryVersion >= MaxEntryVersion {
		return true
	}
	if p.maxEntryVersion < jointEntryVersion && g.needsJointSupport(message) {
		return false
	}
	if message.GetType() == raftpb.MsgSnap {
		return g.machine.GetCheckpointVersion() <= max(1, p.maxEntryVersion)
	}
	return !slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
		return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 &&
			g.machine.GetEntryVersion(entry.GetData()) > max(1, p.maxEntryVersion)
	})
}

// needsJointSupport reports whether the recipient of message would apply a joint configuration. A new learner skips the
// membership changes before its first snapshot, and an idle group never discards them.
func (g *Group) needsJointSupport(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgSnap {
		return len(message.GetSnapshot().GetMetadata().GetConfState().GetVotersOutgoing()) > 0
	}
	recipient := findMember(g.membership, message.GetTo())
	isNewLearner := recipient.GetIsLearner() && g.isInTarget(recipient.NodeId)
	return slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
		return entry.GetType() == raftpb.EntryConfChangeV2 && (!isNewLearner || entry.GetIndex() >= g.membership.Index)
	})
}
