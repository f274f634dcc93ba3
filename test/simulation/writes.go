package simulation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/backend/backendtest"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// writeRequest has either commit or delete.
type writeRequest struct {
	commit         *pb.CommitRequest
	delete         *pb.DeleteRequest
	extensionEdits []backend.ExtensionEdit
}

func (r writeRequest) getSessionID() string { return r.commit.GetSessionId() + r.delete.GetSessionId() }
func (r writeRequest) hasCommitID() bool    { return r.commit.GetCommitId()+r.delete.GetCommitId() != "" }

func (r writeRequest) prepareWrite() (backend.Write, *pb.Error) {
	if r.delete != nil {
		return backend.PrepareDelete(r.delete)
	}
	write, err := backend.PrepareCommit(r.commit)
	write.ExtensionEdits = r.extensionEdits
	return write, err
}

// findLiteralMarkers returns the markers of the messages that compression has left intact in payload.
func (r writeRequest) findLiteralMarkers(payload []byte) (markers []marker) {
	for value := range findMarkers(slices.Concat(r.commit.GetMessages()...)) {
		if bytes.Contains(payload, appendMarker(nil, value)) {
			markers = append(markers, value)
		}
	}
	return markers
}

func (r writeRequest) describeCall(call history.Call, response *pb.Response, err error) history.Operation {
	if r.delete != nil {
		return history.NewDelete(call, r.delete, response.GetDelete(), err)
	}
	return history.NewCommit(call, r.commit, response.GetCommit(), err)
}

// attempt is one submission of a write. Its operation has an unknown outcome until a response
// arrives, which may be after the client's timeout.
type attempt struct {
	request        writeRequest
	target         *machine
	commitIDTime   int64
	operationIndex int
	markers        []marker
	// uncutMarkers omits those that a boundary between fragments may cut.
	uncutMarkers []marker
	result       *sched.Future[*pb.Response]

	hasLeaderResponse bool
	// outcome is the first response that resolves the outcome.
	outcome *pb.Response
	// operation is a copy of its entry in the history, which a restore discards.
	operation history.Operation
}

// submitWrites sends requests to target in one batch, which arrives after delay.
func (c *client) submitWrites(target *machine, delay time.Duration, requests ...writeRequest) (attempts []*attempt) {
	var writes []backend.Write
	for _, request := range requests {
		write, err := request.prepareWrite()
		if err != nil {
			panic(err)
		}
		write.RequestID = uint64(len(c.attempts))
		if c.hasClientKey {
			write.ClientKey = uint64(c.id)
		}
		created := &attempt{
			request: request, target: target, commitIDTime: write.CommitIDTime, operationIndex: len(c.operations),
			markers: request.findLiteralMarkers(write.Payload), result: sched.NewFuture[*pb.Response](c.main),
		}
		created.uncutMarkers = findUncutMarkers(created.markers, write.Payload, c.settings.FragmentSize)
		created.markers = slices.AppendSeq(created.markers, findMarkers(request.commit.GetMetadata()))
		c.operations = append(c.operations, request.describeCall(c.finishCall(c.startCall()), nil, sched.ErrTimeout))
		created.operation = c.operations[created.operationIndex]
		c.attempts, attempts, writes = append(c.attempts, created), append(attempts, created), append(writes, write)
	}
	c.delayedWriteCount++
	c.scheduler.AfterFunc(delay, func() {
		c.delayedWriteCount--
		if target.node != nil {
			target.process.Go(func() {
				target.node.Backend().Submit(backendtest.NewSubmission(target.process, c.handleResponse, writes...))
			})
			return
		}
		for _, refused := range attempts {
			c.receiveResponse(refused, &pb.Response{Error: errUnreachable})
		}
	})
	return attempts
}

func (c *client) handleResponse(response *pb.Response) {
	answered := c.attempts[response.Id]
	if answered.hasLeaderResponse {
		c.fail("request %d received a second response: %v", response.Id, response)
	}
	answered.hasLeaderResponse = true
	c.receiveResponse(answered, response)
}

// receiveResponse checks response at the instant at which it leaves the node, and then delivers it.
func (c *client) receiveResponse(answered *attempt, response *pb.Response) {
	if response.Commit != nil {
		c.checkSyncedCopies(answered)
	}
	if response.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		if answered.outcome != nil && !proto.Equal(answered.outcome, response) {
			c.fail("one request received the responses %v and %v", answered.outcome, response)
		}
		answered.outcome = response
	}
	if c.random.drawChance(c.responseLossProbability) {
		return
	}
	var err, recordedErr error
	if response.Error != nil {
		err, recordedErr = response.Error, c.getRecordedError(answered, response.Error)
	}
	c.scheduler.AfterFunc(c.network.drawLatency(), func() {
		if answered.result.IsSet() {
			return
		}
		operation := &c.operations[answered.operationIndex]
		*operation = answered.request.describeCall(c.finishCall(operation.Call), response, recordedErr)
		answered.operation = *operation
		answered.result.Set(response, err)
	})
}

func (sim *simulatedCluster) checkSyncedCopies(acknowledged *attempt) {
	for _, value := range acknowledged.uncutMarkers {
		copyCount := 0
		for _, m := range sim.machines {
			if m.recorder.synced[value] {
				copyCount++
			}
		}
		if copyCount < 2 {
			sim.fail("%s: a commit to %q was acknowledged while %d disks had synced it",
				history.PropertyDurability, acknowledged.request.getSessionID(), copyCount)
		}
	}
}

// writeSession retries request up to attemptLimit times. Without a commit ID it does not retry an
// unknown outcome.
func (c *client) writeSession(request writeRequest, attemptLimit int) (*pb.Response, error) {
	hash := keyspace.HashSessionID(request.getSessionID())
	for attemptCount := 1; ; attemptCount++ {
		submitted := c.submitWrites(c.chooseMachine(uint64(hash)), c.network.drawLatency(), request)[0]
		response, err := submitted.result.Wait(context.Background(), c.timeout)
		isUnknown := response == nil || response.GetError().GetCode() == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
		if !c.prepareRetry(uint64(hash), err) || attemptCount == attemptLimit || isUnknown && !request.hasCommitID() {
			return response, err
		}
	}
}
