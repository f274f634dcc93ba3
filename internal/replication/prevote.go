package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// preVoteLifetime is how long a pre-vote request that arrived too early is kept, and how long a replica
	// leaves the election to a candidate that it supports.
	preVoteLifetime = 100 * time.Millisecond
	// tieBreakCampaignCount is the number of campaigns after which a replica supports any equal candidate.
	tieBreakCampaignCount = 4
)

// earlyPreVote is a request that raft has ignored because this replica still had a leader.
type earlyPreVote struct {
	request *raftpb.Message
	expiry  time.Duration
}

// stepPreVote passes request to raft, and schedules this replica's own campaign so that exactly one
// replica becomes a candidate. A split vote would cost at least voteTimeout.
func (g *Group) stepPreVote(request *raftpb.Message) {
	e, status := &g.election, g.node.BasicStatus()
	own, candidate := g.getLogEnd(), logEnd{request.GetLogTerm(), request.GetIndex()}
	switch {
	case request.GetTerm() <= status.GetTerm() || e.campaignCount > tieBreakCampaignCount:
	case status.Lead != raft.None:
		e.earlyPreVote = earlyPreVote{proto.CloneOf(request), g.host.now + preVoteLifetime}
	case candidate.term < own.term || candidate.term == own.term && candidate.index < own.index:
		if e.campaignCount == 0 && e.voteCount == 0 && g.host.now < e.expectedEnd {
			e.deadline = g.host.now
		}
	case status.RaftState == raft.StatePreCandidate && candidate == own && g.replicaID < request.GetFrom():
		return
	default:
		g.extendElectionDeadline(preVoteLifetime)
	}
	_ = g.node.Step(request) // Only responses cause errors.
	g.Wake()
}

// stepEarlyPreVote spares the follower that noticed a failure first the delay of its next campaign.
func (g *Group) stepEarlyPreVote() {
	early := g.election.earlyPreVote
	g.election.earlyPreVote = earlyPreVote{}
	if g.host.now < early.expiry {
		g.stepPreVote(early.request)
	}
}
