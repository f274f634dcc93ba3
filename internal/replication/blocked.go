package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A leader is blocked if its quorum needs a voter that has no space for the entries that it lacks. The leader stops
// leading until its whole log is committed, and its state machine offers that voter a snapshot of the log's end.
//
// That snapshot covers uncommitted entries, and its installation commits them: the last one has the leader's term, and
// the recipient, which accepts the snapshot only in that term, completes a quorum that has synced it.

// snapshotOfferInterval separates the repetitions of a snapshot, each of which can take space in the WAL's reserve.
const snapshotOfferInterval = 500 * time.Millisecond

// uncommittedContext marks the snapshot of a blocked leader.
const uncommittedContext = "uncommitted"

// blockage detects a blocked leader, in one term.
type blockage struct {
	isBlocked bool
	// matchSum adds the indexes that the other voters have synced. stalledSince is 0, or the time since which it
	// is unchanged beside a full voter.
	matchSum     uint64
	stalledSince time.Duration
	nextOfferAt  time.Duration
}

// IsBlocked reports whether this replica is a blocked leader. IsLeading is false then.
func (g *Group) IsBlocked() bool { return g.blockage.isBlocked }

// CanProposeWhileBlocked is CanPropose for a blocked leader.
func (g *Group) CanProposeWhileBlocked() bool {
	status := g.node.BasicStatus()
	return g.IsBlocked() && g.handoverTickCount == 0 && status.RaftState == raft.StateLeader &&
		status.LeadTransferee == raft.None
}

// isFull is also true if the buffer has space, but less than one append needs.
func (p *peer) isFull() bool {
	return p.bufferFill > maxCatchUpFill || p.health.impairments&ImpairedLog != 0
}

// getMatchIndexes returns the index that each replica has synced, by replica ID.
func (g *Group) getMatchIndexes() map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		indexes[replicaID] = progress.Match
	})
	return indexes
}

// listBlockingVoters returns the full voters each of which would commit the entry at index by acknowledging it.
func (g *Group) listBlockingVoters(index uint64) (voters []*rpb.Member) {
	for _, voter := range g.membership.Members {
		if voter.IsLearner || voter.ReplicaId == g.replicaID {
			continue
		}
		if p := g.host.getMemberPeer(voter); !p.isLive(g.host.now) || !p.isFull() {
			continue
		}
		matchIndexes := g.getMatchIndexes()
		hasEntry := func(member *rpb.Member) bool { return member == voter || matchIndexes[member.ReplicaId] >= index }
		if matchIndexes[voter.ReplicaId] < index && HasQuorum(g.membership, hasEntry) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// detectBlockage runs on each tick of a leader. After timeouts.Barrier without progress, its requests fail anyway.
func (g *Group) detectBlockage() {
	b, lastIndex := &g.blockage, g.getLogEnd().index
	isWaiting := g.appliedIndex < lastIndex && g.appliedIndex == g.node.BasicStatus().GetCommit()
	if b.isBlocked || !isWaiting || g.machine.GetBufferLimit() == 0 || len(g.listBlockingVoters(lastIndex)) == 0 {
		b.stalledSince = 0
		return
	}
	var matchSum uint64
	for replicaID, index := range g.getMatchIndexes() {
		if replicaID != g.replicaID && !findMember(g.membership, replicaID).GetIsLearner() {
			matchSum += index
		}
	}
	if b.stalledSince == 0 || matchSum != b.matchSum {
		b.matchSum, b.stalledSince = matchSum, g.host.now
	}
	if g.host.now-b.stalledSince < timeouts.Barrier || g.isLeading && g.proposedIndex > lastIndex {
		return
	}
	g.logger.Warn("the quorum needs a voter that has no space for the log; flushing without it",
		"applied_index", g.appliedIndex, "last_index", lastIndex)
	g.setLeading(false)
	b.isBlocked, g.proposedIndex = true, lastIndex
	g.machine.SetBlocked(true)
}

func (g *Group) endBlockage() {
	wasBlocked := g.IsBlocked()
	g.blockage = blockage{}
	if wasBlocked {
		g.machine.SetBlocked(false)
		g.barriers.fail()
	}
}

// OfferSnapshot sends the blocking voters a snapshot of a blocked leader's whole log. The caller repeats it until
// the blockage ends. encodeState returns the state after that log, which must need none of its entries.
// membershipEntry is nil, or the last membership change among the entries that were unapplied at SetBlocked.
func (g *Group) OfferSnapshot(membershipEntry *raftpb.Entry, encodeState func() []byte) (recipients []*rpb.Member) {
	index := g.proposedIndex
	voters := g.listBlockingVoters(index)
	if len(voters) == 0 || g.host.now < g.blockage.nextOfferAt || g.appliedIndex < g.node.BasicStatus().GetCommit() {
		return nil
	}
	g.blockage.nextOfferAt = g.host.now + snapshotOfferInterval
	checkpoint := &rpb.Checkpoint{Membership: g.membership, State: encodeState(), Forks: g.forks.entries}
	if membershipEntry.GetIndex() > g.membership.Index {
		var err error
		if _, checkpoint.Membership, err = decodeMembershipChange(membershipEntry); !g.failOnError(err) {
			return nil
		}
	}
	starts := coldStarts{firstEntries: slices.Clone(g.coldStarts.firstEntries), appliedTerm: g.coldStarts.appliedTerm}
	for _, entry := range g.log.ListTermStarts(index) {
		if entry.GetIndex() > g.appliedIndex {
			starts.recordAppliedEntry(entry)
		}
	}
	checkpoint.ColdStarts = starts.firstEntries
	for _, voter := range voters {
		g.send(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), To: new(voter.ReplicaId), From: new(g.replicaID), Term: new(g.term),
			Snapshot: encodeCheckpoint(index, g.term, checkpoint), Context: []byte(uncommittedContext),
		})
	}
	return voters
}

// HasFollowerSynced reports whether another replica, whose ID is not in isExcluded, has acknowledged index.
func (g *Group) HasFollowerSynced(index uint64, isExcluded map[uint64]bool) bool {
	for replicaID, matchIndex := range g.getMatchIndexes() {
		if replicaID != g.replicaID && !isExcluded[replicaID] && matchIndex >= index {
			return true
		}
	}
	return false
}

// acceptSnapshot returns false if the snapshot in message must be ignored. That of a blocked leader is committed only
// once this replica has synced it, so no other node learns its membership before.
func (g *Group) acceptSnapshot(message *raftpb.Message) bool {
	if string(message.GetContext()) != uncommittedContext {
		return true
	}
	metadata := message.GetSnapshot().GetMetadata()
	if g.priorMembership != nil || g.containsEntry(metadata.GetTerm(), metadata.GetIndex()) {
		return false
	}
	g.priorMembership = g.membership
	g.host.AfterSync(func() {
		g.priorMembership = nil
		g.setMembership(g.membership)
	})
	return true
}

// restoreMembership applies the membership of a snapshot.
func (g *Group) restoreMembership(membership *rpb.Membership) {
	if g.priorMembership != nil {
		g.membership = membership
	} else {
		g.setMembership(membership)
	}
}

// GetCommittedMembership returns Membership, or its predecessor while a snapshot has yet to commit it.
func (g *Group) GetCommittedMembership() *rpb.Membership {
	return cmp.Or(g.priorMembership, g.membership)
}
