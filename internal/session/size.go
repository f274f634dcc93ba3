package session

import (
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/storage/format"
)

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
