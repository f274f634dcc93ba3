package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/node/peers"
)

// lagTicks is the age, in ticks, of the commit index that a current follower has reached.
const lagTicks = 3

// followerTracker knows which followers are current, and decides which appends they get, and when.
type followerTracker struct {
	*replicaState
	host   nodeView
	buffer EntryBuffer
	group  interface {
		send(message *raftpb.Message)
		query(p *peers.Peer)
	}

	byReplicaID map[uint64]*follower
	// commitHistory holds the applied index at each of the last ticks, oldest first.
	commitHistory   [lagTicks]uint64
	tickCount       int
	hasLaggingVoter bool
	// hasThrottledAppends is true if any follower has a catchUp queue.
	hasThrottledAppends bool
}

type follower struct {
	isReplicating bool
	isCurrent     bool
	isWithheld    bool
	isPaced       bool
	isLoading     bool
	// isApplyBlocked is from the last report.
	isApplyBlocked bool
	catchUp        catchUp
	// reportedMembers is the membership in the replica's last report.
	reportedMembers []*rpb.Member
	// unreportedVoterIDs is that field of the last report.
	unreportedVoterIDs []uint64
	// answeredAt is the time of the last heartbeat response, or report of a node that has yet to split.
	answeredAt time.Duration
	// needsAppend permits one append without entries.
	needsAppend bool
	// Each tick sets isHeartbeatDue until the next heartbeat, and isAppendCheckDue until the next response. The other
	// heartbeats only confirm barriers, and are as frequent as appends.
	isHeartbeatDue, isAppendCheckDue bool
	// lastAppendStart is the first index of the last append in this tick, or 0.
	lastAppendStart uint64
	// readyAt and missingSince are 0 unless reports say that the replica is ready or does not exist.
	readyAt, missingSince time.Duration
	// missingUntil is the time of the last report that the replica does not exist.
	missingUntil time.Duration
}

func (t *followerTracker) getFollower(replicaID uint64) *follower {
	if t.byReplicaID[replicaID] == nil {
		if t.byReplicaID == nil {
			t.byReplicaID = map[uint64]*follower{}
		}
		t.byReplicaID[replicaID] = &follower{}
	}
	return t.byReplicaID[replicaID]
}

// isCurrent is also true for the leader itself.
func (t *followerTracker) isCurrent(member *rpb.Member) bool {
	f := t.byReplicaID[member.ReplicaId]
	return member.ReplicaId == t.replicaID || f != nil && f.isCurrent
}

// isAnswering is false for a follower that sends frames but takes no part in Raft, because it receives nothing or has
// yet to pass the rejoin check of its current boot. It is true for the leader itself.
func (t *followerTracker) isAnswering(member *rpb.Member) bool {
	if member.ReplicaId == t.replicaID {
		return true
	}
	p, answeredAt := t.host.GetMemberPeer(member), t.getFollower(member.ReplicaId).answeredAt
	return p.IsLive(t.host.Now()) && answeredAt >= p.ContactStart &&
		t.host.Now()-answeredAt < peers.GetSilenceTimeout(true)
}

func (t *followerTracker) handleHeartbeatResponse(replicaID uint64) {
	if f := t.byReplicaID[replicaID]; f != nil {
		f.missingSince, f.answeredAt = 0, t.host.Now()
		// raft detects a lost append by an empty one after a heartbeat.
		f.needsAppend = f.needsAppend || f.isAppendCheckDue || !f.isCurrent
		f.isAppendCheckDue = false
	}
}

// shouldDrop reports whether message is withheld from a full follower, is a duplicate or carries only a commit
// index. Followers learn that index from the next entry or heartbeat, which halves the messages per entry. A
// lagging follower that the quorum does not need gets one heartbeat per tick, because raft probes it after each.
func (t *followerTracker) shouldDrop(message *raftpb.Message) bool {
	f := t.byReplicaID[message.GetTo()]
	if f != nil && message.GetType() == raftpb.MsgHeartbeat {
		isNeedless := f.isPaced && !f.isHeartbeatDue
		f.isHeartbeatDue = false
		return isNeedless
	}
	if f == nil || message.GetType() != raftpb.MsgApp {
		return false
	}
	if len(message.GetEntries()) > 0 {
		return f.isWithheld || !f.recordAppend(message.GetIndex())
	}
	if !f.isReplicating {
		return false
	}
	isRedundant := !f.needsAppend
	f.needsAppend = false
	return isRedundant
}

// recordAppend returns false if the entries after previousIndex were just sent. raft repeats a probe, with all
// its entries, for each heartbeat response, and a follower that resumes from a pause sends hundreds of those at once.
func (f *follower) recordAppend(previousIndex uint64) (isNew bool) {
	isNew = f.lastAppendStart != previousIndex+1
	f.lastAppendStart = previousIndex + 1
	return isNew
}

func (t *followerTracker) tick() {
	t.hasLaggingVoter = false
	var snapshotRecipients []uint64
	t.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := findMember(t.membership, replicaID)
		if replicaID == t.replicaID || member == nil {
			return
		}
		f := t.getFollower(replicaID)
		f.lastAppendStart, f.isHeartbeatDue, f.isAppendCheckDue = 0, true, true
		f.isReplicating = progress.State == tracker.StateReplicate
		f.isCurrent = f.isReplicating && progress.Match >= t.commitHistory[0] &&
			t.host.GetMemberPeer(member).IsLive(t.host.Now())
		t.hasLaggingVoter = t.hasLaggingVoter || !f.isCurrent && !member.IsLearner
		if progress.State == tracker.StateSnapshot {
			snapshotRecipients = append(snapshotRecipients, replicaID)
		}
	})
	t.updateWithheldFollowers()
	t.queryUnreadyFollowers()
	for _, replicaID := range snapshotRecipients {
		// A snapshot is one small message. If it was lost, the next probe leads to another.
		t.node.ReportSnapshot(replicaID, raft.SnapshotFinish)
	}
	copy(t.commitHistory[:], t.commitHistory[1:])
	t.commitHistory[lagTicks-1] = t.appliedIndex
	t.tickCount++
}

func (t *followerTracker) updateWithheldFollowers() {
	var fullMembers []*rpb.Member
	for _, member := range t.membership.Members {
		f := t.byReplicaID[member.ReplicaId]
		if f == nil {
			continue
		}
		f.isWithheld = false
		level := t.host.GetMemberPeer(member).BufferLevel
		if level.ExceedsFill(buffer.MaxFollowerFill) || level.ExceedsFill(buffer.FullFill) && !f.isCurrent {
			fullMembers = append(fullMembers, member)
		}
	}
	hasQuorum := HasQuorum(t.membership, func(member *rpb.Member) bool {
		return t.isCurrent(member) && !slices.Contains(fullMembers, member)
	})
	for _, member := range fullMembers {
		f := t.byReplicaID[member.ReplicaId]
		f.isWithheld = (hasQuorum || member.IsLearner) && !t.buffer.IsDrained()
		if f.isWithheld {
			f.catchUp = catchUp{}
		}
	}
	t.updatePacedFollowers(hasQuorum)
}

// queryUnreadyFollowers keeps isLoading up to date. Only a new or lagging replica can start to load.
func (t *followerTracker) queryUnreadyFollowers() {
	for _, member := range t.membership.Members {
		switch f := t.byReplicaID[member.ReplicaId]; {
		case f == nil:
		case !f.isCurrent:
			f.readyAt = 0
		case f.readyAt == 0:
			t.group.query(t.host.GetMemberPeer(member))
		}
	}
}
