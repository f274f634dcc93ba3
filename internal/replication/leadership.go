package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

const (
	// lagTicks is the age, in ticks, of the commit index that a current follower has reached.
	lagTicks = 3
	// missingTimeout is how long a voter's node may lack the replica, which a split may still create.
	missingTimeout = 5 * time.Second
	// transferRetryDelay separates a leader's attempts at a transfer for balance. It is also the least time that
	// the recipient has been in contact.
	transferRetryDelay = 2 * time.Second
	// MaxFollowerFill is the buffer fill above which a follower gets no entries while the quorum does
	// not need it. A snapshot later empties its buffer.
	MaxFollowerFill = 1.03
)

// TargetNode is a node that should hold a replica.
type TargetNode struct {
	ID      uint64
	Address string
}

// Target is the placement to which a leader moves its group.
type Target struct {
	// Nodes is in the order in which they should lead.
	Nodes []TargetNode
	// LeaderNodeID is 0 if any node may lead.
	LeaderNodeID uint64
}

// leadership is the state that a leader keeps for one term.
type leadership struct {
	followers map[uint64]*follower
	// commitHistory holds the applied index at each of the last ticks, oldest first.
	commitHistory [lagTicks]uint64
	tickCount     int
	changeIndex   uint64
	// transferRetryTime follows a transfer. One that fails has blocked proposals for quorumCheckTicks.
	transferRetryTime time.Duration
	// hasDelayedAppends is true if any follower has a catchUp queue.
	hasDelayedAppends bool
}

type follower struct {
	isReplicating bool
	isCurrent     bool
	isWithheld    bool
	isPaced       bool
	isLoading     bool
	catchUp       catchUp
	// needsAppend permits one append without entries.
	needsAppend bool
	// lastAppendStart is the first index of the last append in this tick, or 0.
	lastAppendStart uint64
	// readyAt and missingSince are 0 unless reports say that the replica is ready or does not exist.
	readyAt, missingSince time.Duration
}

func (l *leadership) getFollower(replicaID uint64) *follower {
	if l.followers[replicaID] == nil {
		if l.followers == nil {
			l.followers = map[uint64]*follower{}
		}
		l.followers[replicaID] = &follower{}
	}
	return l.followers[replicaID]
}

func (l *leadership) handleHeartbeatResponse(message *rpb.RaftMessage) {
	if f := l.followers[message.From]; f != nil {
		f.missingSince = 0
		// raft detects a lost append by an empty one after a heartbeat.
		f.needsAppend = f.needsAppend || len(message.Context) == 0 || !f.isCurrent
	}
}

// shouldDrop reports whether message is withheld from a full follower, is a duplicate or carries only a commit
// index. Followers learn that index from the next entry or heartbeat, which halves the messages per entry.
func (l *leadership) shouldDrop(message *raftpb.Message) bool {
	f := l.followers[message.GetTo()]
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

// BroadcastCommitIndex makes the followers apply the committed entries without waiting for a tick.
func (g *Group) BroadcastCommitIndex() {
	if g.state == raft.StateLeader {
		g.host.nextTick = min(g.host.nextTick, g.host.now+time.Millisecond)
	}
}

// SetTarget sets the placement to which this replica moves the group whenever it leads.
func (g *Group) SetTarget(target Target) {
	isLeaderChanged := target.LeaderNodeID != g.target.LeaderNodeID
	g.target = target
	if isLeaderChanged && g.mayReconfigure() {
		g.tryTransferLeadership()
	}
}

// mayReconfigure reports whether this replica leads, knows which followers are current, and is changing nothing.
func (g *Group) mayReconfigure() bool {
	return g.leadership.tickCount > lagTicks && g.CanPropose() && !g.HasPendingMembership()
}

func (g *Group) recordFollowerReport(p *peer, report *rpb.ReplicaReport) {
	member := findMemberByNode(g.membership, p.nodeID)
	if g.state != raft.StateLeader || member == nil {
		return
	}
	f := g.leadership.getFollower(member.ReplicaId)
	f.readyAt = 0
	f.isLoading = report.IsLoading && report.ReplicaId == member.ReplicaId
	if report.ReplicaId == member.ReplicaId {
		f.missingSince = 0
		if report.IsReady {
			f.readyAt = g.host.now
		}
		if report.IsReady && p.nodeID == g.target.LeaderNodeID && g.couldLead(member) && g.mayReconfigure() {
			g.tryTransferLeadership()
		}
	} else if f.missingSince == 0 {
		f.missingSince = g.host.now
	}
}

func (g *Group) tickLeadership() {
	l := &g.leadership
	var snapshotRecipients []uint64
	g.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := findMember(g.membership, replicaID)
		if replicaID == g.replicaID || member == nil {
			return
		}
		f := l.getFollower(replicaID)
		f.lastAppendStart = 0
		f.isReplicating = progress.State == tracker.StateReplicate
		f.isCurrent = f.isReplicating && progress.Match >= l.commitHistory[0] && g.host.getMemberPeer(member).isLive(g.host.now)
		g.host.isDegraded = g.host.isDegraded || !f.isCurrent && !member.IsLearner
		if progress.State == tracker.StateSnapshot {
			snapshotRecipients = append(snapshotRecipients, replicaID)
		}
	})
	g.updateWithheldFollowers()
	g.queryUnreadyFollowers()
	for _, replicaID := range snapshotRecipients {
		// A snapshot is one small message. If it was lost, the next probe leads to another.
		g.node.ReportSnapshot(replicaID, raft.SnapshotFinish)
	}
	copy(l.commitHistory[:], l.commitHistory[1:])
	l.commitHistory[lagTicks-1] = g.appliedIndex
	l.tickCount++
	if g.mayReconfigure() && !g.tryTransferLeadership() {
		g.reconcileMembership()
	}
}

// setPeerFill withholds entries as soon as p is full, instead of at the next tick.
func (h *Host) setPeerFill(p *peer, fill float64) {
	hasBecomeFull := p.bufferFill <= MaxFollowerFill && fill > MaxFollowerFill ||
		p.bufferFill <= maxCatchUpFill && fill > maxCatchUpFill
	p.bufferFill = fill
	if !hasBecomeFull {
		return
	}
	for _, group := range h.sortedGroups {
		if group.state == raft.StateLeader {
			group.updateWithheldFollowers()
		}
	}
}

func (g *Group) updateWithheldFollowers() {
	var fullFollowers []*follower
	availableCount := 1
	for _, member := range g.membership.Members {
		f := g.leadership.followers[member.ReplicaId]
		if f == nil {
			continue
		}
		f.isWithheld = false
		fill := g.host.getMemberPeer(member).bufferFill
		if fill > MaxFollowerFill || fill > maxCatchUpFill && !f.isCurrent {
			fullFollowers = append(fullFollowers, f)
		} else if f.isCurrent && !member.IsLearner {
			availableCount++
		}
	}
	hasQuorum := availableCount > g.GetVoterCount()/2
	for _, f := range fullFollowers {
		f.isWithheld = hasQuorum && !g.isDrained()
		if f.isWithheld {
			f.catchUp = catchUp{}
		}
	}
	g.updatePacedFollowers(hasQuorum)
}

// isServiceable reports whether member is current and has recently reported that it could lead. It
// requests the next report.
func (g *Group) isServiceable(member *rpb.Member) bool {
	f := g.leadership.getFollower(member.ReplicaId)
	if f.isCurrent {
		g.query(g.host.getMemberPeer(member))
	}
	return f.isCurrent && f.readyAt != 0 && g.host.now-f.readyAt < leaderTimeout
}

func (g *Group) isInTarget(nodeID uint64) bool {
	return len(g.target.Nodes) == 0 || slices.ContainsFunc(g.target.Nodes, func(node TargetNode) bool { return node.ID == nodeID })
}

func (g *Group) tryTransferLeadership() bool {
	h := g.host
	isUrgent := h.refusesLeadership() || !g.machine.IsReady()
	isLeaving := !g.isInTarget(h.nodeID) && g.GetVoterCount() > len(g.target.Nodes)
	if !isUrgent && h.now < g.leadership.transferRetryTime {
		return false
	}
	if !isUrgent && !isLeaving && cmp.Or(g.target.LeaderNodeID, h.nodeID) == h.nodeID {
		return false
	}
	for _, member := range g.GetSuccession() {
		if member.ReplicaId == g.replicaID || member.IsLearner || h.getMemberPeer(member).refusesLeadership {
			continue
		}
		isSelected := member.NodeId == g.target.LeaderNodeID || isLeaving && g.isInTarget(member.NodeId)
		if (isUrgent || isSelected && g.couldLead(member)) && g.isServiceable(member) {
			g.leadership.transferRetryTime = h.now + transferRetryDelay
			g.leadership.getFollower(member.ReplicaId).needsAppend = true
			g.node.TransferLeader(member.ReplicaId)
			g.Wake()
			return true
		}
	}
	return false
}

// couldLead reports whether a follower is fit to receive the leadership for the sake of balance.
func (g *Group) couldLead(member *rpb.Member) bool {
	f, p := g.leadership.followers[member.ReplicaId], g.host.getMemberPeer(member)
	return f != nil && f.isCurrent && !f.isLoading && !member.IsLearner && !p.refusesLeadership &&
		g.host.now-p.contactStart >= transferRetryDelay
}

// reconcileMembership proposes at most one step toward the target. A voter leaves only after its
// replacement votes, unless its replica does not exist.
func (g *Group) reconcileMembership() {
	if len(g.target.Nodes) == 0 {
		return
	}
	if member := g.findRemovableMember(); member != nil {
		g.proposeChange(raftpb.ConfChangeRemoveNode, member)
		return
	}
	for _, node := range g.target.Nodes {
		member := findMemberByNode(g.membership, node.ID)
		if member == nil {
			g.proposeChange(raftpb.ConfChangeAddLearnerNode, &rpb.Member{ReplicaId: g.host.generateID(), NodeId: node.ID, Address: node.Address})
			return
		}
		if member.IsLearner && g.GetVoterCount() <= len(g.target.Nodes) && g.isPromotable(member) {
			g.proposeChange(raftpb.ConfChangeAddNode, member)
			return
		}
	}
}

func (g *Group) findRemovableMember() *rpb.Member {
	voterCount, currentCount := g.GetVoterCount(), 1
	var surplus *rpb.Member
	for _, member := range g.membership.Members {
		if member.ReplicaId == g.replicaID {
			continue
		}
		f := g.leadership.getFollower(member.ReplicaId)
		isMissing := f.missingSince != 0 && g.host.now-f.missingSince > missingTimeout
		switch {
		case member.IsLearner && !g.isInTarget(member.NodeId), isMissing:
			return member
		case member.IsLearner:
			continue
		case !g.isInTarget(member.NodeId) && (surplus == nil || !f.isCurrent):
			surplus = member
		}
		if f.isCurrent {
			currentCount++
		}
	}
	if surplus == nil || voterCount <= len(g.target.Nodes) {
		return nil
	}
	if g.leadership.getFollower(surplus.ReplicaId).isCurrent {
		currentCount--
	}
	if currentCount <= (voterCount-1)/2 {
		return nil
	}
	return surplus
}

// GetQuorumFill returns the buffer fill of the fullest follower that this leader's quorum needs.
func (g *Group) GetQuorumFill() float64 {
	var buffer [4]float64
	fills := buffer[:0]
	for _, member := range g.membership.Members {
		if member.ReplicaId != g.replicaID && !member.IsLearner {
			if p := g.host.getMemberPeer(member); p.isLive(g.host.now) {
				fills = append(fills, p.bufferFill)
			}
		}
	}
	if len(fills) == 0 {
		return 0
	}
	slices.Sort(fills)
	return fills[min(len(fills), g.GetVoterCount()/2)-1]
}

// GroupStatus is a replica's view of its group.
type GroupStatus struct {
	Term, AppliedIndex, LastIndex uint64
	// WaitReason explains why the replica does not take part in its group. It is empty if it does.
	WaitReason string
	// IsLoading is the result of LoadingStateMachine.IsLoading.
	IsLoading bool
	// LaggingNodeIDs lists, on the leader, the members that lag, are loading or are out of contact.
	LaggingNodeIDs []uint64
	// UnreadyNodeIDs lists, on the leader, the followers to which it would not transfer the leadership for balance.
	UnreadyNodeIDs []uint64
}

// GetStatus returns the replica's view of its group.
func (g *Group) GetStatus() GroupStatus {
	status := GroupStatus{Term: g.term, AppliedIndex: g.appliedIndex, LastIndex: g.getLogEnd().index, WaitReason: g.describeGate()}
	status.IsLoading = g.isLoading()
	for _, member := range g.membership.Members {
		if f := g.leadership.followers[member.ReplicaId]; f != nil && (!f.isCurrent || f.isLoading) {
			status.LaggingNodeIDs = append(status.LaggingNodeIDs, member.NodeId)
		}
		if g.isLeading && member.ReplicaId != g.replicaID && !g.couldLead(member) {
			status.UnreadyNodeIDs = append(status.UnreadyNodeIDs, member.NodeId)
		}
	}
	return status
}
