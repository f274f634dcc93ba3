package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/history"
)

const (
	meanRequestInterval = 15 * time.Millisecond
	// requestTimeout is shorter than some faults. One in shortTimeoutDivisor requests times out within
	// maxShortTimeout instead, so that unknown outcomes also occur between faults.
	requestTimeout      = time.Second
	shortTimeoutDivisor = 20
	maxShortTimeout     = 2 * time.Millisecond
	// maxRepeatAge keeps the repetition of a write well within the deduplication window.
	maxRepeatAge = 20 * time.Second
)

// worker is a sequential client that records each of its operations.
type worker struct {
	load   *contendedLoad
	index  int
	client *client.Client
	random *rand.Rand
	// serial makes the worker's messages and commit IDs unique.
	serial int
	// repeatWrite sends an earlier write again with its commit ID. It is valid until repeatDeadline.
	repeatWrite    func(context.Context)
	repeatDeadline time.Time
}

func (w *worker) drawTimeout() time.Duration {
	if w.random.IntN(shortTimeoutDivisor) == 0 {
		return time.Duration(w.random.Int64N(int64(maxShortTimeout)))
	}
	return requestTimeout
}

// runOperation runs one random operation. The history has its result, errors included.
func (w *worker) runOperation(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, w.drawTimeout())
	defer cancel()
	sessionID := w.load.drawSessionID(w.random)
	switch choice := w.random.IntN(200); {
	case choice < 60:
		w.commitMessages(ctx, &client.CommitRequest{SessionId: sessionID})
	case choice < 100:
		w.changeAfterStat(ctx, sessionID)
	case choice < 103:
		w.deleteSession(ctx, &client.DeleteRequest{SessionId: sessionID})
	case choice < 110 && time.Now().Before(w.repeatDeadline):
		w.repeatWrite(ctx)
	case choice < 195:
		_ = w.readSession(ctx, w.drawReadRequest(sessionID))
	case choice < 199:
		w.listSessions(ctx, w.load.drawPrefix(w.random))
	default:
		_ = w.flushSession(ctx, sessionID)
	}
}

func (w *worker) statSession(ctx context.Context, sessionID string) (*client.StatResponse, error) {
	endCall := w.load.beginCall(w.index)
	state, err := w.client.Stat(ctx, &client.StatRequest{SessionId: sessionID})
	w.load.recordOperation(history.NewStat(endCall(), sessionID, state, err))
	return state, err
}

// changeAfterStat sends a write that depends on the session's state, which others change meanwhile.
func (w *worker) changeAfterStat(ctx context.Context, sessionID string) {
	state, err := w.statSession(ctx, sessionID)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return
	}
	request := &client.CommitRequest{SessionId: sessionID}
	if w.random.IntN(3) > 0 {
		request.ExpectedVersion = new(state.GetVersion())
	}
	index := w.random.Uint64N(state.GetNextIndex() + 2)
	switch choice := w.random.IntN(20); {
	case choice == 0:
		w.deleteSession(ctx, &client.DeleteRequest{SessionId: sessionID, ExpectedVersion: request.ExpectedVersion})
		return
	case choice < 3:
		request.TruncateFrom = &index
	case choice < 6:
		request.TruncateFrom = new(max(1, state.GetNextIndex()) - 1)
	case choice < 9:
		request.TrimBefore = &index
	case choice < 10:
		request.TruncateFrom, request.TrimBefore = &index, new(w.random.Uint64N(index+1))
	}
	w.commitMessages(ctx, request)
}

func (w *worker) formatUniqueName() string {
	w.serial++
	return fmt.Sprintf("%d-%d", w.index, w.serial)
}

// sendWrite calls send, and may keep it for a repetition. For half of the writes it leaves commitID
// to the SDK. A write with an unknown outcome is always kept.
func (w *worker) sendWrite(ctx context.Context, commitID *string, send func(context.Context) error) {
	if w.random.IntN(2) == 0 {
		*commitID = w.formatUniqueName()
	}
	if err := send(ctx); *commitID != "" && (errors.Is(err, client.ErrOutcomeUnknown) || w.random.IntN(20) == 0) {
		w.repeatWrite, w.repeatDeadline = func(ctx context.Context) { _ = send(ctx) }, time.Now().Add(maxRepeatAge)
	}
}

func (w *worker) generateMessages() (messages [][]byte) {
	for range w.random.IntN(5) {
		messages = append(messages, []byte(w.formatUniqueName()+strings.Repeat(" ", w.random.IntN(300))))
	}
	if w.random.IntN(largeCommitInterval) == 0 {
		messages = append(messages, w.generateLargeMessage())
	}
	return messages
}

func (w *worker) commitMessages(ctx context.Context, request *client.CommitRequest) {
	request.Messages = w.generateMessages()
	w.sendWrite(ctx, &request.CommitId, func(ctx context.Context) error {
		endCall := w.load.beginCall(w.index)
		response, err := w.client.Commit(ctx, request)
		w.load.recordOperation(history.NewCommit(endCall(), request, response, err))
		return err
	})
}

// largeCommitInterval is the mean number of commits per large one.
const largeCommitInterval = 200

// generateLargeMessage returns 200 to 1,200 KiB of random letters, which a leader replicates in fragments.
func (w *worker) generateLargeMessage() []byte {
	message := []byte(w.formatUniqueName() + " ")
	for range (200 + w.random.IntN(1000)) << 10 {
		message = append(message, byte('0'+w.random.IntN(64)))
	}
	return message
}

func (w *worker) deleteSession(ctx context.Context, request *client.DeleteRequest) {
	w.sendWrite(ctx, &request.CommitId, func(ctx context.Context) error {
		endCall := w.load.beginCall(w.index)
		response, err := w.client.Delete(ctx, request)
		w.load.recordOperation(history.NewDelete(endCall(), request, response, err))
		return err
	})
}

func (w *worker) drawReadRequest(sessionID string) *client.ReadRequest {
	request := &client.ReadRequest{SessionId: sessionID}
	switch w.random.IntN(4) {
	case 0:
		request.LastCount = new(1 + w.random.Uint64N(10))
	case 1:
		request.FromIndex, request.Limit = new(w.random.Uint64N(50)), w.random.Uint64N(20)
	}
	return request
}

func (w *worker) readSession(ctx context.Context, request *client.ReadRequest) error {
	endCall := w.load.beginCall(w.index)
	response, err := w.client.Read(ctx, request)
	w.load.recordOperation(history.NewRead(endCall(), request, response, err))
	return err
}

func (w *worker) listSessions(ctx context.Context, prefix string) {
	endCall := w.load.beginCall(w.index)
	page, err := w.client.List(ctx, &client.ListRequest{
		Prefix: prefix, Limit: 1 + w.random.Uint32N(2*sessionsPerEpoch),
	})
	w.load.recordOperation(history.NewList(endCall(), prefix, "", page.GetSessions(), page.GetCursor() != "", err))
}

func (w *worker) flushSession(ctx context.Context, sessionID string) error {
	endCall := w.load.beginCall(w.index)
	_, err := w.client.Flush(ctx, &client.FlushRequest{SessionId: sessionID})
	w.load.recordOperation(history.NewFlush(endCall(), sessionID, err))
	return err
}
