package router

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// queue holds the incomplete writes to one session in call order, or a single read. The writes take
// effect and succeed in that order, by these invariants:
//
//  1. An attempt names the incomplete writes before it, and a leader that has not accepted them
//     refuses it with OUT_OF_ORDER. A sequence implies its predecessor, and is refused with SEQUENCE_GAP.
//  2. All attempts in flight are on one stream, in queue order, so that refusal is rare.
//  3. After a refusal the queue is recovering: it sends nothing until no attempt is in flight. It
//     then starts again from its first call.
type queue struct {
	calls []*call
	// initialCalls saves an allocation for a session with one write.
	initialCalls [1]*call
	// calls[:sendIndex] are not to be sent before the current attempts have ended.
	sendIndex     int
	inFlightCount int
	// stream carries the attempts in flight.
	stream       *stream
	isRecovering bool
	// window bounds inFlightCount, unless it is 0. It restarts at 1 after a refusal and grows with each
	// success, so that a long queue is not resent whole for every refusal.
	window int
	// retryTime is the earliest time of the next send, and lastError the reason.
	retryTime time.Duration
	lastError *pb.Error
	// isDelayed is set while a timer will resume the queue, and isWaitingForLeader while a partition will.
	isDelayed, isWaitingForLeader bool
	// isWaitingForCredit is set while the queue is in a creditWindow's waitingQueues.
	isWaitingForCredit bool
}

func (q *queue) isSuspended() bool { return q.isDelayed || q.isWaitingForLeader }

func (d *dispatcher) enqueueLocked(call *call) {
	var q *queue
	if d.isQueuedBySession(call) {
		q = d.writeQueues[call.sessionID]
	}
	if q == nil {
		if last := len(d.freeQueues) - 1; last >= 0 {
			q, d.freeQueues = d.freeQueues[last], d.freeQueues[:last]
			*q = queue{}
		} else {
			q = new(queue)
		}
		q.calls = q.initialCalls[:0]
		if d.isQueuedBySession(call) {
			d.writeQueues[call.sessionID] = q
		}
	}
	call.queue, q.calls = q, append(q.calls, call)
	d.advanceLocked(q)
}

// advanceLocked completes and sends whatever the invariants allow.
func (d *dispatcher) advanceLocked(q *queue) {
	for len(q.calls) > 0 && q.calls[0].state == callSucceeded {
		d.dequeueLocked(q, 0)
	}
	if q.isRecovering {
		if q.inFlightCount > 0 {
			return
		}
		q.sendIndex, q.isRecovering = 0, false
	}
	if q.sendIndex < len(q.calls) && !q.isSuspended() && !d.isClosed {
		d.sendLocked(q)
	}
}

// getPrecedingCommitIDs returns the commit IDs whose acceptance proves that of q.calls[:index], or false
// if they exceed the limit or a call has none. A caller's ID may be a replay, which proves nothing about earlier calls.
func (q *queue) getPrecedingCommitIDs(index int) (commitIDs []string, ok bool) {
	commitIDs = q.calls[index].request.PrecedingCommitIds // Only a forwarded call has any.
	if index > 0 && q.calls[index].continuesSequence(q.calls[index-1]) {
		return commitIDs, q.calls[index].commit.OwnsEpoch || index < backend.MaxPipelinedSequenceCount
	}
	for _, call := range slices.Backward(q.calls[:index]) {
		if len(commitIDs) == backend.MaxPrecedingCommitIDCount || call.hasSequence() {
			return nil, false
		}
		commitIDs = append(commitIDs, call.getCommitID())
		if !call.hasCallerCommitID || call.getCommitID() == q.calls[index].commit.ExpectedCommitId {
			break
		}
	}
	return commitIDs, true
}

// dequeueLocked removes and completes q.calls[index].
func (d *dispatcher) dequeueLocked(q *queue, index int) {
	call := q.calls[index]
	copy(q.calls[1:], q.calls[:index]) // Calls end near the front, also of a long queue.
	q.calls[0], q.calls = nil, q.calls[1:]
	if index < q.sendIndex {
		q.sendIndex--
	}
	if len(q.calls) == 0 && d.isQueuedBySession(call) {
		delete(d.writeQueues, call.sessionID)
	}
	if len(q.calls) == 0 && !q.isSuspended() && !q.isWaitingForCredit {
		d.freeQueues = append(d.freeQueues, q)
	}
	d.completeLocked(call)
}

// sendLocked starts attempts from q.sendIndex on, or makes q wait for its retry time or a leader.
func (d *dispatcher) sendLocked(q *queue) {
	now := d.runtime.Elapsed()
	if now < q.retryTime {
		q.isDelayed = true
		d.runAfter(q.retryTime-now, func() {
			q.isDelayed = false
			d.advanceLocked(q)
		})
		return
	}
	target := d.partitions.findPartition(q.calls[0].hash)
	for ; q.sendIndex < len(q.calls); q.sendIndex++ {
		call := q.calls[q.sendIndex]
		if call.state != callWaiting {
			continue
		}
		if q.window > 0 && q.inFlightCount >= q.window {
			return
		}
		precedingCommitIDs, ok := q.getPrecedingCommitIDs(q.sendIndex)
		if !ok {
			return
		}
		key := streamKey{target.leader, call.class}
		if q.inFlightCount > 0 && (key != q.stream.streamKey || q.stream.failure != nil || target.sendAllowance == 0) {
			return
		}
		if target.sendAllowance == 0 {
			d.waitForLeaderLocked(target, q, now)
			return
		}
		if !target.credits.checkCredit(q, call) {
			return
		}
		if target.sendAllowance != unlimited {
			target.sendAllowance--
		}
		s := d.streams.getStreamLocked(key)
		q.stream = s
		q.inFlightCount++
		d.startAttemptLocked(call, s, now)
		call.attempt.precedingCommitIDs, call.attempt.isLeaderUnconfirmed = precedingCommitIDs, target.failureCount > 0
		call.attempt.hasPredecessor = q.sendIndex > 0
		if call.takesCredit() && !d.options.IgnoresCredits {
			call.attempt.credits = &target.credits
			target.credits.writeCount++
		}
	}
}

func (q *queue) startRecovery() { q.isRecovering, q.window = true, 1 }

// failLocked completes call, which has no attempt in flight. An error does not wait for earlier calls.
func (d *dispatcher) failLocked(call *call, err error) {
	q := call.queue
	call.response, call.err = nil, err
	d.dequeueLocked(q, slices.Index(q.calls, call))
	d.advanceLocked(q)
}
