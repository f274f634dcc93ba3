package read

import (
	"slices"

	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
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
	if low >= high || len(v.spilled) == 0 {
		return buffered, high, nil
	}
	spilled, flushedHigh, isPageFull, err := v.findSpilledCommits(sessionID, low, high)
	if err != nil && !isSnapshotReleased(err) {
		return nil, 0, NewIndexError(err)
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
	err = v.spilled.VisitCommits(v.tree, sessionID, low, high, func(commit spillindex.Commit) bool {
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

// newLiveCommit returns a commit whose record has only the fields that a read needs.
func newLiveCommit(c spillindex.Commit) session.LiveCommit {
	r := &session.IndexedRecord{EntryIndex: c.EntryIndex, PayloadOffset: c.PayloadOffset, PayloadSize: c.PayloadSize}
	r.Head.Version, r.CommitTime = c.Version, c.CommitTime
	r.MessageCount = uint32(c.NextIndex - c.FirstIndex)
	if c.IsFragmented {
		r.Flags = session.IsFragmented
	}
	return session.LiveCommit{IndexedRecord: r, FirstIndex: c.FirstIndex, NextIndex: c.NextIndex}
}
