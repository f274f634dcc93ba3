package client

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/directack"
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
	// tally holds the ReplicaAcks that named this attempt. Storing it here bounds the unmatched state.
	tally directack.Tally
}

func (c *Client) startAttemptLocked(call *call, s *stream, now time.Time) {
	call.state, call.attempt = callInFlight, attempt{id: c.pending.newAttemptID(call), stream: s, startTime: now}
	call.attemptCount++
	if s.inFlightCount++; s.inFlightCount == 1 && !s.isPingOutstanding {
		s.activityTime = now
	}
	s.unansweredBytes += call.getSize()
	s.unsentIDs = append(s.unsentIDs, call.attempt.id)
	if len(s.unsentIDs) == 1 && c.isPosting && c.postedStream == nil {
		c.postedStream = s
	} else if len(s.unsentIDs) == 1 || len(s.unsentIDs) == s.targetCount {
		notify(s.hasWork)
	}
}

func (c *Client) endAttemptLocked(call *call) {
	call.state = callWaiting
	call.attempt.stream.inFlightCount--
	if call.queue != nil {
		call.queue.inFlightCount--
	}
}

// abandonAttemptLocked ends an attempt that has no response.
func (c *Client) abandonAttemptLocked(call *call) {
	c.endAttemptLocked(call)
	if call.attempt.isSent && call.isWrite() {
		call.markOutcomeUnknown(c.options.Timeout)
	}
}

// handleBatchLocked matches responses and ReplicaAcks with the attempts in flight.
func (c *Client) handleBatchLocked(batch *pb.ResponseBatch) {
	for _, response := range batch.Responses {
		if call := c.pending.findAttempt(response.Id); call != nil {
			c.handleResponseLocked(call, response)
		}
	}
	for _, ack := range batch.ReplicaAcks {
		statement := ack.GetStatement()
		for _, response := range ack.Responses {
			call := c.pending.findAttempt(response.Id)
			if call != nil && call.attempt.tally.AddStatement(statement) {
				c.handleResponseLocked(call, response)
			}
		}
	}
}
