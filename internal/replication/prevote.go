package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// tieBreakCampaignCount is the number of campaigns after which a replica supports any equal candidate.
const tieBreakCampaignCount = 4

// earlyPreVote is a request that raft has ignored because this replica still had a leader.
type earlyPreVote struct {
	request *raftpb.Message
	expiry  time.Duration
}

// stepPreVote passes request to raft, and schedules this replica's own campaign so that exactly one
// replica becomes a candidate. A split vote would cost at least timeouts.Vote.
func (e *election) stepPreVote(request *raftpb.Message) {
	status := e.node.BasicStatus()
	own, candidate := e.group.getLogEnd(), logEnd{request.GetLogTerm(), request.GetIndex()}
	switch {
	case request.GetTerm() <= status.GetTerm() || e.campaignCount > tieBreakCampaignCount:
	case status.Lead != raft.None:
		e.earlyPreVote = earlyPreVote{proto.CloneOf(request), e.host.Now() + timeouts.PreVoteLifetime}
	case candidate.term < own.term || candidate.term == own.term && candidate.index < own.index:
		if e.campaignCount == 0 && e.voteCount == 0 && e.host.Now() < e.expectedEnd {
			e.deadline = e.host.Now()
		}
	case status.RaftState == raft.StatePreCandidate && candidate == own && e.replicaID < request.GetFrom():
		return
	default:
		e.extendDeadline(timeouts.PreVoteLifetime)
	}
	_ = e.node.Step(request) // Only responses cause errors.
	e.group.Wake()
}

// stepEarlyPreVote answers the follower that detected the failure first, which would otherwise have to wait
// for its next campaign.
func (e *election) stepEarlyPreVote() {
	early := e.earlyPreVote
	e.earlyPreVote = earlyPreVote{}
	if e.host.Now() < early.expiry {
		e.stepPreVote(early.request)
	}
}

// rejectStalePreVote tells a pre-candidate this replica's term. A pre-vote raises no term, so the
// only electable replica could otherwise ask forever for the term that the others have adopted.
func (e *election) rejectStalePreVote(request *rpb.RaftMessage) {
	if raftpb.MessageType(request.Type) == raftpb.MsgPreVote && request.Term <= e.term {
		e.group.send(&raftpb.Message{
			Type: raftpb.MsgPreVoteResp.Enum(), To: &request.From, From: new(e.replicaID), Term: new(e.term),
			Reject: new(true),
		})
	}
}
