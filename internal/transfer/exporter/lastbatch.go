package exporter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// maxSavedRangeCount bounds the state, which gains a range with each interrupted batch.
const maxSavedRangeCount = 1024

// ErrLastBatchRequired is wrapped by an error of Feed.ExportChanges if only FeedOptions.LastBatch can show that the
// session set is complete. A set that was rolled back lacks later sessions, and the bucket has no trace of erased ones.
var ErrLastBatchRequired = errors.New("the feed must know the consumer's last batch")

// checkLastBatch compares the cursor with the consumer's last batch.
func (f *Feed) checkLastBatch(lastBatch int64) error {
	if lastBatch > f.state.LastBatch {
		return fmt.Errorf("--last-batch is %d, but the cursor has written only %d batches, so it is older than the "+
			"destination; %s", lastBatch, f.state.LastBatch, restartAdvice)
	}
	for _, saved := range slices.Backward(f.state.SavedRanges) {
		for number := saved[1]; number >= saved[0] && number > lastBatch; number-- {
			if !f.output.hasBatch(number) {
				return fmt.Errorf("--last-batch is %d, but batch %d has already left the output; pass the consumer's "+
					"current last batch, or if the destination has lost batches, %s", lastBatch, number, restartAdvice)
			}
		}
	}
	return nil
}

// recordSavedBatch follows the write of the cursor with LastRevision.
func (s *sessionSetState) recordSavedBatch() {
	if s.SavingBatch <= s.SavedBatch {
		return
	}
	if last := len(s.SavedRanges) - 1; last >= 0 && s.SavedRanges[last][1] == s.SavingBatch-1 {
		s.SavedRanges[last][1] = s.SavingBatch
	} else {
		kept := s.SavedRanges[max(0, last+2-maxSavedRangeCount):]
		s.SavedRanges = append(kept, [2]int64{s.SavingBatch, s.SavingBatch})
	}
	s.SavedBatch = s.SavingBatch
}

// upgradeBatches completes the state of an earlier release. Release 0.5.0 has recorded only the last saved batch.
// Release 0.4.0 has recorded no closed one, and took its set to be complete whenever it had a cursor identity.
func (s *sessionSetState) upgradeBatches() {
	if len(s.SavedRanges) == 0 && s.SavedBatch > 0 {
		s.SavedRanges = [][2]int64{{s.SavedBatch, s.SavedBatch}}
	}
	if s.CursorIdentity != "" {
		s.ClosedBatch, s.CursorIdentity = s.LastBatch, ""
	}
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
