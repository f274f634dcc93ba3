package read

import (
	"slices"

	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
)

// listedSize is the size of the unflushed commits that a page lists. The margin allows for payloads that are larger
// than their messages, so the page ends where it would after a flush.
const listedSize = pageSize + pageSize/4

// bufferedRange describes the unflushed part of the messages [low, high). The tree has the messages before flushedHigh,
// the spilled tables those before spilledHigh, and the memtables the rest.
type bufferedRange struct {
	low, flushedHigh, spilledHigh, high uint64
	// spilledSize and spilledCount cover the spilled commits up to listedSize.
	spilledSize, spilledCount, memtableSize, memtableCount int
}

func getStoredSize(payloadSize uint32, messageCount uint64) int {
	return int(payloadSize) + messageOverhead*int(messageCount)
}

// measureBufferedCommits allocates nothing for a commit, because it precedes the reservation of the page.
func (v *sessionView) measureBufferedCommits(sessionID string, low, high uint64) (bufferedRange, error) {
	r := bufferedRange{low: low, high: high}
	r.spilledHigh = v.visitMemtableCommits(low, high, func(commit session.LiveCommit) {
		r.memtableSize += getStoredSize(commit.PayloadSize, commit.NextIndex-commit.FirstIndex)
		r.memtableCount++
	})
	var err error
	r.flushedHigh, err = v.visitSpilledCommits(sessionID, low, r.spilledHigh, func(commit spillindex.Commit) bool {
		r.spilledSize += getStoredSize(commit.PayloadSize, commit.NextIndex-commit.FirstIndex)
		r.spilledCount++
		return r.spilledSize < listedSize
	})
	if r.spilledCount == 0 && r.flushedHigh < r.spilledHigh {
		r.high, r.memtableSize = r.low, 0 // The flushed commits of a spilled table fill the page.
	}
	return r, err
}

// countListedCommits returns the number of commits that appendBufferedCommits appends.
func (v *sessionView) countListedCommits(r bufferedRange) int {
	count, olderSize := r.spilledCount+r.memtableCount, r.spilledSize+r.memtableSize
	if olderSize < listedSize {
		return count
	}
	v.visitMemtableCommits(r.low, r.high, func(commit session.LiveCommit) {
		if olderSize -= getStoredSize(commit.PayloadSize, commit.NextIndex-commit.FirstIndex); olderSize >= listedSize {
			count--
		}
	})
	return count
}

// appendBufferedCommits appends the commits of r, oldest first, up to listedSize.
func (v *sessionView) appendBufferedCommits(
	buffered []session.LiveCommit, sessionID string, r bufferedRange,
) (_ []session.LiveCommit, err error) {
	if r.spilledCount > 0 {
		buffered = slices.Grow(buffered, r.spilledCount)
		_, err = v.visitSpilledCommits(sessionID, r.low, r.spilledHigh, func(commit spillindex.Commit) bool {
			buffered = append(buffered, newLiveCommit(commit))
			return len(buffered) < r.spilledCount
		})
	}
	olderSize, olderCount := r.spilledSize+r.memtableSize, r.memtableCount
	v.visitMemtableCommits(r.low, r.high, func(commit session.LiveCommit) {
		olderSize -= getStoredSize(commit.PayloadSize, commit.NextIndex-commit.FirstIndex)
		if olderCount--; olderSize < listedSize {
			buffered = append(slices.Grow(buffered, olderCount+1), commit)
		}
	})
	if err == nil {
		slices.Reverse(buffered[r.spilledCount:])
	}
	return buffered, err
}

// visitMemtableCommits visits the newest commit first. It returns the bound below which older data has the messages.
func (v *sessionView) visitMemtableCommits(low, high uint64, visit func(session.LiveCommit)) uint64 {
	for _, records := range v.chains {
		high = records.VisitLiveCommits(low, high, visit)
	}
	return high
}

// visitSpilledCommits visits the oldest unflushed commit first. The tree has the messages before flushedHigh.
func (v *sessionView) visitSpilledCommits(
	sessionID string, low, high uint64, visit func(spillindex.Commit) bool,
) (flushedHigh uint64, err error) {
	if low >= high || len(v.spilled) == 0 {
		return high, nil
	}
	flushedHigh = high
	flushedSize, flushedIndex := 0, v.tree.Manifest().FlushedIndex
	hasUnflushedCommit := false
	err = v.spilled.VisitCommits(v.tree, sessionID, low, high, func(commit spillindex.Commit) bool {
		if commit.EntryIndex <= flushedIndex {
			flushedHigh = commit.NextIndex
			flushedSize += getStoredSize(commit.PayloadSize, commit.NextIndex-commit.FirstIndex)
			return flushedSize < listedSize
		}
		if !hasUnflushedCommit {
			flushedHigh, hasUnflushedCommit = commit.FirstIndex, true
		}
		return visit(commit)
	})
	if err != nil && !isSnapshotReleased(err) {
		return 0, NewIndexError(err)
	}
	return flushedHigh, err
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
