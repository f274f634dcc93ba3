package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The defaults of the WriterOptions fields.
const (
	DefaultWriterInFlightCount = backend.DefaultWriterInFlightCount
	DefaultWriterBufferedBytes = 4 << 20
)

// WriterOptions has the fields of client.WriterOptions.
type WriterOptions struct {
	MaxInFlightCount int
	MaxBufferedBytes int64
	Timeout          time.Duration
}

// Writer implements client.Writer, by the rules of docs/writers.md. It has no task of its own: an append sends its
// batch, and the callback of a batch sends the next one.
type Writer struct {
	router      *Router
	options     WriterOptions
	sessionID   string
	acquisition *pb.CommitResponse
	// buffer holds options.MaxBufferedBytes.
	buffer *sched.Semaphore

	// mutex guards the fields below, and the batches. A batch is sent and reported without it.
	mutex sync.Mutex
	// batches holds those that are not reported, in order. The first sentCount of them have a sequence.
	batches                  []*writerBatch
	sentCount, inFlightCount int
	lastSequence             uint64
	// Each flag is set while a goroutine does that work, which keeps the batches in order.
	isSending, isReporting bool
	// hasFailedBatch stops the sending. failure is set once all batches before a failed one have succeeded.
	hasFailedBatch bool
	failure        error
	isClosed       bool
}

// GetAcquisition returns the response that has the writer's epoch.
func (w *Writer) GetAcquisition() *pb.CommitResponse { return w.acquisition }

// Append implements client.Writer.AppendAsync. callback may be nil.
func (w *Writer) Append(ctx context.Context, messages [][]byte, callback func(*pb.CommitResponse, error)) error {
	if err := backend.ValidateMessages(messages); err != nil {
		return NewRequestError(err)
	}
	return w.addToBuffer(ctx, messages, nil, callback)
}

// Commit implements client.Writer.Commit.
func (w *Writer) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	if cmp.Or(request.SessionId, w.sessionID) != w.sessionID || request.WriterEpoch != 0 || request.Sequence != 0 {
		return nil, NewRequestError(backend.NewInvalidArgumentError(
			"the request has session_id %.100q, writer_epoch %d and sequence %d, but the writer of %q sets these",
			request.SessionId, request.WriterEpoch, request.Sequence, w.sessionID))
	}
	request = request.CloneVT()
	request.SessionId, request.WriterEpoch, request.Sequence = w.sessionID, w.acquisition.WriterEpoch, 1
	if err := cmp.Or(validateCommit(request), validateContent(request)); err != nil {
		return nil, NewRequestError(err)
	}
	result := sched.NewFuture[*pb.CommitResponse](w.router.dispatcher.runtime)
	if err := w.addToBuffer(ctx, request.Messages, request, result.Set); err != nil {
		return nil, err
	}
	return waitForBatch(ctx, result)
}

// validateContent has the checks that other commits leave to the node, whose refusal would fail the writer.
func validateContent(request *pb.CommitRequest) (err *pb.Error) {
	if len(request.Metadata) > 0 {
		_, err = messagetext.ParseMetadata(request.Metadata)
	}
	if err == nil && len(request.Payload) > 0 {
		_, err = backend.PrepareCommit(request)
	}
	return err
}

// addToBuffer adds request or, if that is nil, a copy of messages. After an error it does not call callback.
func (w *Writer) addToBuffer(
	ctx context.Context, messages [][]byte, request *pb.CommitRequest, callback func(*pb.CommitResponse, error),
) error {
	size := getMessagesSize(messages) + len(request.GetPayload()) + len(request.GetMetadata())
	weight := min(int64(size+max(1, len(messages))*bufferedMessageOverhead), w.options.MaxBufferedBytes)
	err := ctx.Err()
	if err == nil && !w.buffer.TryAcquire(weight) {
		err = w.buffer.Acquire(ctx, weight)
	}
	if err != nil {
		return &requestError{details: newUnavailableError("the messages were not buffered: %v", err), cause: err}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failure != nil || w.isClosed {
		w.buffer.Release(weight)
		return cmp.Or(w.failure, errWriterClosed)
	}
	if request != nil || len(w.batches) == w.sentCount || !w.batches[len(w.batches)-1].canTake(size, len(messages)) {
		w.batches = append(w.batches, newWriterBatch(w, request))
	}
	batch := w.batches[len(w.batches)-1]
	if request == nil {
		batch.addMessages(messages)
	}
	batch.weight += weight
	if callback != nil {
		batch.callbacks = append(batch.callbacks, callback)
	}
	w.startSendingLocked()
	return nil
}

func (w *Writer) startSendingLocked() {
	if !w.isSending {
		w.isSending = true
		w.sendBatchesLocked()
	}
}

// sendBatchesLocked clears isSending, or passes it to a task. It releases the mutex meanwhile, and never blocks,
// because it also runs in the client's callbacks.
func (w *Writer) sendBatchesLocked() {
	d := w.router.dispatcher
	for w.sentCount < len(w.batches) && w.inFlightCount < w.options.MaxInFlightCount && !w.hasFailedBatch {
		batch := w.batches[w.sentCount]
		w.sentCount, w.inFlightCount, w.lastSequence = w.sentCount+1, w.inFlightCount+1, w.lastSequence+1
		sequence := w.lastSequence
		w.mutex.Unlock()
		call := batch.newCall(sequence)
		hasCapacity := d.capacity.tryAcquireWeight(call)
		if hasCapacity {
			w.submitCall(call)
		}
		w.mutex.Lock()
		if !hasCapacity {
			d.runtime.Go(func() {
				w.submitCall(call)
				w.mutex.Lock()
				defer w.mutex.Unlock()
				w.sendBatchesLocked()
			})
			return
		}
	}
	w.isSending = false
}

func (w *Writer) submitCall(call *call) {
	if err := w.router.dispatcher.submit(context.Background(), call); err != nil {
		// The caller of an append may hold a lock that its callbacks take.
		w.router.dispatcher.runtime.Go(func() { call.callback(nil, err) })
	}
}

func (w *Writer) completeBatch(batch *writerBatch, response *pb.CommitResponse, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch.isCompleted, batch.response, batch.err = true, response, err
	w.inFlightCount--
	w.hasFailedBatch = w.hasFailedBatch || err != nil
	w.startSendingLocked()
	if !w.isReporting {
		w.isReporting = true
		w.reportBatchesLocked()
		w.isReporting = false
	}
}

// reportBatchesLocked releases the mutex during each callback. A batch stays in the list until then, so that a Flush
// returns only after the callbacks before it.
func (w *Writer) reportBatchesLocked() {
	for len(w.batches) > 0 && (w.batches[0].isCompleted || w.failure != nil && w.sentCount == 0) {
		batch := w.batches[0]
		w.failure = cmp.Or(w.failure, batch.err)
		response, err := batch.response, w.failure
		if err != nil {
			response = nil
		}
		w.buffer.Release(batch.weight)
		for index := 0; index < len(batch.callbacks); index++ {
			callback := batch.callbacks[index]
			w.mutex.Unlock()
			callback(response, err)
			w.mutex.Lock()
		}
		w.batches, w.sentCount = slices.Delete(w.batches, 0, 1), max(0, w.sentCount-1)
		batch.recycle()
	}
}

// Flush implements client.Writer.Flush.
func (w *Writer) Flush(ctx context.Context) error {
	w.mutex.Lock()
	if len(w.batches) == 0 {
		defer w.mutex.Unlock()
		return w.failure
	}
	last, result := w.batches[len(w.batches)-1], sched.NewFuture[*pb.CommitResponse](w.router.dispatcher.runtime)
	last.callbacks = append(last.callbacks, result.Set)
	w.mutex.Unlock()
	_, err := waitForBatch(ctx, result)
	return err
}

// Close implements client.Writer.Close.
func (w *Writer) Close(ctx context.Context) error {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	return w.Flush(ctx)
}

var errWriterClosed error = &requestError{
	details: backend.NewInvalidArgumentError("the writer is closed"), cause: ErrClosed,
}

func waitForBatch(ctx context.Context, result *sched.Future[*pb.CommitResponse]) (*pb.CommitResponse, error) {
	if _, err := result.Wait(ctx, sched.NoTimeout); !result.IsSet() {
		return nil, &requestError{cause: err, details: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the writer continues to commit its buffer, and a later Flush returns the result: %v", err)}
	}
	return result.Wait(context.Background(), sched.NoTimeout)
}
