package session

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// The buffer charges these sizes for index memory, in addition to the bytes in the log. The index
// therefore stays a bounded fraction of Options.ResidentLimit, however small the commits are.
const (
	EntryOverhead   = 256
	RecordOverhead  = 384
	sessionOverhead = 256
)

const noRecord, noSession, noString = -1, -1, -1

// IndexedRecord is a result and the location of its payload in the log. It holds no pointer.
type IndexedRecord struct {
	Result
	EntryIndex                 uint64
	PayloadOffset, PayloadSize uint32
	// CommitTime is the result of Record.GetCommitTime.
	CommitTime int64
	// previous is the session's previous record in this memtable, or noRecord.
	previous int32
	// metadataIndex and extensionsIndex locate those of the session in the memtable's lists, or are noString.
	metadataIndex, extensionsIndex int32
	// maxCommitIDTime is the highest of this and the session's earlier records in this memtable.
	maxCommitIDTime int64
}

func newIndexedRecord(entryIndex uint64, r *Record) IndexedRecord {
	return IndexedRecord{
		Result: r.Result, EntryIndex: entryIndex, CommitTime: r.GetCommitTime(), previous: noRecord,
		metadataIndex: noString, extensionsIndex: noString,
		PayloadOffset: uint32(r.PayloadOffset), PayloadSize: uint32(len(r.Payload)),
	}
}

// Memtable indexes the committed writes of the log entries after StartIndex, up to the next seal.
//
// sessionIDs, metadata, extensions and records only grow, and their elements never change, so another task may keep
// reading a copy of those lists. In a sealed memtable only dedupIndex changes.
type Memtable struct {
	StartIndex uint64
	// SealIndex is 0 while the memtable is active.
	SealIndex uint64
	Size      int64
	// FirstWriteAt and SealedAt are the monotonic times at which this replica applied the first record and the seal.
	FirstWriteAt, SealedAt time.Duration
	// FirstCommitTime is the commit time of the first record, in Unix microseconds.
	FirstCommitTime int64
	// IsSpilled marks a memtable without the fields below. They can be built again from the log.
	IsSpilled bool

	sessions   sessionTable
	sessionIDs stringList
	metadata   stringList
	extensions stringList
	// lastRecords holds each session's newest record, by session index.
	lastRecords []int32
	records     chunkedList[IndexedRecord]
	// hasRemoval is true, by session index, if a record deleted the session or removed messages or metadata.
	hasRemoval []bool
	// unchainedDeletes identifies the sessions of the records that no chain has, as far as a run needs them.
	unchainedDeletes []unchainedDelete

	dedupIndex         dedupIndex
	CommitIDTimes      format.CommitIDTimes
	OldestCommitTime   int64
	HasOpaqueCommitIDs bool
	OldestRemovalTime  int64
	// OldestDeleteTime covers the removals whose bytes are in index files: session IDs and metadata.
	OldestDeleteTime int64
	LastVersion      uint64
	// EarliestTTLDeadline is the lowest format.GetTTLDeadline of all records, or 0.
	EarliestTTLDeadline int64
}

// NewMemtable sizes the index like that of previous, which may be nil, so that it rarely grows.
func NewMemtable(startIndex uint64, previous *Memtable) *Memtable {
	if previous == nil {
		previous = &Memtable{}
	}
	sessionCount := previous.sessionIDs.getCount()
	table := &Memtable{StartIndex: startIndex}
	table.sessions.initialSlotCount = getInitialSlotCount(sessionCount)
	table.lastRecords = make([]int32, 0, sessionCount+sessionCount/8)
	return table
}

// AddRecords returns the size that the buffer charges for the index of batch.
func (m *Memtable) AddRecords(entryIndex uint64, batch *RecordBatch) (size int64) {
	if batch.count > 1 {
		m.PrefetchSessions(batch.keys[:batch.count], false)
	}
	for index := range batch.count {
		size += m.AddRecord(entryIndex, &batch.records[index], batch.keys[index])
	}
	return size
}

// AddRecord is AddRecords for one record, whose session has key.
func (m *Memtable) AddRecord(entryIndex uint64, r *Record, key Key) (size int64) {
	recordIndex := m.records.count
	indexed := newIndexedRecord(entryIndex, r)
	size = RecordOverhead
	m.OldestCommitTime = format.GetOlderTime(m.OldestCommitTime, r.Head.UpdateTime)
	if r.Flags&HasCommitID != 0 {
		m.CommitIDTimes.AddTime(r.CommitIDTime)
		m.HasOpaqueCommitIDs = m.HasOpaqueCommitIDs || r.CommitIDTime == 0
	}
	if r.Flags&HasRemoval != 0 {
		m.OldestRemovalTime = format.GetOlderTime(m.OldestRemovalTime, r.Head.UpdateTime)
	}
	if r.Flags&HasRemoval != 0 && r.Head.IsDeleted || r.Flags&RemovesMetadata != 0 {
		m.OldestDeleteTime = format.GetOlderTime(m.OldestDeleteTime, r.Head.UpdateTime)
	}
	// Every record has a slot, also one that changed nothing, so that the slot bounds its commit ID time.
	slot := m.sessions.find(key)
	if slot == nil {
		slot = m.sessions.insert(key)
		slot.sessionIndex = noSession
	}
	slot.maxCommitIDTime, slot.payloadBytes = max(slot.maxCommitIDTime, r.CommitIDTime), slot.payloadBytes+
		r.GetPayloadSize()
	indexed.maxCommitIDTime = slot.maxCommitIDTime
	if r.Head.Version != 0 {
		if slot.sessionIndex == noSession {
			m.FirstCommitTime = cmp.Or(m.FirstCommitTime, r.Head.UpdateTime)
			slot.sessionIndex = int32(m.sessionIDs.getCount())
			m.sessionIDs.addString(r.SessionID)
			m.lastRecords = append(m.lastRecords, noRecord)
			m.hasRemoval = append(m.hasRemoval, false)
			size += sessionOverhead + int64(2*len(r.SessionID))
		}
		m.LastVersion = r.Head.Version
		indexed.previous, m.lastRecords[slot.sessionIndex] = m.lastRecords[slot.sessionIndex], recordIndex
		if r.Flags&HasRemoval != 0 {
			m.hasRemoval[slot.sessionIndex] = true
		}
		indexed.metadataIndex = m.addMetadata(r, indexed.previous)
		if r.Extensions != "" {
			indexed.extensionsIndex = int32(m.extensions.getCount())
			m.extensions.addString([]byte(r.Extensions))
			m.EarliestTTLDeadline = format.GetOlderTime(m.EarliestTTLDeadline,
				format.GetTTLDeadline(r.Head.UpdateTime, r.Extensions))
		}
		size += int64(len(r.Metadata) + len(r.Extensions))
	} else {
		slot.payloadBytes |= unchainedFlag
		if r.HasOpaqueCommitID() {
			m.unchainedDeletes = append(m.unchainedDeletes,
				unchainedDelete{keyspace.HashSessionIDBytes(r.SessionID), recordIndex})
		}
	}
	m.records.addElement(indexed)
	return size
}

// addMetadata returns the metadataIndex of r, whose session's previous record has the index previous.
func (m *Memtable) addMetadata(r *Record, previous int32) int32 {
	switch {
	case r.Metadata != "":
		m.metadata.addString([]byte(r.Metadata))
		return int32(m.metadata.getCount() - 1)
	case m.metadata.getCount() == 0, previous == noRecord, r.Flags&(HasMetadata|IsDelete) != 0:
		return noString
	default:
		return m.records.getElement(previous).metadataIndex
	}
}

// getHead returns the head after the record with recordIndex.
func (m *Memtable) getHead(recordIndex int32) format.Head {
	r := m.records.getElement(recordIndex)
	head := r.Head.WithStrings("", "")
	if r.metadataIndex != noString {
		head.Metadata = m.metadata.getString(int(r.metadataIndex))
	}
	if r.extensionsIndex != noString {
		head.Extensions = format.Extensions(m.extensions.getString(int(r.extensionsIndex)))
	}
	return head
}

// FindChain returns the records of a session.
func (m *Memtable) FindChain(key Key) (Chain, bool) {
	slot := m.sessions.find(key)
	if slot == nil || slot.sessionIndex == noSession {
		return Chain{}, false
	}
	return Chain{m.records, m.lastRecords[slot.sessionIndex]}, true
}

// findDedupRecord needs no index for most SDK-generated IDs: a retry is in its session's chain, and
// only among the records that follow the last one with an older creation time.
func (m *Memtable) findDedupRecord(key Key, dedupKey [16]byte, commitIDTime int64) (format.DedupRecord, bool) {
	const maxWalkLength = 64
	if commitIDTime > m.CommitIDTimes.Max || commitIDTime == 0 && !m.HasOpaqueCommitIDs {
		return format.DedupRecord{}, false
	}
	slot := m.sessions.find(key)
	if slot == nil || commitIDTime > slot.maxCommitIDTime {
		return format.DedupRecord{}, false
	}
	if commitIDTime != 0 && !slot.hasUnchainedRecord() {
		index := m.lastRecords[slot.sessionIndex]
		for range maxWalkLength {
			if index == noRecord || m.records.getElement(index).maxCommitIDTime < commitIDTime {
				return format.DedupRecord{}, false
			}
			if m.records.getElement(index).DedupKey == dedupKey {
				return m.records.getElement(index).GetDedupRecord(), true
			}
			index = m.records.getElement(index).previous
		}
	}
	if r := m.dedupIndex.findRecord(&m.records, &dedupKey); r != nil {
		return r.GetDedupRecord(), true
	}
	return format.DedupRecord{}, false
}

// FindHead returns the head after a session's last record.
func (m *Memtable) FindHead(key Key) (format.Head, bool) {
	if records, isFound := m.FindChain(key); isFound {
		return m.getHead(records.last), true
	}
	return format.Head{}, false
}

// GetPayloadBytes returns the total size of a session's payloads.
func (m *Memtable) GetPayloadBytes(key Key) int64 {
	if slot := m.sessions.find(key); slot != nil {
		return slot.getPayloadBytes()
	}
	return 0
}
