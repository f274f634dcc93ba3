package router

import (
	"cmp"
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// AcquireWriter implements client.Client.AcquireWriter.
func (r *Router) AcquireWriter(ctx context.Context, request *pb.CommitRequest, options WriterOptions) (*Writer, error) {
	if options.MaxInFlightCount < 0 || options.MaxBufferedBytes < 0 || options.Timeout < 0 {
		return nil, NewRequestError(backend.NewInvalidArgumentError(
			"options MaxInFlightCount (%d), MaxBufferedBytes (%d) and Timeout (%v) must not be negative",
			options.MaxInFlightCount, options.MaxBufferedBytes, options.Timeout))
	}
	options.MaxInFlightCount = cmp.Or(options.MaxInFlightCount, DefaultWriterInFlightCount)
	options.MaxBufferedBytes = cmp.Or(options.MaxBufferedBytes, DefaultWriterBufferedBytes)
	request = request.CloneVT()
	request.AcquireWriter = true
	startTime := r.dispatcher.runtime.Elapsed()
	acquisition, err := r.Commit(ctx, request)
	if err != nil {
		return nil, err
	}
	w := &Writer{
		router: r, options: options, sessionID: request.SessionId, acquisition: acquisition,
		buffer: sched.NewSemaphore(r.dispatcher.runtime, options.MaxBufferedBytes),
	}
	if request.CommitId != "" {
		if err := w.replaceSharedEpoch(ctx, request.CommitId, startTime); err != nil {
			return nil, err
		}
	}
	return w, nil
}

// replaceSharedEpoch gives w an epoch of its own, because every call with the caller's commitID gets the same one. Only
// one of those calls can replace it. The writers of the others have failed from the start. The client's timeout
// counts from startTime.
func (w *Writer) replaceSharedEpoch(ctx context.Context, commitID string, startTime time.Duration) error {
	d := w.router.dispatcher
	request := &pb.CommitRequest{SessionId: w.sessionID, AcquireWriter: true, WriterEpoch: w.acquisition.WriterEpoch}
	call := w.router.newValidCommitCall(request)
	call.request.TimeoutMs = getMillisecondsUntil(startTime+min(d.options.Timeout, maxTimeout), d.runtime.Elapsed())
	response, err := d.execute(ctx, call)
	switch details := backend.ConvertError(err); {
	case err == nil:
		response.Commit.FirstIndex = min(response.Commit.FirstIndex, w.acquisition.FirstIndex)
		w.acquisition = response.Commit
	case hasCode(details, pb.ErrorCode_ERROR_CODE_WRITER_FENCED, pb.ErrorCode_ERROR_CODE_SESSION_CLOSED):
		w.failure = NewRequestError(pb.NewError(details.Code,
			"the acquisition with commit_id %q is stored, but has no writer any more: %s", commitID, details.Message))
	default:
		return &requestError{cause: ctx.Err(), details: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the acquisition with commit_id %q is stored, but its writer has not started: %v", commitID, err)}
	}
	return nil
}
