package partition

import (
	"slices"

	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/backlog"
)

// appendBufferedCommits appends, newest first, the unflushed commits of a prefix of the messages [low, high).
// They start at flushedHigh, and the tree has the messages before. The prefix is shorter than the range only if
// it fills a page.
func (v *sessionView) appendBufferedCommits(
	buffered []session.LiveCommit, sessionID string, low, high uint64,
) (_ []session.LiveCommit, flushedHigh uint64, err error) {
	for _, records := range v.chains {
		buffered, high = records.AppendLiveCommits(buffered, low, high)
	}
	if low >= high || len(v.backlog) == 0 {
		return buffered, high, nil
	}
	spilled, flushedHigh, isPageFull, err := v.findSpilledCommits(sessionID, low, high)
	if err != nil && !isSnapshotReleased(err) {
		return nil, 0, newIndexError(err)
	}
	if isPageFull {
		buffered = buffered[:0]
	}
	return append(buffered, spilled...), flushedHigh, err
}

func (v *sessionView) findSpilledCommits(
	sessionID string, low, high uint64,
) (spilled []session.LiveCommit, flushedHigh uint64, isPageFull bool, err error) {
	flushedHigh = high
	size, flushedIndex := 0, v.tree.Manifest().FlushedIndex
	err = v.backlog.VisitCommits(v.tree, sessionID, low, high, func(commit backlog.Commit) bool {
		if commit.EntryIndex <= flushedIndex {
			flushedHigh = commit.NextIndex
		} else {
			spilled = append(spilled, newLiveCommit(commit))
			flushedHigh = spilled[0].FirstIndex
		}
		size += int(commit.PayloadSize) + messageOverhead*int(commit.NextIndex-commit.FirstIndex)
		// The margin allows for payloads that are larger than their messages, so the page ends where it would
		// without a backlog.
		isPageFull = size >= 2*pageSize
		return !isPageFull
	})
	slices.Reverse(spilled)
	return spilled, flushedHigh, isPageFull, err
}
