package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/directack"
	"github.com/qcommit/qcommit/internal/api/payload"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// A client requests grants while it has credit. A grant costs 1, and a commit that directly follows the client's
	// own request to the session earns affinityCredit. So a client without affinity soon stops requesting them.
	initialGrantCredit, maxGrantCredit, affinityCredit = 16, 256, 4
	maxGrantCount                                      = 1 << 16
	maxUnsentCopyCount                                 = 1024
	// voteTimeout is the wait for a follower's vote, after the leader's, until the commit is sent as an ordinary one.
	voteTimeout = 100 * time.Millisecond
)

// ExperimentCommitCounts counts the successful commits of this process with the experimental two-hop path on.
var ExperimentCommitCounts struct{ All, Fast atomic.Int64 }

type heldGrant struct {
	*pb.Grant
	// receiveTime is the local time that corresponds to CommitTime.
	receiveTime time.Time
}

// fastPath is a client's state of the two-hop path (journal/fast-path.md).
type fastPath struct {
	// grants loses a grant when a commit uses it, so that no two commits have the same one.
	grants map[string]heldGrant
	credit int
	// recentSessions detects affinity without grants.
	recentSessions [512]struct{ hash, nextIndex uint64 }
}

// votes is the state of an attempt that was sent to all replicas.
type votes struct {
	grant          *pb.Grant
	firstReplicaID uint64
	missingCount   int
	hasLeaderVoted bool
}

// startFastAttemptLocked also sends the new attempt of call to the followers, if the client holds the session.
func (c *Client) startFastAttemptLocked(call *call, target *partition, now time.Time) {
	if c.isForwarder || c.hasGateways || c.options.GetRoutes != nil {
		return
	}
	isShortRead := call.request.Read != nil && call.getWaitDuration() == 0
	call.attempt.requestsGrant = c.fast.credit > 0 && (call.request.Commit != nil || isShortRead)
	held, isHeld := c.fast.grants[call.sessionID]
	delete(c.fast.grants, call.sessionID) // Any other request revokes it.
	if !isHeld || !call.suitsGrant(held.Grant) || len(target.addresses) < directack.VoterCount {
		if call.attempt.requestsGrant {
			for _, address := range target.addresses {
				c.getOptionalStreamLocked(address, now)
			}
		}
		return
	}
	held.CommitTime += now.Sub(held.receiveTime).Microseconds()
	call.attempt.votes = votes{grant: held.Grant, missingCount: 1}
	call.isShared = true
	request := &pb.Request{
		Id: call.attempt.id, Commit: call.request.Commit, Grant: held.CloneVT(),
		TimeoutMs: getMillisecondsUntil(call.deadline, now),
	}
	request.Grant.IsCopy = true
	for _, address := range target.addresses {
		s := c.getOptionalStreamLocked(address, now)
		if s != nil && s != call.attempt.stream && len(s.unsentCopies) < maxUnsentCopyCount {
			s.unsentCopies = append(s.unsentCopies, request)
			call.attempt.votes.missingCount++
			notify(s.hasWork)
		}
	}
}

func (call *call) suitsGrant(grant *pb.Grant) bool {
	commit := call.request.Commit
	if commit == nil || call.attemptCount > 1 || call.hasCallerCommitID || len(call.queue.calls) > 1 {
		return false
	}
	isExpectedVersion := commit.ExpectedVersion == nil || *commit.ExpectedVersion == grant.BaseVersion
	return call.class == smallWrites && isExpectedVersion && commit.TruncateFrom == nil &&
		commit.GetTrimBefore() <= grant.NextIndex
}

// appendUnsentCopies sends a copy also after its call has completed, which saves the replica a fetch from the leader.
func (s *stream) appendUnsentCopies(requests []*pb.Request, size int) []*pb.Request {
	count := 0
	for ; count < len(s.unsentCopies) && len(requests) < maxBatchCount && size < maxBatchSize; count++ {
		source := s.unsentCopies[count]
		size += len(source.Commit.Payload)
		request := &pb.Request{Id: source.Id, Commit: source.Commit, Grant: source.Grant, TimeoutMs: source.TimeoutMs}
		requests = append(requests, request)
	}
	if s.unsentCopies = slices.Delete(s.unsentCopies, 0, count); len(s.unsentCopies) > 0 {
		notify(s.hasWork)
	}
	return requests
}

// handleVoteLocked processes a response from s to an attempt that was sent to all replicas.
func (c *Client) handleVoteLocked(call *call, s *stream, response *pb.Response) {
	v, replicaID := &call.attempt.votes, response.Vote.GetReplicaId()
	isLeader := s == call.attempt.stream
	v.missingCount--
	v.hasLeaderVoted = v.hasLeaderVoted || isLeader
	switch {
	case isLeader && response.Vote == nil:
		// The leader has evaluated the commit. If it has refused it, its successor may still recover a copy.
		call.isOutcomeUnknown = response.Error != nil
		c.handleResponseLocked(call, response)
	case replicaID != 0 && v.firstReplicaID != 0 && replicaID != v.firstReplicaID:
		ExperimentCommitCounts.Fast.Add(1)
		c.handleResponseLocked(call, newFastResponse(v.grant, call.request.Commit))
	case v.missingCount == 0:
		c.abandonVotesLocked(call)
	case replicaID != 0:
		v.firstReplicaID = replicaID
	}
}

func newFastResponse(grant *pb.Grant, commit *pb.CommitRequest) *pb.Response {
	next := grant.CloneVT()
	next.BaseVersion, next.Version = grant.Version, grant.Version+1
	next.NextIndex += uint64(payload.GetMessageCount(commit.Payload))
	return &pb.Response{Grant: next, Commit: &pb.CommitResponse{
		Version: grant.Version, FirstIndex: grant.NextIndex, NextIndex: next.NextIndex, CommitTime: grant.CommitTime,
	}}
}

func (call *call) areVotesOverdue(now time.Time) bool {
	return call.state == callInFlight && call.attempt.votes.hasLeaderVoted && now.Sub(call.attempt.startTime) > voteTimeout
}

// abandonVotesLocked sends call again as an ordinary commit.
func (c *Client) abandonVotesLocked(call *call) {
	call.attempt.stream.unansweredBytes -= call.getSize()
	c.abandonAttemptLocked(call)
	call.queue.startRecovery()
	c.advanceLocked(call.queue)
}

// recordResponse keeps the grant in response, and updates the credit.
func (f *fastPath) recordResponse(call *call, response *pb.Response) {
	recent := &f.recentSessions[call.hash%uint64(len(f.recentSessions))]
	if commit := response.Commit; commit != nil {
		ExperimentCommitCounts.All.Add(1)
		usedGrant := call.attempt.votes.grant
		isUninterrupted := recent.hash == call.hash && recent.nextIndex == commit.FirstIndex
		if isUninterrupted || usedGrant != nil && usedGrant.NextIndex == commit.FirstIndex {
			f.credit = min(f.credit+affinityCredit, maxGrantCredit)
		}
		recent.hash, recent.nextIndex = call.hash, commit.NextIndex
	} else if call.request.Read != nil {
		recent.hash, recent.nextIndex = call.hash, response.Read.GetNextIndex()
	}
	if response.Grant == nil {
		return
	}
	if len(f.grants) >= maxGrantCount {
		clear(f.grants)
	}
	f.credit = max(0, f.credit-1)
	f.grants[call.sessionID] = heldGrant{response.Grant, time.Now()}
}

func (c *Client) abandonOverdueVotesLocked(now time.Time) {
	if c.fast == nil {
		return
	}
	for _, call := range c.pending.filter(func(call *call) bool { return call.areVotesOverdue(now) }) {
		c.abandonVotesLocked(call)
	}
}
