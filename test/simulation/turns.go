package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxTurnTTL is well below recoveryTimeout.
const maxTurnTTL = 15 * time.Second

// turn is a session that only writers, and the clients that interfere with them, use for a few seconds.
type turn struct {
	id string
	// epochs holds the acknowledged ones.
	epochs []uint64
	// isRestored is true once a restore has discarded the history of the turn.
	isRestored bool
}

// selectTurns has its own generator, so that the other settings of a seed do not depend on it.
func selectTurns(s *settings, seed uint64) {
	s.usesTurns = generator{rand.New(rand.NewPCG(seed, 38))}.drawChance(0.5)
}

// runTurns starts turns until the workload is stopped. Their actors ignore errors, because the history holds them.
func (sim *simulatedCluster) runTurns() {
	// The checks of a call's result tell its attempts by their client, so each actor has its own.
	workers, others := []*client{sim.newClient(), sim.newClient()}, []*client{sim.newClient(), sim.newClient()}
	workers[0].retriesFullBuffer = true
	for ; sim.isWorkloadRunning; sim.sleep(sim.random.drawDuration(500*time.Millisecond, 4*time.Second)) {
		t := &turn{id: fmt.Sprintf("turn/%d", len(sim.turns))}
		sim.turns = append(sim.turns, t)
		sim.startWorkloadTask(func() { workers[0].runWorker(t) })
		for _, actor := range []func(*turn){
			workers[1].runWorker, others[0].runRawWriter, others[1].interruptTurn, others[1].interruptTurn,
		} {
			if sim.random.drawChance(0.4) {
				sim.startWorkloadTask(func() {
					if sim.sleep(sim.random.drawDuration(20*time.Millisecond, 5*time.Second)); sim.isWorkloadRunning {
						actor(t)
					}
				})
			}
		}
		sim.startWorkloadTask(func() { others[0].observeTurn(t) })
	}
}

func (sim *simulatedCluster) drawTTL() *uint64 {
	ttl := uint64(sim.random.drawDuration(300*time.Millisecond, maxTurnTTL).Milliseconds())
	return drawElement(sim.random, nil, nil, new(uint64), &ttl, &ttl, &ttl)
}

func (c *client) observeTurn(t *turn) {
	for count := 0; count < 12 && c.isWorkloadRunning; count++ {
		c.sleep(c.random.drawDuration(50*time.Millisecond, 3*time.Second))
		if count%2 == 0 {
			_, _ = c.readSession(&pb.ReadRequest{SessionId: t.id}, 1)
		} else if _, err := c.statSession(t.id, 1); isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			c.countEvent("missing turn")
		}
	}
}

// interruptTurn sends one write that has a commit ID.
func (c *client) interruptTurn(t *turn) {
	request, epoch := c.newAppend(t.id), drawElement(c.random, append([]uint64{0}, t.epochs...)...)
	if request.commit.WriterEpoch = epoch; len(t.epochs) == 0 {
		return // The cluster may not be finalized.
	}
	switch c.random.IntN(5) {
	case 0:
		request.commit.Close, request.commit.Messages = true, c.drawMessages(c.random.IntN(2))
	case 1:
		request = writeRequest{
			delete: &pb.DeleteRequest{SessionId: t.id, CommitId: c.generateCommitID(), WriterEpoch: epoch},
		}
	case 2:
		request.commit.TruncateFrom, request.commit.Messages = new(uint64), nil
	case 3:
		request.commit.TtlMs, request.commit.Messages = c.drawTTL(), nil
	}
	_, _ = c.writeSession(request, randomCallLimit)
}

// runRawWriter sends sequences as an HTTP client could: through any node, early, and again.
func (c *client) runRawWriter(t *turn) {
	acquisition := c.newAppend(t.id)
	acquisition.commit.AcquireWriter = true
	response, err := c.writeSession(acquisition, randomCallLimit)
	if err != nil {
		return
	}
	t.epochs = append(t.epochs, response.Commit.WriterEpoch)
	var requests []writeRequest
	for sequence := range uint64(5) {
		requests = append(requests, writeRequest{commit: &pb.CommitRequest{
			SessionId: t.id, WriterEpoch: response.Commit.WriterEpoch, Sequence: sequence + 1,
			Messages: c.drawMessages(1),
		}})
	}
	for step := 0; step < 2*len(requests) && c.isWorkloadRunning; step++ {
		caller := &client{simulatedCluster: c.simulatedCluster, id: c.id, timeout: c.timeout}
		if c.random.drawChance(0.5) {
			caller.entryMachine = drawElement(c.random, c.machines...)
		} else {
			caller.pinnedMachine = c.drawLeader(t.id)
		}
		index := drawElement(c.random, step/2, step/2, step/2, c.random.IntN(len(requests)))
		response, err := caller.writeSession(requests[index], 1)
		if response.GetCommit().GetDuplicate() {
			c.countEvent("duplicate sequence")
		} else if isErrorCode(err, pb.ErrorCode_ERROR_CODE_SEQUENCE_GAP) {
			c.countEvent("sequence gap")
		}
		c.sleep(c.random.drawDuration(time.Millisecond, time.Second))
	}
}

// bufferedAppend is a call of a writer object that has entered its buffer.
type bufferedAppend struct {
	messages [][]byte
	result   *sched.Future[*pb.CommitResponse]
}

// runWorker uses the writer object of the Go SDK.
func (c *client) runWorker(t *turn) {
	ctx, cancel := sched.WithTimeout(context.Background(), c.main, c.timeout)
	defer cancel()
	options := router.WriterOptions{
		MaxInFlightCount: drawElement(c.random, 0, 1, 2), Timeout: drawElement(c.random, c.timeout, 10*time.Second),
	}
	request := &pb.CommitRequest{SessionId: t.id, CommitId: c.generateCommitID(), TtlMs: c.drawTTL()}
	writer, err := c.getRouter().AcquireWriter(ctx, request, options)
	if err != nil {
		return
	}
	epoch, ctx := writer.GetAcquisition().WriterEpoch, context.Background()
	t.epochs = append(t.epochs, epoch)
	var appends []bufferedAppend
	for count := 3 + c.random.IntN(15); count > 0 && c.isWorkloadRunning; count-- {
		next := bufferedAppend{c.drawMessages(1 + c.random.IntN(2)), sched.NewFuture[*pb.CommitResponse](c.main)}
		if writer.Append(ctx, next.messages, next.result.Set) != nil {
			break
		}
		appends = append(appends, next)
		pause := c.random.drawDuration(10*time.Millisecond, 3*time.Second)
		c.sleep(drawElement(c.random, 0, 0, c.network.latency, pause))
	}
	if c.random.drawChance(0.6) {
		last := bufferedAppend{c.drawMessages(1), sched.NewFuture[*pb.CommitResponse](c.main)}
		last.result.Set(writer.Commit(ctx, &pb.CommitRequest{
			Messages: last.messages, Close: c.random.drawChance(0.7),
			TruncateFrom: drawElement(c.random, nil, new(uint64)),
		}))
		appends = append(appends, last)
	}
	details, _ := errors.AsType[*pb.Error](writer.Close(ctx))
	if details.GetIsFenced() {
		c.countEvent("writer fenced after an unknown outcome")
	} else if details != nil {
		c.countEvent("writer failed with " + details.Code.Name())
	}
	c.checkWriter(t.id, epoch, appends, details)
}

// checkWriter compares the results of a writer object with its attempts. Its batches must have the appended messages in
// order, a success must be a node's response, and any error but outcome_unknown denies every later attempt an effect.
func (c *client) checkWriter(sessionID string, epoch uint64, appends []bufferedAppend, failure *pb.Error) {
	attempts := map[uint64][]*attempt{}
	for _, sent := range c.attempts {
		if commit := sent.request.commit; commit.GetSessionId() == sessionID && commit.WriterEpoch == epoch {
			attempts[commit.Sequence] = append(attempts[commit.Sequence], sent)
		}
	}
	delete(attempts, 0)
	var messages [][]byte
	successCount := 0
	for _, appended := range appends {
		_, err := appended.result.Wait(context.Background(), 0)
		details, _ := errors.AsType[*pb.Error](err)
		if err == nil && successCount == len(messages) {
			successCount += len(appended.messages)
		} else if err == nil || details != failure {
			c.fail("an append to %q ended with %v after an error, and its writer with %v", sessionID, err, failure)
		}
		messages = append(messages, appended.messages...)
	}
	offset := 0
	for index, sequence := range slices.Sorted(maps.Keys(attempts)) {
		batch, isConfirmed := attempts[sequence][0].request.commit.Messages, false
		isInOrder := sequence == uint64(index+1) // Otherwise an earlier batch has timed out before its first attempt.
		for _, sent := range attempts[sequence] {
			expected := messages[offset:min(len(messages), offset+len(batch))]
			if isInOrder && !slices.EqualFunc(sent.request.commit.Messages, expected, bytes.Equal) {
				c.fail("sequence %d of %q does not have the next appended messages", sequence, sessionID)
			}
			isConfirmed = isConfirmed || sent.outcome.GetCommit() != nil
			if offset >= successCount && failure.GetCode() != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
				c.denyAttempt(sent)
			}
		}
		if offset < successCount && (!isConfirmed || !isInOrder) {
			c.fail("the writer of %q reported sequence %d as stored, but no node has", sessionID, sequence)
		}
		offset += len(batch)
	}
	if offset < successCount {
		c.fail("the writer of %q reported %d messages as stored, but has sent %d", sessionID, successCount, offset)
	}
}

// statTurn bypasses the history, which a restore may have discarded. It returns nil for a missing session.
func (c *client) statTurn(t *turn) (*pb.StatResponse, error) {
	request := &pb.StatRequest{SessionId: t.id}
	head, err := executeQuery(c, request, c.timeout, (*router.Router).Stat, backend.Backend.Stat)
	if isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
		return nil, nil
	}
	return head, err
}

// endTTLSuspension commits to a session that a restore or recovery keeps for a day, after which its TTL applies again.
func (c *client) endTTLSuspension(t *turn, head *pb.StatResponse) error {
	hash := uint64(keyspace.HashSessionID(t.id))
	hashRange := keyspace.Range{First: hash, Last: hash}
	state, err := bucket.LoadOverlappingState(context.Background(), c.store.content, hashRange)
	if err != nil || head.Version > state.Manifests[0].HistoryVersion ||
		format.GetRemainingTTLSuspension(state.Manifests[0]) == 0 {
		return err
	}
	ctx, cancel := sched.WithTimeout(context.Background(), c.main, c.timeout)
	defer cancel()
	_, err = c.getRouter().Commit(ctx, &pb.CommitRequest{SessionId: t.id, ExpectedVersion: &head.Version})
	if t.isRestored { // The history lacks the writes that this one follows.
		c.operations = slices.DeleteFunc(c.operations, func(o history.Operation) bool { return o.SessionID == t.id })
	}
	return err
}

func (c *client) endTTLSuspensions() {
	for _, t := range c.turns {
		t.isRestored = true
		c.waitUntil("the end of the suspension of "+t.id, func() error {
			head, err := c.statTurn(t)
			if head.GetTtlMs() == 0 {
				return err
			}
			return c.endTTLSuspension(t, head)
		})
	}
}

// waitForExpirations requires that every session with a TTL disappears.
func (c *client) waitForExpirations() {
	for _, t := range c.turns {
		c.waitUntil("the expiration of "+t.id, func() error {
			head, err := c.statTurn(t)
			// A commit that a fast clock has dated expires that much later.
			isPostponed := head.GetUpdateTime() > c.main.Now().Add(recoveryTimeout/2).UnixMicro()
			if head.GetTtlMs() > 0 && !isPostponed {
				return errors.Join(fmt.Errorf("it has the head %v", head), c.endTTLSuspension(t, head))
			}
			return err
		})
	}
}

// checkEndedEpochs follows a restore. No epoch of the old cluster may be current or be given out again, also if its
// acquisition was lost.
func (c *client) checkEndedEpochs() {
	for _, t := range c.turns[max(0, len(c.turns)-4):] {
		for _, epoch := range t.epochs {
			c.waitUntil("the refusal of an old epoch", func() error {
				request := c.newAppend(t.id)
				request.commit.WriterEpoch = epoch
				_, err := c.writeSession(request, 1)
				if isErrorCode(err, pb.ErrorCode_ERROR_CODE_WRITER_FENCED) {
					return nil
				} else if err == nil {
					c.fail("fencing: epoch %d of %q is current after a restore", epoch, t.id)
				}
				return cmp.Or(err, errors.New("the commit succeeded"))
			})
		}
		acquisition := c.newAppend(t.id)
		acquisition.commit.AcquireWriter = true
		response, err := c.writeSession(acquisition, randomCallLimit)
		if err == nil && len(t.epochs) > 0 && response.Commit.WriterEpoch <= slices.Max(t.epochs) {
			c.fail("fencing: %q got epoch %d after a restore, and %v before",
				t.id, response.Commit.WriterEpoch, t.epochs)
		}
	}
}
