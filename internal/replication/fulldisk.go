package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A leader is blocked if its quorum needs a voter that has no space for the entries that it lacks. Nothing frees that
// space, because a replica discards only entries whose manifest is published, and a manifest needs a committed edit.
// The leader therefore proposes nothing until its log is committed, which takes free space or another voter.

// uncommittedSnapshotContext marks the snapshot by which a blocked leader of release 0.4.0 tries to commit its log.
const uncommittedSnapshotContext = "uncommitted"

// blockage detects a blocked leader, in one term.
type blockage struct {
	isBlocked bool
	// hasCommittedEntry is true if an entry of the term had committed before, which raft's ReadIndex requires.
	hasCommittedEntry bool
	// matchSum adds the indexes that the other voters have synced. stalledSince is 0, or the time since which it
	// is unchanged beside a full voter.
	matchSum     uint64
	stalledSince time.Duration
}

// IsBlocked reports whether this replica is a blocked leader. IsLeading is false then.
func (g *Group) IsBlocked() bool { return g.blockage.isBlocked }

// canConfirmReads reports whether raft's ReadIndex can complete without a further commit.
func (g *Group) canConfirmReads() bool { return g.isLeading || g.blockage.hasCommittedEntry }

// detectBlockage runs on each tick of a leader. After timeouts.Barrier without progress, its requests fail anyway.
func (g *Group) detectBlockage() {
	b, lastIndex := &g.blockage, g.getLogEnd().index
	isWaiting := g.appliedIndex < lastIndex && g.appliedIndex == g.node.BasicStatus().GetCommit()
	if b.isBlocked || !isWaiting || g.machine.GetBufferLimit() == 0 {
		b.stalledSince = 0
		return
	}
	switch fullNodeIDs, matchSum := g.inspectFullVoters(lastIndex); {
	case len(fullNodeIDs) == 0:
		b.stalledSince = 0
	case b.stalledSince == 0 || matchSum != b.matchSum:
		b.matchSum, b.stalledSince = matchSum, g.host.Now()
	case g.host.Now()-b.stalledSince >= timeouts.Barrier && (!g.isLeading || g.proposedIndex <= lastIndex):
		g.logger.Warn("the quorum needs a voter that has no space for the log; commits and flushes wait until it has "+
			"space or another voter returns", "applied_index", g.appliedIndex, "last_index", lastIndex)
		b.isBlocked, b.hasCommittedEntry = true, g.isLeading
		g.setLeading(false)
		g.proposedIndex = lastIndex
	}
}

func (g *Group) endBlockage() {
	wasBlocked := g.IsBlocked()
	g.blockage = blockage{}
	if wasBlocked {
		g.failBarriers()
	}
}

// mayStoreMessage is false for entries that the log has no space for, which their leader sends again. The rest of its
// space is for votes, snapshots, checkpoints and restarts. It is also false for a snapshot of uncommitted entries.
func (g *Group) mayStoreMessage(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgSnap {
		return string(message.GetContext()) != uncommittedSnapshotContext
	}
	var size int64
	for _, entry := range message.GetEntries() {
		size += int64(len(entry.GetData()))
	}
	if size == 0 {
		return true
	}
	// Elections and the flushes of other groups need the reserve, so it takes no entries that more must follow.
	reachesCommitIndex := message.GetIndex()+uint64(len(message.GetEntries())) >= message.GetCommit()
	return g.host.AdmitEntries(size, reachesCommitIndex || g.machine.GetBufferLimit() == 0)
}

// inspectFullVoters returns the nodes of the full voters that lack the end of a leader's log, unless the other voters
// are a quorum. matchSum is the value for blockage.matchSum.
func (v *memberView) inspectFullVoters(lastIndex uint64) (nodeIDs []uint64, matchSum uint64) {
	availableIDs := []uint64{v.replicaID}
	v.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		voter := findMember(v.membership, replicaID)
		if voter == nil || voter.IsLearner || replicaID == v.replicaID {
			return
		}
		matchSum += progress.Match
		switch p := v.host.GetMemberPeer(voter); {
		case progress.Match >= lastIndex, p.IsLive(v.host.Now()) && !p.IsFull():
			availableIDs = append(availableIDs, replicaID)
		case p.IsLive(v.host.Now()):
			nodeIDs = append(nodeIDs, voter.NodeId)
		}
	})
	if HasQuorum(v.membership, func(voter *rpb.Member) bool { return slices.Contains(availableIDs, voter.ReplicaId) }) {
		return nil, matchSum
	}
	return nodeIDs, matchSum
}
