package session

import (
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// UncountedRange identifies the uncounted messages of one session. Equal values have equal messages.
type UncountedRange struct {
	key                            Key
	rewriteVersion, historyVersion uint64
	firstIndex, count              uint64
}

// NewUncountedRange takes the decoded extensions of head, and the history version of its partition.
func NewUncountedRange(
	key Key, head format.Head, values *format.ExtensionValues, historyVersion uint64,
) UncountedRange {
	return UncountedRange{key, head.RewriteVersion, historyVersion, head.FirstIndex, values.GetUncountedCount(head)}
}

// addMeasuredSize makes values, which are those of head, count all messages if the node has measured the others.
func (e *Evaluator) addMeasuredSize(write Request, head format.Head, values *format.ExtensionValues) {
	if GetLiveVersion(head) == 0 || values.GetUncountedCount(head) == 0 {
		return
	}
	messages := NewUncountedRange(write.Key, head, values, e.state.GetHistoryVersion())
	if size, isFound := e.state.FindMeasuredSize(messages); isFound {
		values.HasSize, values.CountedBytes, values.UncountedCount = true, values.CountedBytes+size, 0
	}
}

// countMessages updates the size in values for the commit r of write. previous is the head before it.
//
// A commit never reads messages, so it cannot subtract those that it removes. If it removes only some of the counted
// ones, the others become uncounted. Those are always the session's oldest, and stay readable, so their size can be
// measured later. See journal/session-size.md.
func countMessages(write Request, previous format.Head, r *Record, values *format.ExtensionValues) {
	var countedIndex uint64
	if GetLiveVersion(previous) != 0 {
		countedIndex = previous.FirstIndex + values.GetUncountedCount(previous)
	}
	appendIndex, firstIndex := r.Head.NextIndex-uint64(r.MessageCount), r.Head.FirstIndex
	if isTruncation := appendIndex < previous.NextIndex; isTruncation || firstIndex > countedIndex {
		countedIndex, values.CountedBytes = appendIndex, 0
	}
	switch {
	case firstIndex <= appendIndex:
		values.CountedBytes += uint64(write.MessagesSize)
	case write.IsFragmented:
		countedIndex = r.Head.NextIndex
	default:
		values.CountedBytes = uint64(payload.GetSizeFrom(write.Payload, int(firstIndex-appendIndex)))
	}
	values.HasSize, values.UncountedCount = true, max(countedIndex, firstIndex)-firstIndex
}

// GetOverheadSize returns the Usage.overhead_bytes of one session, which is 0 unless it exists.
func GetOverheadSize(sessionID string, head format.Head) uint64 {
	if GetLiveVersion(head) == 0 {
		return 0
	}
	return uint64(len(sessionID)+len(head.Metadata)) + head.NextIndex - head.FirstIndex
}
