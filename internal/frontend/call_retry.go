package frontend

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// continueWrite handles the backend's response to the write of c. It answers c, or adds another attempt to run.
//
// If this node's clock is wrong, the leader refuses the time in a generated ID. If no attempt can have taken effect,
// the write is then repeated with an ID with the cluster's time. Neither that proof nor the expiry of the second ID
// depends on the age of the call, because both clocks of a suspended machine can stop.
func (c *Call) continueWrite(run *requestRun, result backend.Result) {
	response := result.Response
	if isForwardable(response.Error) {
		response = c.retryAtLeader(response.Error)
	}
	if c.hasClockBasedID && isTimeRefusedWithoutEffect(response.Error) {
		if clusterTime, isFound := backend.ParseClusterTime(response.Error.Message); isFound {
			*findCommitID(c.content.operation), c.hasClockBasedID = c.pipeline.newCommitID(clusterTime), false
			c.request.start(run, c.content)
			return
		}
	}
	c.request.finishWithTimes(response, result.Times)
}

// isTimeRefusedWithoutEffect reports whether err is a leader's own refusal of the time in a commit ID. Each
// forwarder prefixes the message if one of its attempts has an unknown outcome.
func isTimeRefusedWithoutEffect(err *pb.Error) bool {
	return strings.HasPrefix(err.GetMessage(), backend.ExpiredCommitIDMessagePrefix) ||
		strings.HasPrefix(err.GetMessage(), backend.FutureCommitIDMessagePrefix)
}

func (p *Pipeline) newCommitID(creationTime time.Time) string {
	return backend.FormatCommitID(creationTime, fmt.Sprintf("%016x%016x", p.runtime.Uint64(), p.runtime.Uint64()))
}

// findCommitID returns the address of the commit ID of a write that needs one, and nil for any other operation.
func findCommitID(operation message) *string {
	switch operation := operation.(type) {
	case *pb.CommitRequest:
		if operation.Sequence == 0 {
			return &operation.CommitId
		}
	case *pb.DeleteRequest:
		return &operation.CommitId
	}
	return nil
}

// retryAtLeader forwards the write after its attempt on this node has ended with localError.
func (c *Call) retryAtLeader(localError *pb.Error) *pb.Response {
	ctx, cancel := sched.WithTimeout(c.ctx, c.pipeline.runtime, c.request.getRemainingTime())
	defer cancel()
	refusal := c.chargeBodyToPartition(ctx, cancel)
	mayHaveSucceeded := localError.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	if mayHaveSucceeded {
		ctx = backend.WithFirstSendTime(ctx, c.content.firstSendTime)
	} else if refusal != nil {
		return &pb.Response{Error: refusal}
	}
	response, err := c.sendWrite(backend.WithTokenName(ctx, c.request.token.Name))
	if err != nil && mayHaveSucceeded {
		// The retry's error says nothing about the local attempt.
		commit, _ := c.content.operation.(*pb.CommitRequest)
		deletion, _ := c.content.operation.(*pb.DeleteRequest)
		err = backend.NewOutcomeUnknownError(commit, deletion,
			fmt.Sprintf("%s; a retry failed with %v", localError.Message, err), backend.ConvertError(err))
	}
	response.Error = backend.ConvertError(err)
	return response
}

// sendWrite always returns a response, which is empty after an error.
func (c *Call) sendWrite(ctx context.Context) (response *pb.Response, err error) {
	response = new(pb.Response)
	if err := c.pipeline.startForwarding(); err != nil {
		return response, err
	}
	if commit, isCommit := c.content.operation.(*pb.CommitRequest); isCommit {
		response.Commit, err = c.forwarder.Commit(ctx, commit)
	} else {
		response.Delete, err = c.forwarder.Delete(ctx, c.content.operation.(*pb.DeleteRequest))
	}
	return response, err
}

// chargeBodyToPartition precedes the forwarding of a write, which holds its body during all retries. A partition
// without a leader gets only its part of the request memory, so that writes to other partitions are still received.
// cancel ends ctx, the context of the forwarding.
func (c *Call) chargeBodyToPartition(ctx context.Context, cancel func()) *pb.Error {
	memory, sessionID := &c.Body.memory, c.request.sessionID
	partition := getPartitionGroup(c.pipeline.Options.GetRoutes(), sessionID)
	if !memory.IsHeld() || memory.TryMoveToGroup(partition) {
		return nil
	}
	if c.pipeline.IsLeaderMissing(sessionID) {
		return memory.GetPool().Refusal
	}
	memory.MoveToGroup(partition)
	c.pipeline.runtime.Go(func() { c.pipeline.cancelWithoutLeader(ctx, cancel, sessionID) })
	return nil
}

// cancelWithoutLeader calls cancel if two consecutive checks find no leader for sessionID. It returns when ctx ends.
func (p *Pipeline) cancelWithoutLeader(ctx context.Context, cancel func(), sessionID string) {
	for wasMissing := false; sched.Sleep(ctx, p.runtime, timeouts.LeaderlessCheckInterval) == nil; {
		isMissing := p.IsLeaderMissing(sessionID)
		if wasMissing && isMissing {
			cancel()
		}
		wasMissing = isMissing
	}
}

// IsLeaderMissing reports whether the last forwarded calls for the partition of sessionID have found no leader.
func (p *Pipeline) IsLeaderMissing(sessionID string) bool {
	return p.routers.entry.IsLeaderMissing(sessionID)
}
