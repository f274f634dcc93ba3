package partition

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/gen/backlogpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// The buffer charges these sizes for index memory, in addition to the bytes in the log. The index
// therefore stays a bounded fraction of Options.ResidentLimit, however small the commits are.
const (
	entryOverhead   = 256
	recordOverhead  = 384
	sessionOverhead = 256
)

const noRecord, noSession, noMetadata = -1, -1, -1

// indexedRecord is a result and the location of its payload in the log. It holds no pointer.
type indexedRecord struct {
	logentry.Result
	entryIndex                 uint64
	payloadOffset, payloadSize uint32
	// previous is the session's previous record in this memtable, or noRecord.
	previous int32
	// metadataIndex locates the session's metadata in memtable.metadata, or is noMetadata.
	metadataIndex int32
	// maxCommitIDTime is the highest of this and the session's earlier records in this memtable.
	maxCommitIDTime int64
}

func newIndexedRecord(entryIndex uint64, r *logentry.Record) indexedRecord {
	return indexedRecord{
		Result: r.Result, entryIndex: entryIndex, previous: noRecord, metadataIndex: noMetadata,
		payloadOffset: uint32(r.PayloadOffset), payloadSize: uint32(len(r.Payload)),
	}
}

// memtable indexes the committed writes of the log entries after startIndex, up to the next seal.
//
// sessionIDs, metadata and records only grow, and their elements never change, so another task may keep
// reading a copy of those lists. In a sealed memtable only dedupIndex changes.
type memtable struct {
	startIndex uint64
	// sealIndex is 0 while the memtable is active.
	sealIndex uint64
	size      int64
	// firstWriteAt and sealedAt are the monotonic times at which this replica applied the first record and the seal.
	firstWriteAt, sealedAt time.Duration
	// firstCommitTime is the commit time of the first record, in Unix microseconds.
	firstCommitTime int64
	// isSpilled marks a memtable without the fields below. loadMemtable builds them again.
	isSpilled bool
	// manifestEntries holds the edits, publications and splits among the entries.
	manifestEntries []*backlogpb.BacklogEntry

	sessions   sessionTable
	sessionIDs stringList
	metadata   stringList
	// lastRecords holds each session's newest record, by session index.
	lastRecords []int32
	records     chunkedList[indexedRecord]
	// hasRemoval is true, by session index, if a record deleted the session or removed messages or metadata.
	hasRemoval []bool
	// unchainedDeletes identifies the sessions of the records that no chain has, as far as a run needs them.
	unchainedDeletes []unchainedDelete

	// dedupIndex covers the first dedupIndexedCount records. It is built only when a lookup needs it.
	dedupIndex         map[[16]byte]int32
	dedupIndexedCount  int32
	commitIDTimes      format.CommitIDTimes
	oldestCommitTime   int64
	hasOpaqueCommitIDs bool
	oldestRemovalTime  int64
	// oldestDeleteTime covers the removals whose bytes are in index files: session IDs and metadata.
	oldestDeleteTime int64
	lastVersion      uint64
}

// newMemtable sizes the index like that of previous, which may be nil, so that it rarely grows.
func newMemtable(startIndex uint64, previous *memtable) *memtable {
	if previous == nil {
		previous = &memtable{}
	}
	sessionCount := previous.sessionIDs.getCount()
	table := &memtable{startIndex: startIndex, dedupIndex: map[[16]byte]int32{}}
	table.sessions.initialSlotCount = getInitialSlotCount(sessionCount)
	table.lastRecords = make([]int32, 0, sessionCount+sessionCount/8)
	return table
}

// addRecords returns the size that the buffer charges for the index of batch.
func (m *memtable) addRecords(entryIndex uint64, batch *recordBatch) (size int64) {
	if batch.count > 1 {
		m.prefetchSessions(batch.keys[:batch.count], false)
	}
	for index := range batch.count {
		size += m.addRecord(entryIndex, &batch.records[index], batch.keys[index])
	}
	return size
}

func (m *memtable) addRecord(entryIndex uint64, r *logentry.Record, key sessionKey) (size int64) {
	recordIndex := m.records.count
	indexed := newIndexedRecord(entryIndex, r)
	size = recordOverhead
	m.oldestCommitTime = format.GetOlderTime(m.oldestCommitTime, r.Head.UpdateTime)
	if r.Flags&logentry.HasCommitID != 0 {
		m.commitIDTimes.AddTime(r.CommitIDTime)
		m.hasOpaqueCommitIDs = m.hasOpaqueCommitIDs || r.CommitIDTime == 0
	}
	if r.Flags&logentry.HasRemoval != 0 {
		m.oldestRemovalTime = format.GetOlderTime(m.oldestRemovalTime, r.Head.UpdateTime)
	}
	if r.Flags&logentry.HasRemoval != 0 && r.Head.IsDeleted || r.Flags&logentry.RemovesMetadata != 0 {
		m.oldestDeleteTime = format.GetOlderTime(m.oldestDeleteTime, r.Head.UpdateTime)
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
			m.firstCommitTime = cmp.Or(m.firstCommitTime, r.Head.UpdateTime)
			slot.sessionIndex = int32(m.sessionIDs.getCount())
			m.sessionIDs.addString(r.SessionID)
			m.lastRecords = append(m.lastRecords, noRecord)
			m.hasRemoval = append(m.hasRemoval, false)
			size += sessionOverhead + int64(2*len(r.SessionID))
		}
		m.lastVersion = r.Head.Version
		indexed.previous, m.lastRecords[slot.sessionIndex] = m.lastRecords[slot.sessionIndex], recordIndex
		if r.Flags&logentry.HasRemoval != 0 {
			m.hasRemoval[slot.sessionIndex] = true
		}
		indexed.metadataIndex = m.addMetadata(r, indexed.previous)
		size += int64(len(r.Metadata))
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
func (m *memtable) addMetadata(r *logentry.Record, previous int32) int32 {
	switch {
	case r.Metadata != "":
		m.metadata.addString([]byte(r.Metadata))
		return int32(m.metadata.getCount() - 1)
	case m.metadata.getCount() == 0, previous == noRecord, r.Flags&(logentry.HasMetadata|logentry.IsDelete) != 0:
		return noMetadata
	default:
		return m.records.getElement(previous).metadataIndex
	}
}

// getHead returns the head after the record with recordIndex.
func (m *memtable) getHead(recordIndex int32) format.Head {
	r := m.records.getElement(recordIndex)
	if r.metadataIndex == noMetadata {
		return r.Head.WithMetadata("")
	}
	return r.Head.WithMetadata(m.metadata.getString(int(r.metadataIndex)))
}

// findChain returns the records of a session.
func (m *memtable) findChain(key sessionKey) (chain, bool) {
	slot := m.sessions.find(key)
	if slot == nil || slot.sessionIndex == noSession {
		return chain{}, false
	}
	return chain{m.records, m.lastRecords[slot.sessionIndex]}, true
}

// findDedupRecord needs no index for most SDK-generated IDs: a retry is in its session's chain, and
// only among the records that follow the last one with an older creation time.
func (m *memtable) findDedupRecord(key sessionKey, dedupKey [16]byte, commitIDTime int64) (format.DedupRecord, bool) {
	const maxWalkLength = 64
	if commitIDTime > m.commitIDTimes.Max || commitIDTime == 0 && !m.hasOpaqueCommitIDs {
		return format.DedupRecord{}, false
	}
	slot := m.sessions.find(key)
	if slot == nil || commitIDTime > slot.maxCommitIDTime {
		return format.DedupRecord{}, false
	}
	if !slot.hasUnchainedRecord() {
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
	for ; m.dedupIndexedCount < m.records.count; m.dedupIndexedCount++ {
		m.dedupIndex[m.records.getElement(m.dedupIndexedCount).DedupKey] = m.dedupIndexedCount
	}
	if index, ok := m.dedupIndex[dedupKey]; ok {
		return m.records.getElement(index).GetDedupRecord(), true
	}
	return format.DedupRecord{}, false
}

// chain is an immutable list of one session's records in one memtable.
type chain struct {
	records chunkedList[indexedRecord]
	last    int32
}

func (c chain) getLast() *indexedRecord { return c.records.getElement(c.last) }

// liveCommit is a record whose messages [firstIndex, nextIndex) have not been replaced by a later one.
type liveCommit struct {
	*indexedRecord
	firstIndex, nextIndex uint64
}

func (c liveCommit) withPayload(payload []byte) format.Commit {
	return format.Commit{
		Version: c.Head.Version, FirstIndex: c.firstIndex, MessageCount: uint32(c.nextIndex - c.firstIndex),
		CommitTime: c.Head.UpdateTime, Payload: payload,
	}
}

// appendLiveCommits appends, newest first, the commits that supply the message indexes [low, high).
// The newest write of an index is the valid one. It also returns the bound below which older data
// must supply the rest.
func (c chain) appendLiveCommits(commits []liveCommit, low, high uint64) ([]liveCommit, uint64) {
	for index := c.last; index != noRecord && high > low; index = c.records.getElement(index).previous {
		r := c.records.getElement(index)
		if firstIndex := r.Head.NextIndex - uint64(r.MessageCount); firstIndex < high && r.MessageCount > 0 {
			commits = append(commits, liveCommit{r, firstIndex, min(high, r.Head.NextIndex)})
			high = firstIndex
		}
	}
	return commits, high
}
