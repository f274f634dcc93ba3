package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// While a partition has no known leader, its requests are parked and each replica has at most one
// probe in flight. A probe is a linearizable read, so it changes nothing, can go to all replicas at
// once, and succeeds only on a leader that a quorum confirms. A replica answers it after a running election.
const (
	// The time between rounds of probes is the search's duration, within these bounds. Every client of a slow
	// partition searches, and more frequent probes would keep its replicas saturated.
	minProbeInterval = 5 * time.Millisecond
	maxProbeInterval = 500 * time.Millisecond
	probeTimeout     = 5 * time.Second
	// refreshDelay is the duration of a search after which the replica addresses are doubted.
	refreshDelay       = 500 * time.Millisecond
	maxRefreshInterval = 5 * time.Second
)

// suspectLeaderLocked records that address failed to serve target.
func (c *Client) suspectLeaderLocked(target *partition, address string, reason *Error) {
	if target.leader == address {
		target.leader, target.lastError = "", reason
		target.addCandidates(reason.Route)
	}
}

// parkLocked makes q wait until target has a confirmed leader.
func (c *Client) parkLocked(target *partition, q *queue) {
	target.leader = ""
	q.isParked, target.parked = true, append(target.parked, q)
	c.scheduleSearchLocked(target)
}

func (c *Client) scheduleSearchLocked(target *partition) {
	if target.isSearchScheduled || len(target.parked) == 0 {
		return
	}
	now := time.Now()
	if target.searchTime.IsZero() {
		target.searchTime = now
	}
	target.isSearchScheduled = true
	interval := getProbeInterval(target.probeTime.Sub(target.searchTime))
	c.runAfter(target.probeTime.Add(interval).Sub(now), func() {
		target.isSearchScheduled = false
		c.searchLocked(target)
		c.scheduleSearchLocked(target)
	})
}

// searchLocked runs one round of the search for the leader of target.
func (c *Client) searchLocked(target *partition) {
	target.parked = slices.DeleteFunc(target.parked, func(q *queue) bool { return len(q.calls) == 0 })
	if target.leader != "" || len(target.parked) == 0 {
		c.resumeLocked(target)
		return
	}
	now := time.Now()
	c.probeLocked(target, target.parked[0].calls[0], now)
	if len(target.addresses) == 0 {
		c.refreshRoutesLocked(now, minRefreshInterval)
	} else if duration := now.Sub(target.searchTime); duration > refreshDelay {
		c.refreshRoutesLocked(now, min(duration/2, maxRefreshInterval))
	}
}

func getProbeInterval(searchDuration time.Duration) time.Duration {
	return min(max(searchDuration, minProbeInterval), maxProbeInterval)
}

// resumeLocked ends the search and resends the parked queues in their order.
func (c *Client) resumeLocked(target *partition) {
	parked := target.parked
	target.parked, target.candidates, target.searchTime = nil, nil, time.Time{}
	for _, q := range parked {
		q.isParked = false
		c.advanceLocked(q)
	}
}

// probeLocked probes every possible leader of target, with a request that the token of the waiting
// call also permits.
func (c *Client) probeLocked(target *partition, waiting *call, now time.Time) {
	target.probeTime = now
	if target.probes == nil {
		target.probes = map[string]*call{}
	}
	for _, address := range slices.Concat(target.candidates, target.addresses) {
		if target.probes[address] != nil {
			continue
		}
		s := c.getStreamLocked(address, smallWrites, now)
		if s == nil {
			continue
		}
		probe := &call{probedPartition: target, hash: waiting.hash, ctx: context.Background(), deadline: now.Add(probeTimeout)}
		if waiting.sessionID != "" {
			probe.request.Stat = &pb.StatRequest{SessionId: waiting.sessionID}
		} else {
			probe.request.ListPartition = &pb.ListPartitionRequest{FirstHash: waiting.hash, Prefix: waiting.request.ListPartition.GetPrefix(), Limit: 1}
		}
		target.probes[address] = probe
		c.trackLocked(probe)
		c.startAttemptLocked(probe, s, now)
	}
}

func (c *Client) endProbeLocked(probe *call) {
	c.endAttemptLocked(probe)
	probe.state = callCompleted
	c.pending.remove(probe)
	delete(probe.probedPartition.probes, probe.attempt.stream.address)
}

// handleProbeResponseLocked takes any answer but a leader error as leadership. An access error proves
// nothing, but ends the search so that the requests get their own answers, from the hinted leader if any.
func (c *Client) handleProbeResponseLocked(probe *call, details *Error) {
	c.endProbeLocked(probe)
	c.applyRouteLocked(details.GetRoute())
	target := c.findPartitionLocked(probe.hash)
	if isLeaderError(details) {
		target.lastError = details
		return
	}
	leader := probe.attempt.stream.address
	if isAccessError(details) {
		leader = cmp.Or(target.lastError.GetRoute().GetLeaderAddress(), leader)
	}
	now, isChanged := time.Now(), target.leader != leader
	if !isChanged {
		target.confirmationTime = now
	}
	target.leader, target.lastError = leader, nil
	// An older probe must not restore a former leader.
	for _, other := range target.probes {
		c.endProbeLocked(other)
	}
	if isChanged {
		c.moveStalledCallsLocked(target, now)
	}
	c.resumeLocked(target)
}

// moveStalledCallsLocked abandons all attempts at former leaders of target if one of them is stalled. The
// newer ones would otherwise delay their sessions by another minStallTimeout.
func (c *Client) moveStalledCallsLocked(target *partition, now time.Time) {
	isAtFormerLeader := func(call *call) bool {
		return call.state == callInFlight && call.queue != nil && call.attempt.stream.address != target.leader &&
			call.hash >= target.firstHash && call.hash <= target.lastHash
	}
	calls := c.pending.filter(isAtFormerLeader)
	if !slices.ContainsFunc(calls, func(call *call) bool { return c.isStalledLocked(call, now) }) {
		return
	}
	for _, call := range calls {
		if isAtFormerLeader(call) {
			c.handleStallLocked(call, now)
		}
	}
}
