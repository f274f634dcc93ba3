package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// maxBlockedTickCount is how long a leader waits for its own applies before it transfers the leadership.
const maxBlockedTickCount = int(timeouts.DiskStall / timeouts.TickInterval)

// TargetNode is a node that should hold a replica.
type TargetNode struct {
	ID      uint64
	Address string
	// IsLeaving is true if the node is dead or being decommissioned, and has no replacement in the target yet.
	IsLeaving bool
}

// Target is the placement to which a leader moves its group.
type Target struct {
	// Nodes is in the order in which they should lead.
	Nodes []TargetNode
	// LeaderNodeID is 0 if any node may lead.
	LeaderNodeID uint64
}

// reconfigurer moves a leader's group to its Target, by one transfer or membership change at a time.
//
// No step of a move lowers the number of faults that the group tolerates:
//
//  1. The new replica is added as a learner.
//  2. It is promoted in a joint configuration, in which the two voters that stay are a quorum.
//  3. The old voter is demoted to a learner. It still votes, for the replicas that have not applied this step.
//  4. That learner is removed. The quorum that commits this entry has synced the commit index of step 3.
type reconfigurer struct {
	*replicaState
	host      nodeView
	followers *followerTracker
	proposer  interface {
		proposeChange(changeType raftpb.ConfChangeType, member *rpb.Member)
		proposeReplacement(incoming, outgoing *rpb.Member)
	}
	group interface {
		query(p *peers.Peer)
		Wake()
	}
	// isReady is StateMachine.IsReady.
	isReady func() bool
	// tryAnnounce is that of soleVoter.
	tryAnnounce func(learner *rpb.Member) bool

	// changeIndex is the log index of the last proposed membership change.
	changeIndex uint64
	// transferRetryTime follows a transfer. One that fails has blocked proposals for quorumCheckTicks.
	transferRetryTime time.Duration
	// blockedTickCount is the number of consecutive ticks at which committed entries were waiting.
	blockedTickCount int
	// successorID is the follower that should have won the election of this term, or 0.
	successorID uint64
	// successorTransferTerm is the last term in which this replica started a transfer to such a follower.
	successorTransferTerm uint64
}

// SetTarget sets the placement to which this replica moves the group whenever it leads.
func (g *Group) SetTarget(target Target) {
	isLeaderChanged := target.LeaderNodeID != g.target.LeaderNodeID
	g.target = target
	if isLeaderChanged && g.reconfigurer.mayReconfigure() {
		g.reconfigurer.tryTransferLeadership()
	}
}

func (r *reconfigurer) tick(isApplyBlocked bool) {
	r.blockedTickCount++
	if !isApplyBlocked {
		r.blockedTickCount = 0
	}
	if r.isApplyStalled() && r.handoverTickCount == 0 {
		r.tryTransferLeadership() // mayReconfigure may never become true without an apply.
	} else if r.mayReconfigure() && !r.tryTransferLeadership() {
		r.reconcileMembership()
	}
}

func (r *reconfigurer) isApplyStalled() bool { return r.blockedTickCount > maxBlockedTickCount }

func (r *reconfigurer) hasPendingChange() bool { return r.changeIndex > r.appliedIndex }

// mayReconfigure reports whether this replica leads, knows which followers are current, and is changing nothing.
func (r *reconfigurer) mayReconfigure() bool {
	return r.followers.tickCount > lagTicks && r.CanPropose() && !r.hasPendingChange()
}

func (r *reconfigurer) recordFollowerReport(p *peers.Peer, report *rpb.ReplicaReport) {
	member := findMemberByNode(r.membership, p.NodeID)
	if r.state != raft.StateLeader || member == nil {
		return
	}
	f := r.followers.getFollower(member.ReplicaId)
	f.readyAt = 0
	f.isLoading = report.IsLoading && report.ReplicaId == member.ReplicaId
	if report.ReplicaId == member.ReplicaId {
		f.missingSince, f.isApplyBlocked = 0, report.IsApplyBlocked
		f.reportedMembers, f.unreportedVoterIDs = report.Membership.GetMembers(), report.UnreportedVoterIds
		if report.IsReady {
			f.readyAt = r.host.Now()
		}
		if report.IsReady && p.NodeID == r.target.LeaderNodeID && r.couldLead(member) && r.mayReconfigure() {
			r.tryTransferLeadership()
		}
		if report.IsReady && member.ReplicaId == r.successorID {
			r.tryTransferToSuccessor(member)
		}
	} else if report.MaySplit {
		f.missingSince, f.answeredAt = 0, r.host.Now()
	} else {
		f.missingSince, f.missingUntil = max(cmp.Or(f.missingSince, r.host.Now()), p.ContactStart), r.host.Now()
	}
}

// isLive reports whether member is this replica, or its node is in contact.
func (r *reconfigurer) isLive(member *rpb.Member) bool {
	return member.ReplicaId == r.replicaID || r.host.GetMemberPeer(member).IsLive(r.host.Now())
}

func (r *reconfigurer) isMissing(member *rpb.Member) bool {
	f := r.followers.byReplicaID[member.ReplicaId]
	return f != nil && f.missingSince != 0 && f.missingUntil-f.missingSince > timeouts.MissingReplica &&
		r.isLive(member)
}

// countVoters returns the number of voters for which isSelected returns true.
func (r *reconfigurer) countVoters(isSelected func(*rpb.Member) bool) (count int) {
	for _, member := range r.membership.Members {
		if !member.IsLearner && isSelected(member) {
			count++
		}
	}
	return count
}

func (r *reconfigurer) hasSilentVoter() bool { return r.countVoters(r.isLive) < r.GetVoterCount() }

// mayReplace reports whether each voter that stays can commit the joint configuration. If outgoing is live, the group
// also loses nothing by waiting until learner would vote together with each of them.
func (r *reconfigurer) mayReplace(learner, outgoing *rpb.Member) bool {
	unreportedIDs := r.followers.getFollower(learner.ReplicaId).unreportedVoterIDs
	return r.countVoters(func(member *rpb.Member) bool {
		if member == outgoing {
			return false
		}
		isStopping := member.ReplicaId != r.replicaID && r.host.GetMemberPeer(member).RefusesLeadership
		return !r.followers.isAnswering(member) || isStopping ||
			r.isLive(outgoing) && slices.Contains(unreportedIDs, member.ReplicaId)
	}) == 0
}

// isServiceable reports whether member is current and has recently reported that it could lead. It
// requests the next report.
func (r *reconfigurer) isServiceable(member *rpb.Member) bool {
	f := r.followers.getFollower(member.ReplicaId)
	if f.isCurrent {
		r.group.query(r.host.GetMemberPeer(member))
	}
	return f.isCurrent && !f.isApplyBlocked && f.readyAt != 0 && r.host.Now()-f.readyAt < timeouts.LeaderSilence
}

func (r *reconfigurer) tryTransferLeadership() bool {
	isUrgent := r.host.RefusesLeadership() || !r.isReady() || r.isApplyStalled()
	isLeaving := !r.isInTarget(r.host.NodeID()) && r.GetVoterCount() > len(r.target.Nodes) ||
		r.membership.OutgoingReplicaId == r.replicaID
	if !isUrgent && r.host.Now() < r.transferRetryTime {
		return false
	}
	isTarget := cmp.Or(r.target.LeaderNodeID, r.host.NodeID()) == r.host.NodeID()
	if !isUrgent && !isLeaving && isTarget && !r.hasPreferredMember() {
		return false
	}
	for _, member := range r.GetSuccession() {
		if member.ReplicaId == r.replicaID || member.IsLearner || r.host.GetMemberPeer(member).RefusesLeadership {
			continue
		}
		isWorse := r.host.GetMemberPeer(member).Health.IsWorse
		isSelected := member.NodeId == r.target.LeaderNodeID && !isWorse || isLeaving && r.isInTarget(member.NodeId) ||
			r.isPreferred(member)
		if (isUrgent || isSelected && r.couldLead(member)) && r.isServiceable(member) && r.knowsMembership(member) {
			r.transferLeadership(member)
			return true
		}
	}
	return false
}

func (r *reconfigurer) transferLeadership(member *rpb.Member) {
	r.transferRetryTime = r.host.Now() + timeouts.TransferRetryDelay
	r.followers.getFollower(member.ReplicaId).needsAppend = true
	r.node.TransferLeader(member.ReplicaId)
	r.group.Wake()
}

// querySuccessor starts to correct an election that successorID should have won. The longer log wins regardless of the
// order of succession, and usually one follower has it in all partitions of the failed node.
func (r *reconfigurer) querySuccessor(successorID uint64) {
	if successor := findMember(r.membership, successorID); successor != nil && successorID != r.replicaID {
		r.successorID = successorID
		r.group.query(r.host.GetMemberPeer(successor))
	}
}

// tryTransferToSuccessor requires that successor has caught up and reported within lagTicks of the election. One that
// takes longer has no spare capacity, and the controller then chooses the leader.
func (r *reconfigurer) tryTransferToSuccessor(successor *rpb.Member) {
	r.successorID = 0
	f := r.followers.getFollower(successor.ReplicaId)
	if r.followers.tickCount > lagTicks || !r.CanPropose() || r.hasPendingChange() ||
		r.node.Status().Progress[successor.ReplicaId].State != tracker.StateReplicate {
		return
	}
	if r.isEligibleLeader(successor) && r.isInTarget(successor.NodeId) && r.knowsMembership(successor) &&
		!f.isApplyBlocked && !r.host.GetMemberPeer(successor).Health.IsWorse {
		r.successorTransferTerm = r.term
		r.transferLeadership(successor)
	}
}

// IsInterimLeader reports whether the replica has won an election, and awaits the report of the planned successor or
// the end of the transfer to it.
func (g *Group) IsInterimLeader() bool { return g.reconfigurer.isInterimLeader() }

func (r *reconfigurer) isInterimLeader() bool {
	isAwaitingReport := r.successorID != 0 && r.followers.tickCount <= lagTicks
	return r.isLeading && (isAwaitingReport || r.successorTransferTerm == r.term && !r.CanPropose())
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
	return r.isEligibleLeader(member) && r.followers.byReplicaID[member.ReplicaId].isCurrent
}

// isEligibleLeader has the conditions of couldLead that do not depend on the follower's log.
func (r *reconfigurer) isEligibleLeader(member *rpb.Member) bool {
	f, p := r.followers.byReplicaID[member.ReplicaId], r.host.GetMemberPeer(member)
	return f != nil && !f.isLoading && !member.IsLearner && !p.RefusesLeadership &&
		member.ReplicaId != r.membership.OutgoingReplicaId && r.host.Now()-p.ContactStart >= timeouts.TransferRetryDelay
}

// reconcileMembership proposes at most one step toward the target. A leader never demotes itself.
func (r *reconfigurer) reconcileMembership() {
	if outgoing := findMember(r.membership, r.membership.OutgoingReplicaId); outgoing != nil {
		if outgoing.ReplicaId != r.replicaID {
			r.proposer.proposeChange(raftpb.ConfChangeAddLearnerNode, outgoing)
		}
		return
	}
	if len(r.target.Nodes) == 0 {
		return
	}
	if member := r.findRemovableMember(); member != nil {
		r.proposer.proposeChange(raftpb.ConfChangeRemoveNode, member)
		return
	}
	if member := r.findSurplusVoter(); member != nil {
		r.proposer.proposeChange(raftpb.ConfChangeAddLearnerNode, member)
		return
	}
	for _, node := range r.target.Nodes {
		member := findMemberByNode(r.membership, node.ID)
		if member == nil {
			r.proposer.proposeChange(raftpb.ConfChangeAddLearnerNode,
				&rpb.Member{ReplicaId: r.host.GenerateID(), NodeId: node.ID, Address: node.Address})
			return
		}
		if member.IsLearner && r.GetVoterCount() <= len(r.target.Nodes) && r.isPromotable(member) &&
			r.tryPromote(member) {
			return
		}
	}
}

// findRemovableMember returns a member whose replica does not exist, or a learner outside the target, or nil. A live
// learner stays while a voter is silent, because it then has the third copy.
func (r *reconfigurer) findRemovableMember() *rpb.Member {
	for _, member := range r.membership.Members {
		isUnused := member.IsLearner && !r.isInTarget(member.NodeId) && (!r.isLive(member) || !r.hasSilentVoter())
		if isUnused || r.isMissing(member) {
			return member
		}
	}
	return nil
}

// findOutgoingVoter returns the least useful of the voters that must leave, or nil.
func (r *reconfigurer) findOutgoingVoter() (outgoing *rpb.Member) {
	for _, member := range r.membership.Members {
		isOutside := !r.isInTarget(member.NodeId)
		isLeaving := func(node TargetNode) bool { return node.ID == member.NodeId && node.IsLeaving }
		switch {
		case member.IsLearner:
		case !r.isLive(member) && (isOutside || slices.ContainsFunc(r.target.Nodes, isLeaving)):
			return member
		case isOutside && (outgoing == nil || outgoing.ReplicaId == r.replicaID || !r.followers.isCurrent(member)):
			outgoing = member
		}
	}
	return outgoing
}

// findSurplusVoter returns the voter to demote in a group with more voters than its target, or nil. It waits
// until the others have a current quorum.
func (r *reconfigurer) findSurplusVoter() *rpb.Member {
	surplus := r.findOutgoingVoter()
	if surplus == nil || surplus.ReplicaId == r.replicaID || r.GetVoterCount() <= len(r.target.Nodes) ||
		!r.hasCurrentQuorumWithout(surplus) {
		return nil
	}
	return surplus
}

// hasCurrentQuorumWithout reports whether a majority of the voters that remain after the demotion of voter is current.
func (r *reconfigurer) hasCurrentQuorumWithout(voter *rpb.Member) bool {
	currentCount := r.countVoters(func(member *rpb.Member) bool {
		return member != voter && r.followers.isCurrent(member)
	})
	return currentCount > (r.GetVoterCount()-1)/2
}

// tryPromote proposes the next step toward the promotion of learner. It returns false if that would replace a
// voter while another is silent: the group would then need all three other replicas.
func (r *reconfigurer) tryPromote(learner *rpb.Member) bool {
	switch outgoing := r.findOutgoingVoter(); {
	case !r.tryAnnounce(learner):
		return false
	case r.GetVoterCount() < len(r.target.Nodes):
		r.proposer.proposeChange(raftpb.ConfChangeAddNode, learner)
	case outgoing == nil || !r.mayReplace(learner, outgoing):
		return false
	default:
		r.proposer.proposeReplacement(learner, outgoing)
	}
	return true
}

// isPromotable reports whether the learner member should vote. One that is still loading does so only
// in a group that lacks a voter, so that a planned move never replaces a replica that could lead.
func (r *reconfigurer) isPromotable(member *rpb.Member) bool {
	if r.isServiceable(member) {
		return true
	}
	f := r.followers.getFollower(member.ReplicaId)
	return f.isCurrent && f.isLoading && r.countVoters(r.isLive) < len(r.target.Nodes)
}
