package session

import (
	"iter"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// These methods read a whole memtable, for a flush, a spill or a list. A session's index counts from 0, in the order of
// the first records.

// CopyHeads returns a memtable whose IterateSessions and GetSessionHead another task may call while m grows.
func (m *Memtable) CopyHeads() *Memtable {
	return &Memtable{
		sessionIDs: m.sessionIDs, metadata: m.metadata, extensions: m.extensions,
		records: m.records, lastRecords: slices.Clone(m.lastRecords),
	}
}

// IterateSessions yields the index and the ID of each session.
func (m *Memtable) IterateSessions() iter.Seq2[int, string] { return m.sessionIDs.iterateStrings() }

func (m *Memtable) GetSessionCount() int { return m.sessionIDs.getCount() }

// GetCommonPrefixLength returns the number of bytes with which all session IDs start.
func (m *Memtable) GetCommonPrefixLength() int { return m.sessionIDs.getCommonPrefixLength() }

// GetSessionID returns a string that shares the memtable's memory.
func (m *Memtable) GetSessionID(sessionIndex int) string { return m.sessionIDs.getString(sessionIndex) }

func (m *Memtable) GetSessionHead(sessionIndex int) format.Head {
	return m.getHead(m.lastRecords[sessionIndex])
}

func (m *Memtable) GetSessionChain(sessionIndex int) Chain {
	return Chain{m.records, m.lastRecords[sessionIndex]}
}

// HasRemoval reports whether a record has deleted the session, or removed messages or metadata.
func (m *Memtable) HasRemoval(sessionIndex int) bool { return m.hasRemoval[sessionIndex] }

// HasMetadata reports whether any record has metadata.
func (m *Memtable) HasMetadata() bool { return m.metadata.getCount() > 0 }

// HasExtensions reports whether any record has extensions.
func (m *Memtable) HasExtensions() bool { return m.extensions.getCount() > 0 }

func (m *Memtable) GetRecordCount() int { return int(m.records.count) }

// GetRecord takes an index in log order.
func (m *Memtable) GetRecord(recordIndex int) *IndexedRecord {
	return m.records.getElement(int32(recordIndex))
}

// ListMissingSessions returns the sorted hashes of the sessions that a delete with the caller's own ID did not find.
func (m *Memtable) ListMissingSessions() (hashes []keyspace.SessionHash) {
	for _, unchained := range m.unchainedDeletes {
		hashes = append(hashes, unchained.sessionHash)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}
