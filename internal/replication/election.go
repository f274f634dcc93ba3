package replication

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// maxBackoffShift limits both delays to 16 times their initial value.
const maxBackoffShift = 4

// election decides when a replica campaigns. Followers never tick raft: its timer draws from an
// unseeded source and cannot react to a closed connection.
type election struct {
	*replicaState
	host  nodeView
	group electionGroup
	// isReady is StateMachine.IsReady.
	isReady func() bool

	deadline        time.Duration
	leaderlessSince time.Duration
	// expectedEnd is timeouts.Election after this replica last gave up a leader.
	expectedEnd  time.Duration
	earlyPreVote earlyPreVote
	// staleMessageEnd is timeouts.PreVoteLifetime after the connection to the leader of disconnectTerm has closed.
	staleMessageEnd time.Duration
	disconnectTerm  uint64
	// campaignCount and voteCount count pre-votes and votes since the last contact with a leader.
	campaignCount, voteCount int
	contacts                 contacts
	// successorID is the replica that should replace the failed target leader, or 0 while there is a leader.
	successorID uint64
}

// electionGroup is what an election uses of its Group.
type electionGroup interface {
	getLogEnd() logEnd
	mayVote(term uint64, candidate logEnd) bool
	queryMembers()
	send(message *raftpb.Message)
	failOnError(err error)
	Wake()
}

// contacts maps the newest senders to their nodes, for responses to replicas that the applied
// membership does not contain yet.
type contacts []contact

type contact struct {
	replicaID uint64
	peer      *peers.Peer
}

const maxContactCount = 8

func (c contacts) find(replicaID uint64) *peers.Peer {
	for _, entry := range c {
		if entry.replicaID == replicaID {
			return entry.peer
		}
	}
	return nil
}

func (c *contacts) record(replicaID uint64, p *peers.Peer) {
	if c.find(replicaID) == nil {
		*c = append(*c, contact{replicaID, p})
		*c = slices.Delete(*c, 0, max(0, len(*c)-maxContactCount))
	}
}

// startTimer schedules the first campaign by this replica's rank among the voters other
// than failedLeaderID.
func (e *election) startTimer(failedLeaderID uint64) {
	e.leaderlessSince, e.deadline = e.host.Now(), e.host.Now()
	succession := e.GetSuccession()
	if len(succession) > 1 && succession[0].ReplicaId == failedLeaderID && e.target.LeaderNodeID != 0 {
		e.successorID = succession[1].ReplicaId
	}
	for _, member := range succession {
		if member.ReplicaId == e.replicaID {
			return
		}
		if member.ReplicaId != failedLeaderID && !member.IsLearner {
			e.deadline += timeouts.CampaignInterval
		}
	}
}

func (e *election) extendDeadline(delay time.Duration) {
	e.deadline = max(e.deadline, e.host.Now()+delay)
}

// getBackoff returns a random delay of one to two times base, doubled attemptCount times.
func (e *election) getBackoff(base time.Duration, attemptCount int) time.Duration {
	return e.host.DrawDelay(base << min(attemptCount, maxBackoffShift))
}

// getVoteTimeout allows for the queues of a saturated member, behind which each attempt would otherwise expire.
func (e *election) getVoteTimeout() time.Duration {
	timeout := timeouts.Vote
	for _, member := range e.membership.Members {
		if member.ReplicaId == e.replicaID {
			continue
		}
		roundTrip := e.host.GetMemberPeer(member).Contact.RoundTrips.GetNewestLatency(e.host.Now())
		if roundTrip <= timeouts.LeaderSilence {
			timeout = max(timeout, 2*roundTrip)
		}
	}
	return timeout
}

func (e *election) recordMessage(sender *peers.Peer, message *raftpb.Message) {
	if message.GetTerm() < e.term {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		e.campaignCount, e.voteCount, e.successorID = 0, 0, 0
		e.deadline = e.host.Now() + peers.GetSilenceTimeout(sender.IsIdle)
	case raftpb.MsgForgetLeader:
		if e.state != raft.StateLeader {
			e.startTimer(message.GetFrom())
		}
	}
}

func (e *election) handleRoleChange(previousState raft.StateType, adoptedTerm uint64) {
	switch {
	case e.state == raft.StateLeader:
		e.campaignCount, e.voteCount = 0, 0
		e.deadline = math.MaxInt64
	case previousState == raft.StateLeader:
		e.leaderlessSince = e.host.Now()
		e.deadline = e.host.Now() + max(timeouts.LeaderSilence, e.getVoteTimeout())
	case e.leaderID == raft.None && e.state != raft.StatePreCandidate && e.term > adoptedTerm &&
		e.node.BasicStatus().GetVote() != raft.None && e.group.getLogEnd().term < e.term:
		// This replica has voted in a term that has no leader yet.
		e.extendDeadline(e.getBackoff(e.getVoteTimeout(), e.voteCount))
		e.voteCount++
	}
}

// broadcastStepDown tells the followers that this leader has lost its quorum, so that they campaign
// without waiting for timeouts.LeaderSilence.
func (e *election) broadcastStepDown() {
	for _, member := range e.membership.Members {
		if member.ReplicaId != e.replicaID {
			e.group.send(&raftpb.Message{
				Type: raftpb.MsgForgetLeader.Enum(), To: new(member.ReplicaId), From: new(e.replicaID),
				Term: new(e.term),
			})
		}
	}
}

func (e *election) handleDisconnect(nodeID uint64) {
	member := findMemberByNode(e.knownMembership, nodeID)
	switch {
	case member == nil:
	case e.state == raft.StateLeader:
		e.node.ReportUnreachable(member.ReplicaId)
	case member.ReplicaId == e.node.BasicStatus().Lead: // leaderID lacks the messages of this iteration.
		e.forgetLeader()
		e.disconnectTerm = e.node.BasicStatus().GetTerm()
		e.staleMessageEnd = e.host.Now() + timeouts.PreVoteLifetime
	}
}

// isStaleMessage reports whether message may have been in flight when the leader stopped. Each direction has
// its own connection, so it can arrive after the disconnect, and it would end this replica's campaign.
func (e *election) isStaleMessage(message *raftpb.Message) bool {
	isFromLeader := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgApp
	return isFromLeader && e.host.Now() < e.staleMessageEnd && message.GetTerm() == e.disconnectTerm
}

// forgetLeader lets this replica grant pre-votes. A false positive is harmless, because the other
// follower rejects them while it receives messages from the leader.
func (e *election) forgetLeader() {
	e.startTimer(e.node.BasicStatus().Lead)
	e.group.failOnError(e.node.ForgetLeader())
	e.expectedEnd = e.host.Now() + timeouts.Election
	e.stepEarlyPreVote()
	e.group.Wake()
}

func (e *election) handleTimeout() {
	status := e.node.BasicStatus()
	if status.Lead != raft.None {
		e.forgetLeader()
		return
	}
	if status.GetTerm() > e.term || status.GetCommit() > e.appliedIndex && e.leaderlessSince == e.host.Now() {
		// This iteration has yet to extend the deadline for a vote, or to apply what the leader's last frame has
		// committed. A campaign would depose the candidate that has just received that vote.
		e.deadline = e.host.Now() + time.Millisecond
		return
	}
	if status.GetCommit() > e.appliedIndex {
		// For each campaign, raft would read all unapplied entries in search of a membership change.
		// After a restart that is the whole buffer, and the replica cannot lead before its replay ends.
		e.deadline = e.host.Now() + timeouts.CampaignInterval
		e.group.queryMembers()
		return
	}
	e.deadline = e.host.Now() + e.getBackoff(timeouts.CampaignInterval, e.campaignCount)
	e.campaignCount++
	// The reports tell a replica that was removed, and let a pending rejoin check pass.
	e.group.queryMembers()
	self := findMember(e.membership, e.replicaID)
	isEligible := e.isReady() && !e.host.RefusesLeadership() ||
		e.host.Now()-e.leaderlessSince > timeouts.UnreadyCampaignDelay
	if self != nil && !self.IsLearner && isEligible && e.group.mayVote(e.term+1, e.group.getLogEnd()) {
		e.group.failOnError(e.node.Campaign())
		e.group.Wake()
	}
}
