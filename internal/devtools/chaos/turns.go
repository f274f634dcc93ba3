package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/history"
)

const (
	// turnWorkerCount workers take turnsPerEpoch sessions from each other, as writers. Their numbers follow those of
	// the other sessions.
	turnWorkerCount = 3
	turnsPerEpoch   = 6
	// maxTurnTTL lets most sessions expire while they are still read.
	maxTurnTTL = 1500 * time.Millisecond
)

// runTurn acquires a session, commits sequences to it, and may close or delete it. The history has all results.
func (w *worker) runTurn(ctx context.Context) {
	sessionID := fmt.Sprint(w.load.drawPrefix(w.random), sessionsPerEpoch+w.random.IntN(turnsPerEpoch))
	runCall := func(call func(context.Context)) {
		ctx, cancel := context.WithTimeout(ctx, w.drawTimeout())
		defer cancel()
		call(ctx)
	}
	acquisition := &client.CommitRequest{SessionId: sessionID, AcquireWriter: true}
	if w.random.IntN(2) == 0 {
		acquisition.TtlMs = new(w.random.Uint64N(uint64(maxTurnTTL.Milliseconds())))
	}
	var epoch uint64
	runCall(func(ctx context.Context) { epoch = w.commitPipelined(ctx, acquisition)[0].GetWriterEpoch() })
	var unconfirmed []*client.CommitRequest
	for sequence, roundCount := uint64(1), w.random.IntN(8); epoch != 0 && roundCount > 0; roundCount-- {
		for ; len(unconfirmed) < 3 && w.random.IntN(4) > 0; sequence++ {
			request := &client.CommitRequest{
				SessionId: sessionID, WriterEpoch: epoch, Sequence: sequence, Messages: w.generateMessages(),
			}
			if request.Close = w.random.IntN(40) == 0; w.random.IntN(20) == 0 {
				request.TruncateFrom = new(uint64)
			}
			unconfirmed = append(unconfirmed, request)
		}
		runCall(func(ctx context.Context) {
			// Some confirmed commits are sent again too.
			for _, response := range w.commitPipelined(ctx, unconfirmed...) {
				if response == nil || w.random.IntN(10) == 0 {
					break
				}
				unconfirmed = unconfirmed[1:]
			}
		})
		_ = sleepFor(ctx, time.Duration(w.random.ExpFloat64()*float64(4*meanRequestInterval)))
	}
	runCall(func(ctx context.Context) {
		switch choice := w.random.IntN(10); {
		case choice == 0:
			w.commitPipelined(ctx, &client.CommitRequest{SessionId: sessionID, Close: true})
		case choice < 3 || epoch == 0:
			w.deleteSession(ctx, &client.DeleteRequest{SessionId: sessionID, WriterEpoch: epoch})
		case choice < 6:
			_, _ = w.statSession(ctx, sessionID)
		default:
			_ = w.readSession(ctx, &client.ReadRequest{SessionId: sessionID})
		}
	})
}

// commitPipelined returns nil for each request that fails.
func (w *worker) commitPipelined(ctx context.Context, requests ...*client.CommitRequest) []*client.CommitResponse {
	responses := make([]*client.CommitResponse, len(requests))
	var calls sync.WaitGroup
	for index, request := range requests {
		calls.Add(1)
		endCall := w.load.beginCall(w.index)
		w.client.CommitAsync(ctx, request, func(response *client.CommitResponse, err error) {
			responses[index] = response
			w.load.recordOperation(history.NewCommit(endCall(), request, response, err))
			calls.Done()
		})
	}
	calls.Wait()
	return responses
}
