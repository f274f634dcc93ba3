package client

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/router"
)

// The defaults of the WriterOptions fields.
const (
	DefaultWriterInFlightCount = router.DefaultWriterInFlightCount // 4
	DefaultWriterBufferedBytes = router.DefaultWriterBufferedBytes // 4 MiB
)

// WriterOptions configures a Writer. The zero value selects the defaults.
type WriterOptions struct {
	// MaxInFlightCount bounds the writer's unanswered commits. At the bound, appends are batched.
	MaxInFlightCount int
	// MaxBufferedBytes bounds its unacknowledged messages, each of which counts as its size plus 64 bytes. At the
	// bound, an append blocks.
	MaxBufferedBytes int64
	// Timeout bounds one commit with all its retries. The default is Options.Timeout.
	Timeout time.Duration
}

// Writer appends to one session under a writer epoch. It batches, pipelines and retries its commits, and stores each
// message once and in order. It is safe for concurrent use, and has no goroutine or timer while it is idle.
//
// The first commit that fails ends the writer, and every later call returns that error. All earlier commits are stored.
// Unless the error is ErrOutcomeUnknown, no other is or will be. See docs/writers.md.
type Writer struct{ writer *router.Writer }

// AcquireWriter commits request with AcquireWriter, which fences the session's previous writer. The request needs only
// a SessionId. A CommitId yields one working writer at most: if it is repeated, the writer fails with ErrWriterFenced.
func (c *Client) AcquireWriter(ctx context.Context, request *CommitRequest, options WriterOptions) (*Writer, error) {
	writer, err := c.router.AcquireWriter(ctx, request, router.WriterOptions(options))
	if err != nil {
		return nil, err
	}
	return &Writer{writer}, nil
}

// Epoch returns the writer's epoch, which other commits and deletes can also have as a condition.
func (w *Writer) Epoch() uint64 { return w.writer.GetAcquisition().WriterEpoch }

// Acquisition returns the response of AcquireWriter. Its NextIndex covers all that earlier writers will ever store.
func (w *Writer) Acquisition() *CommitResponse { return w.writer.GetAcquisition().CloneVT() }

// Append copies messages into the buffer, and does not wait for their commit, which has all of them. ctx bounds only
// the wait for buffer space.
func (w *Writer) Append(ctx context.Context, messages ...[]byte) error {
	return w.writer.Append(ctx, messages, nil)
}

// AppendAsync is Append. Unless it returns an error, it calls callback exactly once with the result of the commit that
// has the messages, and possibly others. A writer's callbacks run in order, on another goroutine, and must not block.
func (w *Writer) AppendAsync(ctx context.Context, callback func(*CommitResponse, error), messages ...[]byte) error {
	return w.writer.Append(ctx, messages, callback)
}

// Commit commits request after everything that was appended before, and waits for its response. The writer sets
// SessionId, WriterEpoch and Sequence. If ctx ends first, the writer still sends the commit.
func (w *Writer) Commit(ctx context.Context, request *CommitRequest) (*CommitResponse, error) {
	return w.writer.Commit(ctx, request)
}

// Flush waits until everything that was appended before is acknowledged. It does not wait for the bucket.
func (w *Writer) Flush(ctx context.Context) error { return w.writer.Flush(ctx) }

// CloseSession closes the session atomically with its last messages, and then closes the writer.
func (w *Writer) CloseSession(ctx context.Context, messages ...[]byte) (*CommitResponse, error) {
	response, err := w.Commit(ctx, &CommitRequest{Messages: messages, Close: true})
	if err != nil {
		return nil, err
	}
	return response, w.Close(ctx)
}

// Close makes later appends and commits fail with ErrClosed, and flushes. The session stays open.
func (w *Writer) Close(ctx context.Context) error { return w.writer.Close(ctx) }
