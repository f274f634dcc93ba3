package bench

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/client"
)

// Only this file uses writers, because benchmarks/faults/build.sh replaces it for an older SDK.

// turnTTL outlasts a run and its verification.
const turnTTL = maxDuration + 24*time.Hour

type sdkWriter struct {
	writer   *client.Writer
	onCommit func(*client.CommitResponse, error)
	// refusedCount is the number of deltas that the writer did not accept, because of refusal.
	refusedCount int
	refusal      error
}

func (s sdkService) OpenTurn(
	ctx context.Context, clientIndex int, sessionID string, onCommit func(uint64, error),
) (TurnWriter, error) {
	request := &client.CommitRequest{SessionId: sessionID, TtlMs: new(uint64(turnTTL.Milliseconds()))}
	writer, err := s.clients.getClient(clientIndex).AcquireWriter(ctx, request, client.WriterOptions{})
	callback := func(response *client.CommitResponse, err error) { onCommit(response.GetVersion(), err) }
	return &sdkWriter{writer: writer, onCommit: callback}, err
}

func (w *sdkWriter) AppendDelta(delta []byte) {
	if err := w.writer.AppendAsync(context.Background(), w.onCommit, delta); err != nil {
		// A failed writer may still report earlier deltas, and the calls of onCommit must stay in order.
		w.refusedCount, w.refusal = w.refusedCount+1, err
	}
}

func (w *sdkWriter) CloseTurn(ctx context.Context) error {
	_, err := w.writer.CloseSession(ctx)
	for range w.refusedCount {
		w.onCommit(nil, w.refusal)
	}
	return err
}
