package partition

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// The buffer charges these sizes for index memory, in addition to the bytes in the log. The index
// therefore stays a bounded fraction of the buffer limit, however small the commits are.
const (
	entryOverhead   = 256
	recordOverhead  = 384
	sessionOverhead = 256
)

const noRecord, noSession = -1, -1

// indexedRecord is a result and the location of its payload in the log. It holds no pointer.
type indexedRecord struct {
	result
	entryIndex                 uint64
	payloadOffset, payloadSize uint32
	// previous is the session's previous record in this memtable, or noRecord.
	previous int32
	// maxCommitIDTime is the highest of this and the session's earlier records in this memtable.
	maxCommitIDTime int64
}

// memtable indexes the committed writes of the log entries after startIndex, up to the next seal.
//
// sessionIDs and records only grow, and their elements never change, so another task may keep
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

	sessions   sessionTable
	sessionIDs idList
	// lastRecords holds each session's newest record, by session index.
	lastRecords []int32
	records     chunkedList[indexedRecord]
	// hasRemoval is true, by session index, if a record deleted the session or removed messages.
	hasRemoval []bool
	// unchainedDeletes identifies the sessions of the records that no chain has, as far as a run needs them.
	unchainedDeletes []unchainedDelete

	// dedupIndex covers the first dedupIndexedCount records. It is built only when a lookup needs it.
	dedupIndex         map[[16]byte]int32
	dedupIndexedCount  int32
	maxCommitIDTime    int64
	hasOpaqueCommitIDs bool
	oldestRemovalTime  int64
	oldestDeleteTime   int64
	lastVersion        uint64
	// copyRanges bounds the entries of each side log to which records refer.
	copyRanges [2]indexRange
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

func (m *memtable) addRecord(entryIndex uint64, r *record, key sessionKey) (size int64) {
	recordIndex := m.records.count
	indexed := indexedRecord{
		result: r.result, entryIndex: entryIndex, previous: noRecord, payloadOffset: uint32(r.payloadOffset), payloadSize: uint32(len(r.payload)),
	}
	if r.flags&isReference != 0 {
		indexed.entryIndex = r.location.address
		indexed.payloadOffset, indexed.payloadSize = r.location.payloadOffset, r.location.payloadSize
	}
	size = recordOverhead
	if r.flags&hasCommitID != 0 {
		m.maxCommitIDTime = max(m.maxCommitIDTime, r.commitIDTime)
		m.hasOpaqueCommitIDs = m.hasOpaqueCommitIDs || r.commitIDTime == 0
	}
	if r.flags&hasRemoval != 0 {
		m.oldestRemovalTime = format.GetOlderTime(m.oldestRemovalTime, r.head.UpdateTime)
	}
	if r.flags&hasRemoval != 0 && r.head.IsDeleted {
		m.oldestDeleteTime = format.GetOlderTime(m.oldestDeleteTime, r.head.UpdateTime)
	}
	// Every record has a slot, also one that changed nothing, so that the slot bounds its commit ID time.
	slot := m.sessions.find(key)
	if slot == nil {
		slot = m.sessions.insert(key)
		slot.sessionIndex = noSession
	}
	slot.maxCommitIDTime, slot.payloadBytes = max(slot.maxCommitIDTime, r.commitIDTime), slot.payloadBytes+r.getPayloadSize()
	indexed.maxCommitIDTime = slot.maxCommitIDTime
	if r.head.Version != 0 {
		if slot.sessionIndex == noSession {
			m.firstCommitTime = cmp.Or(m.firstCommitTime, r.head.UpdateTime)
			slot.sessionIndex = int32(m.sessionIDs.getCount())
			m.sessionIDs.addID(r.sessionID)
			m.lastRecords = append(m.lastRecords, noRecord)
			m.hasRemoval = append(m.hasRemoval, false)
			size += sessionOverhead + int64(2*len(r.sessionID))
		}
		m.lastVersion = max(m.lastVersion, r.head.Version)
		indexed.previous, m.lastRecords[slot.sessionIndex] = m.lastRecords[slot.sessionIndex], recordIndex
		if r.flags&hasRemoval != 0 {
			m.hasRemoval[slot.sessionIndex] = true
		}
	} else {
		slot.payloadBytes |= unchainedFlag
		if r.hasOpaqueCommitID() {
			m.unchainedDeletes = append(m.unchainedDeletes, unchainedDelete{xxhash.Sum64(r.sessionID), recordIndex})
		}
	}
	m.records.addElement(indexed)
	return size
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
	if commitIDTime > m.maxCommitIDTime || commitIDTime == 0 && !m.hasOpaqueCommitIDs {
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
			if m.records.getElement(index).dedupKey == dedupKey {
				return m.records.getElement(index).getDedupRecord(), true
			}
			index = m.records.getElement(index).previous
		}
	}
	for ; m.dedupIndexedCount < m.records.count; m.dedupIndexedCount++ {
		m.dedupIndex[m.records.getElement(m.dedupIndexedCount).dedupKey] = m.dedupIndexedCount
	}
	if index, ok := m.dedupIndex[dedupKey]; ok {
		return m.records.getElement(index).getDedupRecord(), true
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
		Version: c.head.Version, FirstIndex: c.firstIndex, MessageCount: uint32(c.nextIndex - c.firstIndex), CommitTime: c.head.UpdateTime, Payload: payload,
	}
}

// appendLiveCommits appends, newest first, the commits that supply the message indexes [low, high).
// The newest write of an index is the valid one. It also returns the bound below which older data
// must supply the rest.
func (c chain) appendLiveCommits(commits []liveCommit, low, high uint64) ([]liveCommit, uint64) {
	for index := c.last; index != noRecord && high > low; index = c.records.getElement(index).previous {
		r := c.records.getElement(index)
		if firstIndex := r.head.NextIndex - uint64(r.messageCount); firstIndex < high && r.messageCount > 0 {
			commits = append(commits, liveCommit{r, firstIndex, min(high, r.head.NextIndex)})
			high = firstIndex
		}
	}
	return commits, high
}
