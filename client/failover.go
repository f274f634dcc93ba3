package client

import (
	"math"
	"slices"
	"time"
)

// Requests find a leader themselves: after a failure they go to the leader that the node named, or else to the next
// replica, which holds them during an election. If that keeps failing, the partition backs off as a whole, so that
// its traffic does not grow with the number of waiting calls. docs/sdk-rules.md has the rules of all SDKs.
const (
	// maxImmediateFailoverCount allows for a failed leader and one redirect.
	maxImmediateFailoverCount = 2
	// unlimited is the sendAllowance of a partition that is not backing off.
	unlimited = math.MaxInt
	// refreshDelay is how long a partition fails before the client fetches the partition map again.
	refreshDelay       = 500 * time.Millisecond
	maxRefreshInterval = 5 * time.Second
)

// failOverLocked selects another node for the partition of call, whose attempt has failed with reason.
func (c *Client) failOverLocked(call *call, reason *Error) {
	c.applyRoutesLocked(reason.Route)
	target, failedAddress := c.partitions.findPartition(call.hash), call.attempt.stream.address
	if target.leader != failedAddress {
		return
	}
	target.leader, target.isLeaderGuessed, target.lastError = reason.Route.GetLeaderAddress(), true, reason
	if target.leader == "" || target.leader == failedAddress {
		target.leader = target.selectNextReplica(failedAddress)
	}
	c.countFailureLocked(target)
}

// selectNextReplica returns the addresses in turn. It returns failedAddress only if there is no other.
func (p *partition) selectNextReplica(failedAddress string) (address string) {
	addresses := slices.Concat(p.addresses, p.fallbackAddresses)
	for range addresses {
		address = addresses[p.nextReplicaIndex%len(addresses)]
		p.nextReplicaIndex++
		if address != failedAddress {
			break
		}
	}
	return address
}

func (c *Client) countFailureLocked(target *partition) {
	now := time.Now()
	if target.failureCount == 0 {
		target.firstFailureTime = now
	}
	target.failureCount++
	if duration := now.Sub(target.firstFailureTime); duration > refreshDelay {
		c.refreshRoutesLocked(now, min(duration/2, maxRefreshInterval))
	}
	if target.failureCount > maxImmediateFailoverCount {
		c.backOffLocked(target, getBackoff(target.failureCount-maxImmediateFailoverCount))
	}
	// Only the first backoff adds watches, or a leader that fails every request would end each backoff at once.
	if target.failureCount == maxImmediateFailoverCount+1 {
		c.watchRouteLocked(target, "", now)
	}
}

// backOffLocked sends nothing for delay, and then one request. The others follow when that is answered, or has not
// failed for another delay: it may be a long poll.
func (c *Client) backOffLocked(target *partition, delay time.Duration) {
	target.sendAllowance = 0
	target.backoffID++
	backoffID := target.backoffID
	c.runAfter(delay, func() {
		if target.backoffID != backoffID {
			return
		}
		c.resumeLocked(target, 1)
		c.runAfter(delay, func() {
			if target.backoffID == backoffID {
				c.resumeLocked(target, unlimited)
			}
		})
	})
}

// confirmLeaderLocked records that address serves target, and ends a backoff.
func (c *Client) confirmLeaderLocked(target *partition, address string) {
	target.leader, target.isLeaderGuessed, target.nextReplicaIndex = address, false, 0
	target.backoffID++
	c.resumeLocked(target, unlimited)
}

// waitForLeaderLocked suspends q until target has a route and its backoff ends.
func (c *Client) waitForLeaderLocked(target *partition, q *queue, now time.Time) {
	q.isWaitingForLeader, target.waitingQueues = true, append(target.waitingQueues, q)
	if target.leader == "" {
		c.refreshRoutesLocked(now, minRefreshInterval)
	}
}

// resumeLocked sends the waiting queues in their order. Those beyond sendAllowance wait again.
func (c *Client) resumeLocked(target *partition, sendAllowance int) {
	queues := target.waitingQueues
	target.waitingQueues, target.sendAllowance = nil, sendAllowance
	for _, q := range queues {
		q.isWaitingForLeader = false
		c.advanceLocked(q)
	}
}

// moveOverdueCallsLocked sends the attempts at former leaders of target to its confirmed leader, if one of them is
// overdue. Until then the former leader may still answer, as after a planned transfer, which leaves no outcome unknown.
func (c *Client) moveOverdueCallsLocked(target *partition, now time.Time) {
	isAtFormerLeader := func(call *call) bool {
		return call.state == callInFlight && target.containsHash(call.hash) &&
			call.attempt.stream.address != target.leader
	}
	calls := c.pending.filter(isAtFormerLeader)
	if !slices.ContainsFunc(calls, func(call *call) bool { return call.isOverdue(now) }) {
		return
	}
	for _, call := range calls {
		if isAtFormerLeader(call) {
			call.abandonAttemptLocked()
			c.closeIfAbandonedLocked(call.attempt.stream)
			c.retryLocked(call, newUnavailableError("no response from %s", call.attempt.stream.address), 0)
		}
	}
}
