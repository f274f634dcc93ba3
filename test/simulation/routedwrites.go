package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// startRoutedWrite passes request to the router. It blocks only for a delete, which has no asynchronous form.
func (c *client) startRoutedWrite(request writeRequest) *sched.Future[*pb.Response] {
	result, firstAttemptIndex := sched.NewFuture[*pb.Response](c.main), len(c.attempts)
	ctx, cancel := sched.WithTimeout(context.Background(), c.main, c.timeout)
	finishCall := func(response *pb.Response, err error) {
		cancel()
		response.Error, _ = errors.AsType[*pb.Error](err)
		c.checkCallResult(request, c.attempts[firstAttemptIndex:], response)
		result.Set(response, err)
	}
	if request.delete != nil {
		response, err := c.getRouter().Delete(ctx, request.delete)
		finishCall(&pb.Response{Delete: response}, err)
	} else {
		c.getRouter().CommitAsync(ctx, request.commit, func(response *pb.CommitResponse, err error) {
			finishCall(&pb.Response{Commit: response}, err)
		})
	}
	return result
}

// checkCallResult compares the router's result with its attempts, which are among candidates. A success must be a
// node's response. Any error but outcome_unknown promises that no attempt takes effect, which the history then checks.
func (c *client) checkCallResult(request writeRequest, candidates []*attempt, result *pb.Response) {
	if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		return
	}
	isConfirmed := false
	for _, sent := range candidates {
		if sent.operation.Client != c.id || sent.request.getCommitID() != request.getCommitID() ||
			sent.request.getSessionID() != request.getSessionID() {
			continue
		}
		isConfirmed = isConfirmed || sent.outcome != nil && proto.Equal(sent.outcome.Commit, result.Commit) &&
			proto.Equal(sent.outcome.Delete, result.Delete) && sent.outcome.Error == nil
		if sent.isDenied = false; result.Error != nil {
			c.denyAttempt(sent)
		}
	}
	if result.Error == nil && !isConfirmed {
		c.fail("the router returned %v for a write to %q, but no node has sent that", result, request.getSessionID())
	}
}

// denyAttempt records that the router has reported the call of sent as failed without effect.
func (sim *simulatedCluster) denyAttempt(sent *attempt) {
	sent.isDenied = true
	sim.checkDenial(sent)
	if sent.operation.Error == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN.Name() {
		sim.recordResult(sent, nil, errUnreachable)
	}
}

func (sim *simulatedCluster) checkDenial(sent *attempt) {
	if sent.isDenied && sent.outcome != nil && sent.outcome.Error == nil && !sim.repeatsEarlierResult(sent) {
		sim.fail("the router reported a write to %q as failed without effect, but a node has answered %v",
			sent.request.getSessionID(), sent.outcome)
	}
}

// repeatsEarlierResult reports whether another call had the result of the write sent before that started. The node
// has then answered from its deduplication records, and sent had no effect.
func (sim *simulatedCluster) repeatsEarlierResult(sent *attempt) bool {
	return sent.request.hasCommitID() &&
		slices.ContainsFunc(sim.attempts, func(earlier *attempt) bool {
			return !earlier.isDenied && earlier.outcome != nil && earlier.operation.Error == "" &&
				earlier.operation.ReturnTime < sent.operation.CallTime &&
				earlier.request.getSessionID() == sent.request.getSessionID() &&
				earlier.request.getCommitID() == sent.request.getCommitID() &&
				proto.Equal(earlier.outcome.Commit, sent.outcome.Commit) &&
				proto.Equal(earlier.outcome.Delete, sent.outcome.Delete)
		})
}

// runOrderedWrites starts count appends, one per interval, and requires that they take effect in call order.
func (c *client) runOrderedWrites(sessionID string, count int, interval time.Duration) (successCount int) {
	var results []*sched.Future[*pb.Response]
	for range count {
		results = append(results, c.startRoutedWrite(c.newAppend(sessionID)))
		c.sleep(interval)
	}
	var lastVersion uint64
	for index, result := range results {
		response, err := result.Wait(context.Background(), sched.NoTimeout)
		if err != nil {
			continue
		}
		if response.Commit.Version <= lastVersion {
			c.fail("call %d to %q has version %d, and an earlier call has version %d",
				index, sessionID, response.Commit.Version, lastVersion)
		}
		lastVersion, successCount = response.Commit.Version, successCount+1
	}
	return successCount
}
