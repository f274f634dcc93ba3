package session

import (
	"iter"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// Chain is an immutable list of one session's records in one memtable.
type Chain struct {
	records chunkedList[IndexedRecord]
	last    int32
}

// GetLast returns the newest record.
func (c Chain) GetLast() *IndexedRecord { return c.records.getElement(c.last) }

// LiveCommit is a record whose messages [FirstIndex, NextIndex) have not been replaced by a later one.
type LiveCommit struct {
	*IndexedRecord
	FirstIndex, NextIndex uint64
}

// WithPayload returns the commit, whose payload can also hold replaced messages.
func (c LiveCommit) WithPayload(payload []byte) format.Commit {
	return format.Commit{
		Version: c.Head.Version, FirstIndex: c.FirstIndex, MessageCount: uint32(c.NextIndex - c.FirstIndex),
		CommitTime: c.CommitTime, Payload: payload,
	}
}

// AppendLiveCommits appends, newest first, the commits that supply the message indexes [low, high).
// The newest write of an index is the valid one. It also returns the bound below which older data
// must supply the rest.
func (c Chain) AppendLiveCommits(commits []LiveCommit, low, high uint64) ([]LiveCommit, uint64) {
	high = c.VisitLiveCommits(low, high, func(commit LiveCommit) { commits = append(commits, commit) })
	return commits, high
}

// VisitLiveCommits is AppendLiveCommits without a list.
func (c Chain) VisitLiveCommits(low, high uint64, visit func(LiveCommit)) uint64 {
	for index := c.last; index != noRecord && high > low; index = c.records.getElement(index).previous {
		r := c.records.getElement(index)
		if firstIndex := r.Head.NextIndex - uint64(r.MessageCount); firstIndex < high && r.MessageCount > 0 {
			visit(LiveCommit{r, firstIndex, min(high, r.Head.NextIndex)})
			high = firstIndex
		}
	}
	return high
}

// IterateRecords yields the newest record first.
func (c Chain) IterateRecords() iter.Seq[*IndexedRecord] {
	return func(yield func(*IndexedRecord) bool) {
		for index := c.last; index != noRecord && yield(c.records.getElement(index)); {
			index = c.records.getElement(index).previous
		}
	}
}
