package router

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	maxSilentSweepCount = int(timeouts.OverdueAttempt / timeouts.SweepInterval)
	// minSilentLimit leaves a client of a low rate alone, to which a node that is merely slow often sends nothing.
	minSilentLimit = 4
)

// creditWindow bounds the writes in flight to a partition whose leader has been overloaded. The excess waits here,
// where it costs the node nothing and cannot end with an unknown outcome. docs/sdk-rules.md has the rules.
type creditWindow struct {
	// limit is 0 until a node withholds credit. It then bounds writeCount, which counts the attempts in flight.
	limit, writeCount int
	// waitingQueues is in arrival order, and may have queues that no longer have an unsent call.
	waitingQueues []*queue
	// isSpending is set while a queue from waitingQueues has its turn.
	isSpending bool
	// isOverloaded is set from withheld credit, and hasRefused from the failure of a waiting call, until a sweep finds
	// unused credit.
	isOverloaded, hasRefused bool
	// silentSweepCount counts the sweeps since the last response, or since the last one without a write in flight.
	silentSweepCount int
}

func (w *creditWindow) hasCredit() bool { return w.limit == 0 || w.writeCount < w.limit }

// addResponse precedes the end of the answered attempt, which is a write.
func (w *creditWindow) addResponse(response *pb.Response) {
	w.silentSweepCount = 0
	switch {
	case response.WithholdsCredit || isOverload(response.Error):
		if w.hasCredit() {
			w.limit = w.writeCount
		}
		w.limit, w.isOverloaded = max(1, w.limit-1), true
	case w.limit > 0:
		w.limit++
	}
}

// takesCredit is false for a large write, which would keep the small ones waiting for its transfer.
func (call *call) takesCredit() bool { return call.isWrite() && call.class == smallWrites }

// needsCredit is true for a short read too, which takes no credit. It would otherwise be served in full during an
// overload, at the cost of the writes. A write with an unknown outcome can no longer be refused.
func (call *call) needsCredit() bool {
	if call.isWrite() {
		return call.takesCredit() && !call.isOutcomeUnknown
	}
	return call.sessionID != "" && call.getWaitDuration() == 0
}

// checkCredit reports whether call, the next one of q, may be sent. Otherwise it makes q wait.
func (w *creditWindow) checkCredit(q *queue, call *call) (maySend bool) {
	if w.hasCredit() && (len(w.waitingQueues) == 0 || w.isSpending) || !call.needsCredit() {
		return true
	}
	if !q.isWaitingForCredit {
		q.isWaitingForCredit, w.waitingQueues = true, append(w.waitingQueues, q)
	}
	return false
}

// spendCreditsLocked sends waiting calls while w has credit.
func (d *dispatcher) spendCreditsLocked(w *creditWindow) {
	for len(w.waitingQueues) > 0 {
		q := w.waitingQueues[0]
		if len(q.calls) > 0 && !w.hasCredit() {
			return
		}
		// In a lasting overload, arrival order would send each call just before its deadline.
		if len(q.calls) > 0 && w.hasRefused {
			last := len(w.waitingQueues) - 1
			q, w.waitingQueues[last], w.waitingQueues = w.waitingQueues[last], nil, w.waitingQueues[:last]
		} else {
			w.waitingQueues[0], w.waitingQueues = nil, w.waitingQueues[1:]
		}
		q.isWaitingForCredit, w.isSpending = false, true
		d.advanceLocked(q)
		w.isSpending = false
	}
}

// sweepCreditsLocked takes silence for withheld credit, because a node with too little CPU time cannot even say so.
func (d *dispatcher) sweepCreditsLocked(w *creditWindow) {
	w.silentSweepCount++
	if w.writeCount == 0 {
		w.silentSweepCount = 0
	}
	if limit := max(minSilentLimit, w.writeCount); w.silentSweepCount > maxSilentSweepCount {
		w.limit = min(cmp.Or(w.limit, limit), limit)
	}
	d.spendCreditsLocked(w) // An attempt that has ended without a response has returned its credit.
	if w.hasCredit() {
		w.isOverloaded, w.hasRefused = false, false
	}
}

// getOverloadDeadline returns the last time at which call is sent to an overloaded node. The other half of the timeout
// is for the node's queue, because a timeout in flight would turn a definite refusal into an unknown outcome.
func (call *call) getOverloadDeadline() time.Duration {
	return call.startTime + (call.deadline-call.startTime)/2
}

// isCreditOverdue reports whether call waits for credit with too little time left for a certain response.
func (d *dispatcher) isCreditOverdue(call *call, now time.Duration) bool {
	return call.state == callWaiting && now >= call.getOverloadDeadline() &&
		call.queue.isWaitingForCredit && call.needsCredit() &&
		d.partitions.findPartition(call.hash).credits.isOverloaded
}

func (d *dispatcher) refuseWaitingCallLocked(call *call) {
	d.partitions.findPartition(call.hash).credits.hasRefused = true
	details := newUnavailableError("the partition's leader is overloaded, and has granted no credit for the request")
	details.RetryAfterMs = uint32(timeouts.OverloadRetryDelay.Milliseconds())
	d.failLocked(call, NewRequestError(details))
}
