package session

import (
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// checkHiddenMetadata refuses an append to an uncertain session with metadata. Only the version of head hides that
// metadata, so the append would have to expose or discard it.
func (e *Evaluator) checkHiddenMetadata(write Request, head format.Head) *pb.Error {
	removesMarker := write.IsDelete || write.TruncateFrom != nil && *write.TruncateFrom < head.NextIndex
	if head.Metadata == "" || write.Metadata != nil || removesMarker || !e.state.IsUncertainVersion(head.Version) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_DATA_LOSS,
		"the metadata of session %q is hidden since a restore with missing data, and this commit would discard it; "+
			"accept the session with truncate_from %d, or set its metadata", write.SessionID, head.NextIndex-1)
}

// checkLostDedupRecord refuses a caller's own commit ID if a restore may have lost its record, and the deduplication
// window of that record may not have ended. After a removal, the remembered requests detect a retry.
func (e *Evaluator) checkLostDedupRecord(write Request, head format.Head) *pb.Error {
	if !write.HasCommitID || write.CommitIDTime != 0 || GetLiveVersion(head) == 0 {
		return nil
	}
	loss := e.state.GetDedupLoss()
	if loss == nil || head.RewriteVersion > loss.HistoryVersion {
		return nil
	}
	age, window := e.state.MeasureWriteAge(time.UnixMicro(min(head.UpdateTime, loss.RestoreTime)))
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
