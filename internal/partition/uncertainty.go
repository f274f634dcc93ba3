package partition

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// checkCertainty fails if a change that a restore has lost may have removed the message with the index low, which the
// commit with version wrote. That holds until a truncation removes the marker that the restore has appended.
func (v *sessionView) checkCertainty(ctx context.Context, sessionID string, low, version uint64) error {
	if version < format.GetOldestCertainVersion(v.manifest, v.head) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DATA_LOSS,
			"session %q may have been changed or deleted in an index file that was lost before a restore; "+
				"delete it, or accept its messages with a truncation", sessionID)
	}
	if versions := v.manifest.UncertainVersions; len(versions) == 0 || version >= slices.Max(versions) {
		return nil
	}
	// A truncation above the marker also replaces the rewrite version. The marker's index is readable only if an
	// unflushed commit has replaced it.
	index, isFound, err := v.tree.FindUncertaintyMarker(sessionID, low)
	if isFound && index < v.head.NextIndex {
		_, err = v.collectCommits(ctx, sessionID, index, index+1)
	}
	return err
}

// checkHiddenMetadata refuses an append to an uncertain session with metadata. Only the version of head hides that
// metadata, so the append would have to expose or discard it.
func (e *evaluator) checkHiddenMetadata(write queuedWrite, head format.Head) *pb.Error {
	removesMarker := write.IsDelete || write.TruncateFrom != nil && *write.TruncateFrom < head.NextIndex
	if head.Metadata == "" || write.Metadata != nil || removesMarker || !e.state.isUncertainVersion(head.Version) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_DATA_LOSS,
		"the metadata of session %q is hidden since a restore with missing data, and this commit would discard it; "+
			"accept the session with truncate_from %d, or set its metadata", write.SessionID, head.NextIndex-1)
}

// checkLostDedupRecord refuses a caller's own commit ID if a restore may have lost its record, and the deduplication
// window of that record may not have ended. After a removal, the remembered requests detect a retry.
func (e *evaluator) checkLostDedupRecord(write queuedWrite, head format.Head) *pb.Error {
	if !write.HasCommitID || write.CommitIDTime != 0 || getLiveVersion(head) == 0 {
		return nil
	}
	loss := e.state.getDedupLoss()
	if loss == nil || head.RewriteVersion > loss.HistoryVersion {
		return nil
	}
	age, window := e.state.measureWriteAge(time.UnixMicro(min(head.UpdateTime, loss.RestoreTime)))
	if age >= window {
		return nil
	}
	refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"a restore has lost deduplication records, so session %q applies no commit_id of the caller's own for %v; "+
			"read it to learn whether an earlier attempt took effect",
		write.SessionID, (window - age).Round(time.Second))
	refusal.IsExpired = true
	return refusal
}
