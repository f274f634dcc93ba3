package read

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// measureSize returns the size_bytes of a stat. It is nil if the head lacks the size of some messages, and a
// memory-only read cannot supply it: a stat never waits for the store.
func (v sessionView) measureSize(ctx context.Context, sessionID string, extensions *format.ExtensionValues) *uint64 {
	low, size := v.head.FirstIndex, extensions.CountedBytes
	high := low + extensions.GetUncountedCount(v.head)
	if low == high {
		return &size
	} else if !v.isNearEnd(low) {
		return nil
	}
	v.tree, v.isMemoryOnly = v.tree.GetMemoryView(), true
	collected, err := v.collectCommits(ctx, sessionID, low, high)
	if err != nil || collected.nextIndex < high {
		return nil
	}
	for _, commit := range collected.commits {
		end := min(high, commit.GetNextIndex())
		size += uint64(payload.GetSizeFrom(commit.Payload, int(low-commit.FirstIndex)) -
			payload.GetSizeFrom(commit.Payload, int(end-commit.FirstIndex)))
		low = end
	}
	return &size
}
