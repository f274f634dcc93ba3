package router

import (
	"math"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// attempt is one transmission of a call. Each has a new request ID, so a late response to an
// abandoned attempt matches nothing.
type attempt struct {
	id        uint64
	stream    *stream
	startTime time.Duration
	// credits counts the attempt if it takes credit, and is nil otherwise.
	credits *creditWindow
	// precedingCommitIDs orders a write after the earlier calls of its queue.
	precedingCommitIDs []string
	// hasPredecessor is set if an earlier call of its queue was incomplete.
	hasPredecessor bool
	// isSent is false while the attempt waits in its stream and cannot have reached the node.
	isSent bool
	// isLeaderUnconfirmed is set if the partition has had no response since a failure.
	isLeaderUnconfirmed bool
}

func (d *dispatcher) startAttemptLocked(call *call, s *stream, now time.Duration) {
	call.state, call.attempt = callInFlight, attempt{id: d.pending.newAttemptID(call), stream: s, startTime: now}
	call.attemptCount++
	s.inFlightCount++
	if interval := call.getPingInterval(); s.inFlightCount == 1 || interval < s.pingInterval {
		s.pingInterval = interval
	}
	s.unansweredBytes += call.getSize()
	s.unsentIDs = append(s.unsentIDs, call.attempt.id)
	if len(s.unsentIDs) == 1 && d.isPosting && d.postedStream == nil {
		d.postedStream = s
	} else if len(s.unsentIDs) == 1 || len(s.unsentIDs) == s.targetCount {
		s.hasWork.Notify()
	}
}

// fillRequest sets request to the attempt of call that is sent at now.
func (call *call) fillRequest(request *pb.Request, now time.Duration) {
	*request = pb.Request{
		Id: call.attempt.id, Commit: call.request.Commit, Delete: call.request.Delete, Read: call.request.Read,
		Stat: call.request.Stat, ListPartition: call.request.ListPartition, FlushPartition: call.request.FlushPartition,
		DeletePrefix: call.request.DeletePrefix, TokenName: call.request.TokenName,
		WatchPrefix: call.request.WatchPrefix, ListChanges: call.request.ListChanges,
		PrecedingCommitIds: call.attempt.precedingCommitIDs, TimeoutMs: getMillisecondsUntil(call.deadline, now),
	}
	backend.MoveToVersionedField(request)
	if wait := call.getWaitDuration(); wait > 0 {
		request.Read = request.Read.CloneVT()
		request.Read.WaitMs = getMillisecondsUntil(call.startTime+wait, now)
	}
	if call.hasCallerCommitID {
		sendTime := clockReading{now, call.attempt.stream.dispatcher.runtime.Now().Round(0)}
		if !call.isOutcomeUnknown && !call.isFirstSendInherited {
			call.firstSendTime = sendTime
		}
		callAge := max(now-call.firstSendTime.monotonic, sendTime.wall.Sub(call.firstSendTime.wall))
		request.Age = &pb.WriteAge{
			CallMs:       uint64(callAge.Milliseconds()),
			ConnectionMs: uint64((now - call.attempt.stream.handshakeTime).Milliseconds()),
		}
	}
}

// getMillisecondsUntil rounds up, and returns at least 1, because the protocol takes 0 for an absent value.
func getMillisecondsUntil(end, now time.Duration) uint32 {
	return uint32(min(max((end-now-1).Milliseconds()+1, 1), math.MaxUint32))
}

func (call *call) endAttemptLocked() {
	call.state = callWaiting
	call.attempt.stream.inFlightCount--
	call.queue.inFlightCount--
	if call.attempt.credits != nil {
		call.attempt.credits.writeCount--
	}
}

// abandonAttemptLocked ends an attempt that has no response.
func (call *call) abandonAttemptLocked() {
	call.endAttemptLocked()
	if call.attempt.isSent && call.isWrite() {
		call.isOutcomeUnknown = true
	}
	isLongCall := call.getWaitDuration() > 0 || call.request.FlushPartition != nil || call.subscription != nil
	if s := call.attempt.stream; call.attempt.isSent && isLongCall && s.failure == nil {
		s.canceledIDs = append(s.canceledIDs, call.attempt.id)
		s.hasWork.Notify()
	}
}

// handleBatchLocked matches responses with the attempts in flight.
func (d *dispatcher) handleBatchLocked(s *stream, batch *pb.ResponseBatch) {
	for _, response := range batch.Responses {
		if call := d.pending.findAttempt(response.Id); call != nil {
			if response.IsSubscribed && call.subscription != nil {
				d.addSubscriptionLocked(call)
			}
			credits := call.attempt.credits
			if credits == nil {
				d.handleResponseLocked(call, response)
				continue
			}
			credits.addResponse(response)
			d.handleResponseLocked(call, response)
			d.spendCreditsLocked(credits)
		}
	}
	for _, route := range batch.AnnouncedRoutes {
		d.handleAnnouncementLocked(s, route)
	}
}
