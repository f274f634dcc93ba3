package simulation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/backend/backendtest"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// writeRequest has either commit or delete.
type writeRequest struct {
	commit *pb.CommitRequest
	delete *pb.DeleteRequest
}

func (r writeRequest) getSessionID() string { return r.commit.GetSessionId() + r.delete.GetSessionId() }
func (r writeRequest) getCommitID() string  { return r.commit.GetCommitId() + r.delete.GetCommitId() }
func (r writeRequest) hasCommitID() bool    { return r.getCommitID() != "" }

func (r writeRequest) getOperation() backend.Message {
	if r.delete != nil {
		return r.delete
	}
	return r.commit
}

func (r writeRequest) prepareWrite() (backend.Write, *pb.Error) {
	if r.delete != nil {
		return backend.PrepareDelete(r.delete)
	}
	return backend.PrepareCommit(r.commit)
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

// attempt is one transmission of a write. Its operation has an unknown outcome until a response
// arrives, which may be after the client's timeout.
type attempt struct {
	request writeRequest
	target  *machine
	// isForwarded is set if target may pass the request to another node.
	isForwarded    bool
	commitIDTime   int64
	operationIndex int
	markers        []marker
	// uncutMarkers omits those that a boundary between fragments may cut.
	uncutMarkers []marker
	result       *sched.Future[*pb.Response]

	hasLeaderResponse bool
	// isDenied is set once the router has told its caller that the call had no effect.
	isDenied bool
	// outcome is the first response that resolves the outcome.
	outcome *pb.Response
	// operation is a copy of its entry in the history, which a restore discards.
	operation history.Operation
}

// recordAttempt adds request to the history with an unknown outcome.
func (c *client) recordAttempt(target *machine, request writeRequest) (*attempt, backend.Write) {
	write, err := request.prepareWrite()
	if err != nil {
		panic(err)
	}
	write.RequestID = uint64(len(c.attempts))
	created := &attempt{
		request: request, target: target, commitIDTime: write.CommitIDTime, operationIndex: len(c.operations),
		markers: request.findLiteralMarkers(write.Payload), result: sched.NewFuture[*pb.Response](c.main),
		operation: request.describeCall(c.finishCall(c.startCall()), nil, sched.ErrTimeout),
	}
	created.uncutMarkers = findUncutMarkers(created.markers, write.Payload, c.settings.FragmentSize)
	created.markers = slices.AppendSeq(created.markers, findMarkers(request.commit.GetMetadata()))
	c.operations, c.attempts = append(c.operations, created.operation), append(c.attempts, created)
	return created, write
}

// recordRoutedWrite records each attempt of the router, so that the history also holds the answers that it retries.
func (c *client) recordRoutedWrite(target *machine, sent *pb.Request) *attempt {
	request := writeRequest{commit: sent.Commit.CloneVT(), delete: sent.Delete.CloneVT()}
	if commit := request.commit; commit != nil {
		messages, err := payload.Decode(commit.Payload)
		if err != nil {
			panic(err)
		}
		commit.Messages, commit.Payload = messages, nil
	}
	recorded, _ := c.recordAttempt(target, request)
	recorded.isForwarded = c.settings.clientRouting == routing.ModeGateway
	return recorded
}

// submitWrites sends requests to the backend of target in one batch, which arrives after delay.
func (c *client) submitWrites(target *machine, delay time.Duration, requests ...writeRequest) (attempts []*attempt) {
	var writes []backend.Write
	for _, request := range requests {
		created, write := c.recordAttempt(target, request)
		if c.hasClientKey {
			write.ClientKey = uint64(c.id)
		}
		attempts, writes = append(attempts, created), append(writes, write)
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
			c.sendResponse(c.prepareArrival(refused, &pb.Response{Error: errUnreachable}))
		}
	})
	return attempts
}

func (c *client) handleResponse(response *pb.Response) {
	c.sendResponse(c.checkResponse(c.attempts[response.Id], response))
}

// sendResponse is the network for a response that has no socket.
func (sim *simulatedCluster) sendResponse(recordArrival func()) {
	if !sim.random.drawChance(sim.responseLossProbability) {
		sim.scheduler.AfterFunc(sim.network.drawLatency(), recordArrival)
	}
}

// checkResponse is called at the instant at which response leaves the node.
func (sim *simulatedCluster) checkResponse(answered *attempt, response *pb.Response) (recordArrival func()) {
	if answered.hasLeaderResponse {
		sim.fail("request %d received a second response: %v", response.Id, response)
	}
	answered.hasLeaderResponse = true
	if response.Commit != nil {
		sim.checkSyncedCopies(answered)
	}
	return sim.prepareArrival(answered, response)
}

func (sim *simulatedCluster) prepareArrival(answered *attempt, response *pb.Response) (recordArrival func()) {
	if response.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		answered.outcome = response
		sim.checkDenial(answered)
	}
	var err, recordedErr error
	if response.Error != nil {
		err, recordedErr = response.Error, sim.getRecordedError(answered, response.Error)
	}
	return func() {
		if !answered.isDenied || answered.outcome != nil {
			sim.recordResult(answered, response, recordedErr)
		}
		answered.result.Set(response, err)
	}
}

func (sim *simulatedCluster) recordResult(answered *attempt, response *pb.Response, err error) {
	call, index := answered.operation.Call, answered.operationIndex
	isInHistory := index < len(sim.operations) && sim.operations[index].Call == call // A script can discard operations.
	call.ReturnTime = int64(sim.scheduler.Elapsed())
	if answered.operation = answered.request.describeCall(call, response, err); isInHistory {
		sim.operations[index] = answered.operation
	}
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

// writeSession makes up to callLimit calls. Without a commit ID it makes one.
func (c *client) writeSession(request writeRequest, callLimit int) (response *pb.Response, err error) {
	if !request.hasCommitID() {
		callLimit = 1
	}
	err = c.repeatCall(callLimit, func() error {
		probed := c.pinnedMachine
		// The router would add a commit ID.
		if probed == nil && c.entryMachine == nil && !request.hasCommitID() {
			probed = c.drawLeader(request.getSessionID())
		}
		switch ctx := context.Background(); {
		case probed != nil:
			probe := c.submitWrites(probed, c.network.drawLatency(), request)[0]
			response, err = probe.result.Wait(ctx, c.timeout)
		case c.entryMachine != nil:
			response, err = c.startUnaryWrite(request).result.Wait(ctx, c.timeout+time.Second)
		default:
			response, err = c.startRoutedWrite(request).Wait(ctx, sched.NoTimeout)
		}
		return err
	})
	return response, err
}

// startUnaryWrite leaves the retries to c.entryMachine.
func (c *client) startUnaryWrite(request writeRequest) *attempt {
	target := c.entryMachine
	sent, _ := c.recordAttempt(target, request)
	sent.isForwarded = true
	c.delayedWriteCount++
	c.scheduler.AfterFunc(c.network.drawLatency(), func() {
		if c.delayedWriteCount--; target.node == nil {
			c.sendResponse(c.prepareArrival(sent, &pb.Response{Error: errUnreachable}))
			return
		}
		target.process.Go(func() {
			result, err := c.listeners[target.address].executeCall(context.Background(), request.getOperation(),
				c.timeout)
			response := &pb.Response{Error: backend.ConvertError(err)}
			response.Commit, _ = result.(*pb.CommitResponse)
			response.Delete, _ = result.(*pb.DeleteResponse)
			c.sendResponse(c.checkResponse(sent, response))
		})
	})
	return sent
}
