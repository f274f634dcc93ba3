package router

import (
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Requests find a leader themselves: after a failure they go to the leader that the node named, or else to the next
// replica, which holds them during an election. If that keeps failing, the partition backs off as a whole, so that
// its traffic does not grow with the number of waiting calls. docs/sdk-rules.md has the rules of all SDKs.
const (
	// maxImmediateFailoverCount allows for a failed leader and one redirect.
	maxImmediateFailoverCount = 2
	// unlimited is the sendAllowance of a partition that is not backing off.
	unlimited = math.MaxInt
)

// failOverLocked selects another node for the partition of call, whose attempt has failed with reason.
func (d *dispatcher) failOverLocked(call *call, reason *pb.Error) {
	d.applyRoutesLocked(reason.Route)
	address := call.attempt.stream.address
	if d.isShared() && call.attempt.isSent {
		// The errors of other calls quote the partition's, and a response can name the session or commit ID of call.
		redacted := newUnavailableError("another request to %s has failed with %s", address, reason.Code.Name())
		redacted.Route = reason.Route
		reason = redacted
	}
	d.replaceLeaderLocked(d.partitions.findPartition(call.hash), address, reason)
}

// isShared reports whether the calls come from different clients, as on a node.
func (d *dispatcher) isShared() bool { return d.options.IgnoresCredits }

func (d *dispatcher) replaceLeaderLocked(target *partition, failedAddress string, reason *pb.Error) {
	if target.leader != failedAddress {
		return
	}
	target.leader, target.isLeaderGuessed, target.lastError = reason.Route.GetLeaderAddress(), true, reason
	if target.leader == "" || target.leader == failedAddress {
		target.leader = target.selectNextReplica(failedAddress)
	}
	d.countFailureLocked(target)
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

func (d *dispatcher) countFailureLocked(target *partition) {
	now := d.runtime.Elapsed()
	if target.failureCount == 0 {
		target.firstFailureTime = now
	}
	target.failureCount++
	if duration := now - target.firstFailureTime; duration > timeouts.MapRefreshDelay {
		d.refresher.refreshRoutesLocked(now, min(duration/2, timeouts.MaxMapRefreshInterval))
	}
	if target.failureCount > maxImmediateFailoverCount {
		d.backOffLocked(target, d.getBackoff(target.failureCount-maxImmediateFailoverCount))
	}
	// Only the first backoff adds watches, or a leader that fails every request would end each backoff at once.
	if target.failureCount == maxImmediateFailoverCount+1 {
		d.watchRouteLocked(target, "", now)
	}
}

// backOffLocked sends nothing for delay, and then one request. The others follow when that is answered, or has not
// failed for another delay: it may be a long poll.
func (d *dispatcher) backOffLocked(target *partition, delay time.Duration) {
	target.sendAllowance = 0
	target.backoffID++
	backoffID := target.backoffID
	d.runAfter(delay, func() {
		if target.backoffID != backoffID {
			return
		}
		d.resumeLocked(target, 1)
		d.runAfter(delay, func() {
			if target.backoffID == backoffID {
				d.resumeLocked(target, unlimited)
			}
		})
	})
}

// confirmLeaderLocked records that address serves target, and ends a backoff.
func (d *dispatcher) confirmLeaderLocked(target *partition, address string) {
	target.leader, target.isLeaderGuessed, target.nextReplicaIndex = address, false, 0
	target.backoffID++
	d.resumeLocked(target, unlimited)
}

// waitForLeaderLocked suspends q until target has a route and its backoff ends.
func (d *dispatcher) waitForLeaderLocked(target *partition, q *queue, now time.Duration) {
	q.isWaitingForLeader, target.waitingQueues = true, append(target.waitingQueues, q)
	if target.leader == "" {
		d.refresher.refreshRoutesLocked(now, timeouts.MinMapRefreshInterval)
	}
}

// resumeLocked sends the waiting queues in their order. Those beyond sendAllowance wait again.
func (d *dispatcher) resumeLocked(target *partition, sendAllowance int) {
	queues := target.waitingQueues
	target.waitingQueues, target.sendAllowance = nil, sendAllowance
	for _, q := range queues {
		q.isWaitingForLeader = false
		d.advanceLocked(q)
	}
}

// moveOverdueCallsLocked sends the attempts at former leaders of target to its confirmed leader, if one of them is
// overdue. Until then the former leader may still answer, as after a planned transfer, which leaves no outcome unknown.
func (d *dispatcher) moveOverdueCallsLocked(target *partition, now time.Duration) {
	isAtFormerLeader := func(call *call) bool {
		return call.state == callInFlight && target.containsHash(call.hash) &&
			call.attempt.stream.address != target.leader
	}
	calls := d.pending.filter(isAtFormerLeader)
	if !slices.ContainsFunc(calls, func(call *call) bool { return call.isOverdue(now) }) {
		return
	}
	for _, call := range calls {
		if isAtFormerLeader(call) {
			call.abandonAttemptLocked()
			call.attempt.stream.closeIfAbandonedLocked()
			d.retryLocked(call, newUnavailableError("no response from %s", call.attempt.stream.address), 0)
		}
	}
}
