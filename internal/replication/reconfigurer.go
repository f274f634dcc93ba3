package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// missingTimeout is how long a voter's node may lack the replica, which a split may still create.
	missingTimeout = 5 * time.Second
	// transferRetryDelay separates a leader's attempts at a transfer for balance. It is also the least time that
	// the recipient has been in contact.
	transferRetryDelay = 2 * time.Second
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

// reconfigurer moves a leader's group to its Target, by one transfer or membership change at a time.
type reconfigurer struct {
	*replicaState
	host      nodeView
	followers *followerTracker
	group     interface {
		proposeChange(changeType raftpb.ConfChangeType, member *rpb.Member)
		query(p *peer)
		isReady() bool
		Wake()
	}

	// changeIndex is the log index of the last proposed membership change.
	changeIndex uint64
	// transferRetryTime follows a transfer. One that fails has blocked proposals for quorumCheckTicks.
	transferRetryTime time.Duration
}

// SetTarget sets the placement to which this replica moves the group whenever it leads.
func (g *Group) SetTarget(target Target) {
	isLeaderChanged := target.LeaderNodeID != g.target.LeaderNodeID
	g.target = target
	if isLeaderChanged && g.reconfigurer.mayReconfigure() {
		g.reconfigurer.tryTransferLeadership()
	}
}

func (r *reconfigurer) tick() {
	if r.mayReconfigure() && !r.tryTransferLeadership() {
		r.reconcileMembership()
	}
}

func (r *reconfigurer) hasPendingChange() bool { return r.changeIndex > r.appliedIndex }

// mayReconfigure reports whether this replica leads, knows which followers are current, and is changing nothing.
func (r *reconfigurer) mayReconfigure() bool {
	return r.followers.tickCount > lagTicks && r.CanPropose() && !r.hasPendingChange()
}

func (r *reconfigurer) recordFollowerReport(p *peer, report *rpb.ReplicaReport) {
	member := findMemberByNode(r.membership, p.nodeID)
	if r.state != raft.StateLeader || member == nil {
		return
	}
	f := r.followers.getFollower(member.ReplicaId)
	f.readyAt = 0
	f.isLoading = report.IsLoading && report.ReplicaId == member.ReplicaId
	if report.ReplicaId == member.ReplicaId {
		f.missingSince = 0
		f.reportedMembers = report.Membership.GetMembers()
		if report.IsReady {
			f.readyAt = r.host.Now()
		}
		if report.IsReady && p.nodeID == r.target.LeaderNodeID && r.couldLead(member) && r.mayReconfigure() {
			r.tryTransferLeadership()
		}
	} else if f.missingSince == 0 {
		f.missingSince = r.host.Now()
	}
}

// isServiceable reports whether member is current and has recently reported that it could lead. It
// requests the next report.
func (r *reconfigurer) isServiceable(member *rpb.Member) bool {
	f := r.followers.getFollower(member.ReplicaId)
	if f.isCurrent {
		r.group.query(r.host.getMemberPeer(member))
	}
	return f.isCurrent && f.readyAt != 0 && r.host.Now()-f.readyAt < timeouts.LeaderSilence
}

func (r *reconfigurer) tryTransferLeadership() bool {
	isUrgent := r.host.refusesLeadership() || !r.group.isReady()
	isLeaving := !r.isInTarget(r.host.NodeID()) && r.GetVoterCount() > len(r.target.Nodes)
	if !isUrgent && r.host.Now() < r.transferRetryTime {
		return false
	}
	if !isUrgent && !isLeaving && cmp.Or(r.target.LeaderNodeID, r.host.NodeID()) == r.host.NodeID() {
		return false
	}
	for _, member := range r.GetSuccession() {
		if member.ReplicaId == r.replicaID || member.IsLearner || r.host.getMemberPeer(member).refusesLeadership {
			continue
		}
		isSelected := member.NodeId == r.target.LeaderNodeID || isLeaving && r.isInTarget(member.NodeId)
		if (isUrgent || isSelected && r.couldLead(member)) && r.isServiceable(member) && r.knowsMembership(member) {
			r.transferRetryTime = r.host.Now() + transferRetryDelay
			r.followers.getFollower(member.ReplicaId).needsAppend = true
			r.node.TransferLeader(member.ReplicaId)
			r.group.Wake()
			return true
		}
	}
	return false
}

// knowsMembership reports whether member has reported the current membership. raft does not campaign before it has
// applied a change, and a transfer to such a replica would block proposals until its timeout.
func (r *reconfigurer) knowsMembership(member *rpb.Member) bool {
	reported := r.followers.getFollower(member.ReplicaId).reportedMembers
	return slices.EqualFunc(reported, r.membership.Members, func(first, second *rpb.Member) bool {
		return first.ReplicaId == second.ReplicaId && first.IsLearner == second.IsLearner
	})
}

// couldLead reports whether a follower is eligible for a leadership transfer that balances load.
func (r *reconfigurer) couldLead(member *rpb.Member) bool {
	f, p := r.followers.byReplicaID[member.ReplicaId], r.host.getMemberPeer(member)
	return f != nil && f.isCurrent && !f.isLoading && !member.IsLearner && !p.refusesLeadership &&
		r.host.Now()-p.contactStart >= transferRetryDelay
}

// reconcileMembership proposes at most one step toward the target. A voter leaves only after its
// replacement votes, unless its replica does not exist.
func (r *reconfigurer) reconcileMembership() {
	if len(r.target.Nodes) == 0 {
		return
	}
	if member := r.findRemovableMember(); member != nil {
		r.group.proposeChange(raftpb.ConfChangeRemoveNode, member)
		return
	}
	for _, node := range r.target.Nodes {
		member := findMemberByNode(r.membership, node.ID)
		if member == nil {
			r.group.proposeChange(raftpb.ConfChangeAddLearnerNode,
				&rpb.Member{ReplicaId: r.host.generateID(), NodeId: node.ID, Address: node.Address})
			return
		}
		if member.IsLearner && r.GetVoterCount() <= len(r.target.Nodes) && r.isPromotable(member) {
			r.group.proposeChange(raftpb.ConfChangeAddNode, member)
			return
		}
	}
}

func (r *reconfigurer) findRemovableMember() *rpb.Member {
	voterCount, currentCount := r.GetVoterCount(), 1
	var surplus *rpb.Member
	for _, member := range r.membership.Members {
		if member.ReplicaId == r.replicaID {
			continue
		}
		f := r.followers.getFollower(member.ReplicaId)
		isMissing := f.missingSince != 0 && r.host.Now()-f.missingSince > missingTimeout
		switch {
		case member.IsLearner && !r.isInTarget(member.NodeId), isMissing:
			return member
		case member.IsLearner:
			continue
		case !r.isInTarget(member.NodeId) && (surplus == nil || !f.isCurrent):
			surplus = member
		}
		if f.isCurrent {
			currentCount++
		}
	}
	if surplus == nil || voterCount <= len(r.target.Nodes) {
		return nil
	}
	if r.followers.getFollower(surplus.ReplicaId).isCurrent {
		currentCount--
	}
	if currentCount <= (voterCount-1)/2 {
		return nil
	}
	return surplus
}

// isPromotable reports whether the learner member should vote. One that is still loading does so only
// in a group that lacks a voter, so that a planned move never replaces a replica that could lead.
func (r *reconfigurer) isPromotable(member *rpb.Member) bool {
	if r.isServiceable(member) {
		return true
	}
	voterCount := 1
	for _, other := range r.membership.Members {
		if !other.IsLearner && other.ReplicaId != r.replicaID && r.host.getMemberPeer(other).isLive(r.host.Now()) {
			voterCount++
		}
	}
	f := r.followers.getFollower(member.ReplicaId)
	return f.isCurrent && f.isLoading && voterCount < len(r.target.Nodes)
}
