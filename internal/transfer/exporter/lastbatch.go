package exporter

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// ErrLastBatchRequired is wrapped by an error of Feed.ExportChanges if only FeedOptions.LastBatch can show that the
// session set is complete. A set that was rolled back lacks later sessions, and the bucket has no trace of erased ones.
var ErrLastBatchRequired = errors.New("the feed must know the consumer's last batch")

// checkLastBatch compares the cursor with the consumer's last batch.
func (f *Feed) checkLastBatch(lastBatch int64) error {
	if lastBatch > f.state.LastBatch {
		return fmt.Errorf("--last-batch is %d, but the cursor has written only %d batches, so it is older than the "+
			"destination; %s", lastBatch, f.state.LastBatch, restartAdvice)
	}
	if lastBatch < f.state.SavedBatch && !f.output.hasBatch(f.state.SavedBatch) {
		return fmt.Errorf("--last-batch is %d, but batch %d has already left the output; pass the consumer's current "+
			"last batch, or if the destination has lost batches, %s", lastBatch, f.state.SavedBatch, restartAdvice)
	}
	return nil
}

// completeSessionSet precedes the first batch of each process. A rolled-back cursor would otherwise use the consumer's
// batch numbers again, and pass a later checkLastBatch with an incomplete set.
func (f *Feed) completeSessionSet(ctx context.Context) error {
	if f.isSessionSetComplete {
		return nil
	}
	err := f.source.AddChangedSessions(ctx)
	if errors.Is(err, bucket.ErrErasedChanges) || f.options.AllowsResync && errors.Is(err, bucket.ErrHistoryReplaced) {
		if f.options.LastBatch != nil {
			// A crash during the batch looks like a snapshot of that moment, after which the batch had more sessions.
			return fmt.Errorf("batch %d is unfinished in the cursor, and %s; the consumer may have sessions that "+
				"the feed cannot delete, so %s", *f.options.LastBatch, err.Error(), restartAdvice)
		}
		return fmt.Errorf("%w: %w", ErrLastBatchRequired, err)
	}
	f.isSessionSetComplete = err == nil
	return err
}
