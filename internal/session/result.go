package session

import (
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// computeResult applies write to the head current, which may be zero or a tombstone, and stores the
// new head with the given version in r. It returns the error of a failed condition.
func computeResult(write *backend.Write, current format.Head, version uint64, now int64, r *Result) *pb.Error {
	currentVersion := GetLiveVersion(current)
	if !write.MatchesVersion(currentVersion, current.RewriteVersion) {
		conflict := pb.NewError(pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT,
			"expected_version is %d, but the current version is %d", *write.ExpectedVersion, currentVersion)
		conflict.CurrentVersion = currentVersion
		return conflict
	}
	head := Head{Version: version, RewriteVersion: version, UpdateTime: max(now, current.UpdateTime)}
	if head.UpdateTime > now+maxClockSkew.Microseconds() {
		head.UpdateTime = now // The time of a fast clock would otherwise stay until the correct clocks reach it.
	}
	if write.IsDelete {
		r.Flags, head.IsDeleted = IsDelete|HasRemoval, true
		if currentVersion == 0 {
			r.Flags, head.Version, head.RewriteVersion = IsDelete, 0, 0
		}
		r.Head = head
		return nil
	}
	if currentVersion != 0 {
		head.FirstIndex = current.FirstIndex
		head.NextIndex = current.NextIndex
		head.RewriteVersion = current.RewriteVersion
	}
	if write.TruncateFrom != nil {
		if *write.TruncateFrom > head.NextIndex {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"truncate_from is %d, but the limit is the session's next_index, %d",
				*write.TruncateFrom, head.NextIndex)
		}
		if *write.TruncateFrom < head.NextIndex {
			head.FirstIndex, head.NextIndex, head.RewriteVersion = min(head.FirstIndex,
				*write.TruncateFrom), *write.TruncateFrom, version
			r.Flags |= HasRemoval
		}
	}
	head.NextIndex += uint64(write.MessageCount)
	if write.TrimBefore != nil {
		if *write.TrimBefore > head.NextIndex {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"trim_before is %d, but the limit is the session's next_index after this commit, %d",
				*write.TrimBefore, head.NextIndex)
		}
		if *write.TrimBefore > head.FirstIndex {
			head.FirstIndex = *write.TrimBefore
			r.Flags |= HasRemoval
		}
	}
	r.Head, r.MessageCount = head, write.MessageCount
	return nil
}

// setMetadata stores in r the metadata that its session has after write. head is the session's before write.
func (e *Evaluator) setMetadata(write Request, head format.Head, r *Record) {
	current := head.Metadata
	switch {
	case write.IsDelete:
	case write.Metadata != nil && *write.Metadata != current:
		r.Metadata = *write.Metadata
		r.Flags |= HasMetadata
	case write.Metadata == nil && current != "" && e.remainsUncertain(write, head):
		r.Flags |= HasMetadata
	default:
		r.Metadata = current
		if current != "" && e.state.IsFirstInMemtable(write.Key) {
			r.Flags |= HasMetadata
		}
	}
	if current != "" && r.Metadata != current {
		r.Flags |= HasRemoval | RemovesMetadata
	}
}

// remainsUncertain reports whether head may have removed metadata, and write does not accept that state. Only the
// truncation of exactly the unreadable last message does.
func (e *Evaluator) remainsUncertain(write Request, head format.Head) bool {
	isAccepted := write.TruncateFrom != nil && *write.TruncateFrom == head.NextIndex-1
	return !isAccepted && e.state.IsUncertainVersion(head.Version)
}

// ResponseStorage lets one allocation hold the responses of a whole entry.
type ResponseStorage struct {
	response pb.Response
	commit   pb.CommitResponse
}

// FillResponse returns the response to a write with outcome, in the memory of s.
func (e *Evaluator) FillResponse(s *ResponseStorage, write Request, outcome format.DedupRecord) *pb.Response {
	s.response.Id = write.RequestID
	if write.IsDelete {
		s.response.Delete = &pb.DeleteResponse{Deleted: outcome.Version != 0}
		return &s.response
	}
	s.commit.Version, s.commit.CommitTime = outcome.Version, format.GetOlderTime(outcome.CommitTime,
		write.Extensions.OriginalTime)
	s.commit.FirstIndex, s.commit.NextIndex = outcome.FirstIndex, outcome.NextIndex
	s.commit.WriterEpoch = e.getWriterEpoch(write, outcome.Version)
	s.response.Commit = &s.commit
	return &s.response
}
