package client

import (
	"cmp"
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
	startTime time.Time
	// precedingCommitIDs orders a write after the earlier calls of its queue.
	precedingCommitIDs []string
	// isSent is false while the attempt waits in its stream and cannot have reached the node.
	isSent bool
	// isLeaderUnconfirmed is set if the partition has had no response since a failure.
	isLeaderUnconfirmed bool
}

func (c *Client) startAttemptLocked(call *call, s *stream, now time.Time) {
	call.state, call.attempt = callInFlight, attempt{id: c.pending.newAttemptID(call), stream: s, startTime: now}
	call.attemptCount++
	s.inFlightCount++
	if interval := call.getPingInterval(); s.inFlightCount == 1 || interval < s.pingInterval {
		s.pingInterval = interval
	}
	s.unansweredBytes += call.getSize()
	s.unsentIDs = append(s.unsentIDs, call.attempt.id)
	if len(s.unsentIDs) == 1 && c.isPosting && c.postedStream == nil {
		c.postedStream = s
	} else if len(s.unsentIDs) == 1 || len(s.unsentIDs) == s.targetCount {
		notify(s.hasWork)
	}
}

// fillRequest sets request to the attempt of call that is sent at now.
func (call *call) fillRequest(request *pb.Request, now time.Time) {
	*request = pb.Request{
		Id: call.attempt.id, Commit: call.request.Commit, Delete: call.request.Delete, Read: call.request.Read,
		Stat: call.request.Stat, ListPartition: call.request.ListPartition, FlushPartition: call.request.FlushPartition,
		DeletePrefix: call.request.DeletePrefix, TokenName: call.request.TokenName,
		PrecedingCommitIds: call.attempt.precedingCommitIDs, TimeoutMs: getMillisecondsUntil(call.deadline, now),
	}
	if wait := call.getWaitDuration(); wait > 0 {
		request.Read = request.Read.CloneVT()
		request.Read.WaitMs = getMillisecondsUntil(call.startTime.Add(wait), now)
	}
	selectV2Fields(request)
	if call.hasCallerCommitID {
		if !call.isOutcomeUnknown {
			call.firstSendTime = cmp.Or(backend.GetFirstSendTime(call.ctx), now)
		}
		// The monotonic clock omits a suspension of the machine. Round(0) selects the wall clock.
		callAge := max(now.Sub(call.firstSendTime), now.Round(0).Sub(call.firstSendTime))
		request.Age = &pb.WriteAge{
			CallMs:       uint64(callAge.Milliseconds()),
			ConnectionMs: uint64(now.Sub(call.attempt.stream.connection.startTime).Milliseconds()),
		}
	}
}

// selectV2Fields makes an older node refuse request instead of ignoring an option that it does not know.
func selectV2Fields(request *pb.Request) {
	switch {
	case request.Commit.GetMetadata() != nil:
		request.CommitV2, request.Commit = request.Commit, nil
	case request.Read.GetWithCommitTimes():
		request.ReadV2, request.Read = request.Read, nil
	case request.ListPartition.GetOrder() != pb.ListOrder_LIST_ORDER_UNSPECIFIED:
		request.ListPartitionV2, request.ListPartition = request.ListPartition, nil
	}
}

// getMillisecondsUntil rounds up, and returns at least 1, because the protocol takes 0 for an absent value.
func getMillisecondsUntil(end, now time.Time) uint32 {
	return uint32(min(max((end.Sub(now)-1).Milliseconds()+1, 1), math.MaxUint32))
}

func (call *call) endAttemptLocked() {
	call.state = callWaiting
	call.attempt.stream.inFlightCount--
	call.queue.inFlightCount--
}

// abandonAttemptLocked ends an attempt that has no response.
func (call *call) abandonAttemptLocked() {
	call.endAttemptLocked()
	if call.attempt.isSent && call.isWrite() {
		call.isOutcomeUnknown = true
	}
	isLongCall := call.getWaitDuration() > 0 || call.request.FlushPartition != nil
	if s := call.attempt.stream; call.attempt.isSent && isLongCall && s.failure == nil {
		s.canceledIDs = append(s.canceledIDs, call.attempt.id)
		notify(s.hasWork)
	}
}

// handleBatchLocked matches responses with the attempts in flight.
func (c *Client) handleBatchLocked(s *stream, batch *pb.ResponseBatch) {
	for _, response := range batch.Responses {
		if call := c.pending.findAttempt(response.Id); call != nil {
			explainUnknownOperation(response.Error)
			c.handleResponseLocked(call, response)
		}
	}
	for _, route := range batch.AnnouncedRoutes {
		c.handleAnnouncementLocked(s, route)
	}
}
