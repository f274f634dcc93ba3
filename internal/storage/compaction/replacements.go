package compaction

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// confirmationCount is the number of replacements that are read at once.
const confirmationCount = 16

// replacement is an object that must exist before the keys of a delete batch are deleted.
type replacement struct {
	key  string
	size int64
}

// selectBatches returns the keys on the delete list whose replacements are in the bucket, and records
// their batches in edit. cause is nil, or explains why another batch is retained.
//
// The erasure of removed messages takes precedence after half of the erase deadline.
func (c *collector) selectBatches(
	ctx context.Context, current *tree.Tree, edit *formatpb.Edit,
) (keys []string, cause error) {
	erasureCutoff := c.partition.GetConfirmedTime().Add(-c.options.schedule.GetCollectionStart()).UnixMicro()
	// A full list stops the erasure job that would record its removal time in the batches.
	var waitingRemovalTime int64
	if isDeleteListFull(current.Manifest(), c.options.Trees.GetLayout()) {
		waitingRemovalTime = format.GetOldestPendingErasure(current.Manifest())
	}
	for _, batch := range current.Manifest().DeleteList {
		var err error
		removalTime := format.GetOlderTime(batch.OldestRemovalTime, waitingRemovalTime)
		if batch.Replacements != nil && (removalTime == 0 || removalTime > erasureCutoff) {
			err = c.confirmReplacements(ctx, current, batch.Replacements)
		}
		if err == nil {
			keys, edit.DeletedLogIndex = append(keys, batch.Keys...), batch.LogIndex
		} else {
			edit.RetainedLogIndexes, cause = append(edit.RetainedLogIndexes, batch.LogIndex), err
		}
	}
	return keys, cause
}

// delayRetry returns cause, after a collection interval if a replacement is missing or truncated.
func (c *collector) delayRetry(ctx context.Context, cause error) error {
	if errors.Is(cause, objstore.ErrNotFound) || errors.Is(cause, objstore.ErrInvalidRange) {
		delay := min(collectionInterval, c.options.schedule.CheckInterval)
		return errors.Join(cause, sched.Sleep(ctx, c.options.Runtime, delay))
	}
	return cause
}

// confirmReplacements reads the last byte of each object.
func (c *collector) confirmReplacements(ctx context.Context, current *tree.Tree, written *formatpb.Replacements) error {
	replacements, err := listReplacements(current, written)
	if err != nil {
		return err
	}
	reads := sched.NewGroup(c.options.Runtime, confirmationCount)
	for _, object := range replacements {
		reads.Go(func() error {
			if _, err := c.options.Store.Get(ctx, object.key, object.size-1, 1); err != nil {
				return fmt.Errorf("replaced objects are kept until their replacement %s is readable: %w",
					object.key, err)
			}
			return nil
		})
	}
	return reads.Wait()
}

// listReplacements omits the objects that a later compaction has replaced in turn.
func listReplacements(current *tree.Tree, written *formatpb.Replacements) (replacements []replacement, err error) {
	manifest := current.Manifest()
	isWritten := func(id format.ObjectID) bool {
		_, hasSequence := slices.BinarySearch(written.Sequences, id.Sequence)
		return hasSequence && id.Term == written.Term &&
			id.Generation == manifest.Generation && id.Range == format.GetRange(manifest)
	}
	for _, file := range format.GetIndexFiles(manifest) {
		if id := format.GetFileID(file); isWritten(id) {
			for partIndex := range format.GetPartCount(file) {
				replacements = append(replacements, replacement{
					id.GetIndexKey(partIndex), format.GetPartSize(file, partIndex),
				})
			}
		}
	}
	for index, run := range manifest.Runs {
		if err == nil && !precedesJob(manifest, format.GetFileID(run.File), written) {
			err = current.OpenRun(index).VisitObjects(func(_ int64, object format.Object) {
				if isWritten(object.ID) {
					replacements = append(replacements, replacement{object.ID.GetDataKey(), object.Size})
				}
			})
		}
	}
	return replacements, err
}

// precedesJob reports whether file was started before the job that wrote written, and so lists none of it.
func precedesJob(manifest *format.Manifest, file format.ObjectID, written *formatpb.Replacements) bool {
	if len(written.Sequences) == 0 || file.Generation != manifest.Generation ||
		file.Range != format.GetRange(manifest) {
		return true
	}
	start := &formatpb.KeyPosition{Term: written.Term, Sequence: written.Sequences[0]}
	return format.ComparePositions(file.GetPosition(), start) < 0
}

// hasUnconfirmedReplacement reports whether manifest has yet to confirm what replaces objects of writer.
func hasUnconfirmedReplacement(manifest *format.Manifest, writer format.HashRange) bool {
	isWriter := func(replaced *formatpb.PartitionRange) bool { return format.GetRange(replaced) == writer }
	return slices.ContainsFunc(manifest.DeleteList, func(batch *formatpb.DeleteBatch) bool {
		return slices.ContainsFunc(batch.ReplacedRanges, isWriter)
	})
}
