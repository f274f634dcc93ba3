package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

const (
	// leaderTimeout is the silence after which a follower gives up its leader. A closed connection
	// has the same effect at once, and missing keepalives have it earlier.
	leaderTimeout = 450 * time.Millisecond
	// campaignInterval separates the first campaigns of the voters, and is the first retry delay.
	campaignInterval = 25 * time.Millisecond
	// voteTimeout is the least time allowed for the syncs of an election.
	voteTimeout = 250 * time.Millisecond
	// maxBackoffShift limits both delays to 16 times their initial value.
	maxBackoffShift = 4
	// unreadyCampaignDelay is how long a replica that could not serve leaves elections to the others.
	unreadyCampaignDelay = 2 * time.Second
)

// election decides when a replica campaigns. Followers never tick raft: its timer draws from an
// unseeded source and cannot react to a closed connection.
type election struct {
	deadline        time.Duration
	leaderlessSince time.Duration
	// expectedEnd is maxElectionDuration after this replica last gave up a leader.
	expectedEnd  time.Duration
	earlyPreVote earlyPreVote
	// staleHeartbeatEnd is preVoteLifetime after the connection to the leader has closed.
	staleHeartbeatEnd time.Duration
	// campaignCount and voteCount count pre-votes and votes since the last contact with a leader.
	campaignCount, voteCount int
	contacts                 contacts
}

// contacts maps the newest senders to their nodes, for responses to replicas that the applied
// membership does not contain yet.
type contacts []contact

type contact struct {
	replicaID uint64
	peer      *peer
}

const maxContactCount = 8

func (c contacts) find(replicaID uint64) *peer {
	for _, entry := range c {
		if entry.replicaID == replicaID {
			return entry.peer
		}
	}
	return nil
}

func (c *contacts) record(replicaID uint64, p *peer) {
	if c.find(replicaID) == nil {
		*c = append(*c, contact{replicaID, p})
		*c = slices.Delete(*c, 0, max(0, len(*c)-maxContactCount))
	}
}

// startElectionTimer schedules the first campaign by this replica's rank among the voters other
// than failedLeaderID.
func (g *Group) startElectionTimer(failedLeaderID uint64) {
	g.election.leaderlessSince, g.election.deadline = g.host.now, g.host.now
	for _, member := range g.GetSuccession() {
		if member.ReplicaId == g.replicaID {
			return
		}
		if member.ReplicaId != failedLeaderID && !member.IsLearner {
			g.election.deadline += campaignInterval
		}
	}
}

// GetSuccession returns the members in the order of the target, and then those outside it.
func (g *Group) GetSuccession() []*rpb.Member {
	getRank := func(member *rpb.Member) uint {
		return uint(slices.IndexFunc(g.target.Nodes, func(node TargetNode) bool { return node.ID == member.NodeId }))
	}
	compareRanks := func(a, b *rpb.Member) int { return cmp.Compare(getRank(a), getRank(b)) }
	return slices.SortedStableFunc(slices.Values(g.membership.Members), compareRanks)
}

func (g *Group) extendElectionDeadline(delay time.Duration) {
	g.election.deadline = max(g.election.deadline, g.host.now+delay)
}

// getBackoff returns a random delay of one to two times base, doubled attemptCount times.
func (g *Group) getBackoff(base time.Duration, attemptCount int) time.Duration {
	return g.host.drawDelay(base << min(attemptCount, maxBackoffShift))
}

func (g *Group) noteElectionMessage(sender *peer, message *raftpb.Message) {
	if message.GetTerm() < g.term {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		g.election.campaignCount, g.election.voteCount = 0, 0
		g.election.deadline = g.host.now + getSilenceTimeout(sender.isIdle)
	case raftpb.MsgForgetLeader:
		if g.state != raft.StateLeader {
			g.startElectionTimer(message.GetFrom())
		}
	}
}

func (g *Group) handleRoleChange(previousState raft.StateType) {
	switch {
	case g.state == raft.StateLeader:
		g.election.campaignCount, g.election.voteCount = 0, 0
		g.election.deadline = math.MaxInt64
	case previousState == raft.StateLeader:
		g.election.leaderlessSince, g.election.deadline = g.host.now, g.host.now+leaderTimeout
	case g.leaderID == raft.None && g.state != raft.StatePreCandidate && g.term > g.gate.AdoptedTerm() &&
		g.node.BasicStatus().GetVote() != raft.None && g.getLogEnd().term < g.term:
		// This replica has voted in a term that has no leader yet.
		g.extendElectionDeadline(g.getBackoff(voteTimeout, g.election.voteCount))
		g.election.voteCount++
	}
}

// announceResignation spares the followers the timeout after a leader has lost its quorum.
func (g *Group) announceResignation() {
	for _, member := range g.membership.Members {
		if member.ReplicaId != g.replicaID {
			g.send(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), To: new(member.ReplicaId), From: new(g.replicaID), Term: new(g.term)})
		}
	}
}

func (g *Group) handleDisconnect(nodeID uint64) {
	member := findMemberByNode(g.knownMembership, nodeID)
	switch {
	case member == nil:
	case g.state == raft.StateLeader:
		g.node.ReportUnreachable(member.ReplicaId)
	case member.ReplicaId == g.leaderID:
		g.forgetLeader()
		g.election.staleHeartbeatEnd = g.host.now + preVoteLifetime
	}
}

// isStaleHeartbeat reports whether message may have been in flight when the leader stopped. Each direction has
// its own connection, so it can arrive after the disconnect, and it would end this replica's campaign.
func (g *Group) isStaleHeartbeat(message *raftpb.Message) bool {
	return g.leaderID == raft.None && message.GetTerm() == g.term && g.host.now < g.election.staleHeartbeatEnd
}

// forgetLeader lets this replica grant pre-votes. A false alarm is harmless, because the other
// follower rejects them while it hears the leader.
func (g *Group) forgetLeader() {
	g.check(g.node.ForgetLeader())
	g.startElectionTimer(g.leaderID)
	g.election.expectedEnd = g.host.now + maxElectionDuration
	g.stepEarlyPreVote()
	g.Wake()
}

func (g *Group) handleElectionTimeout() {
	status := g.node.BasicStatus()
	if status.Lead != raft.None {
		g.forgetLeader()
		return
	}
	if status.GetCommit() > g.appliedIndex && g.election.leaderlessSince == g.host.now {
		// This iteration has yet to apply what the leader's last frame has committed.
		g.election.deadline = g.host.now + time.Millisecond
		return
	}
	if status.GetCommit() > g.appliedIndex {
		// For each campaign, raft would read all unapplied entries in search of a membership change.
		// After a restart that is the whole buffer, and the replica cannot lead before its replay ends.
		g.election.deadline = g.host.now + campaignInterval
		g.queryMembers()
		return
	}
	g.election.deadline = g.host.now + g.getBackoff(campaignInterval, g.election.campaignCount)
	g.election.campaignCount++
	// The reports tell a replica that was removed, and let a closed gate open.
	g.queryMembers()
	self := findMember(g.membership, g.replicaID)
	isEligible := g.machine.IsReady() && !g.host.refusesLeadership() || g.host.now-g.election.leaderlessSince > unreadyCampaignDelay
	if self != nil && !self.IsLearner && isEligible && g.mayVote(g.term+1, g.getLogEnd()) {
		g.check(g.node.Campaign())
		g.Wake()
	}
}
