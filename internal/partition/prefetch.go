package partition

import "github.com/qcommit/qcommit/internal/partition/logentry"

// The index of a busy node is far larger than the processor's cache, and one lookup is a chain of three
// cache misses. Loading one level for many sessions in a tight loop lets the processor overlap their misses.

// prefetchCount is the number of writes or records whose lookups overlap.
const prefetchCount = 32

// prefetchSessions loads the slots and the lastRecords elements of keys and, with includesHeads, their last
// records. Its result only keeps the compiler from removing the loads.
//
//go:noinline
func (m *memtable) prefetchSessions(keys []sessionKey, includesHeads bool) (sum uint64) {
	for _, key := range keys {
		if slots := m.sessions.getShard(key).slots; len(slots) > 0 {
			sum += slots[key[0]&uint64(len(slots)-1)].key[0]
		}
	}
	indexes := make([]int32, 0, prefetchCount)
	for _, key := range keys {
		if slot := m.sessions.find(key); slot != nil && slot.sessionIndex != noSession {
			indexes = append(indexes, slot.sessionIndex)
		}
	}
	for offset, sessionIndex := range indexes {
		indexes[offset] = m.lastRecords[sessionIndex]
	}
	if includesHeads {
		for _, recordIndex := range indexes {
			head := &m.records.getElement(recordIndex).Head
			sum += head.Version + uint64(head.UpdateTime)
		}
	}
	return sum
}

// prefetchWrites loads what the evaluation of the first prefetchCount writes reads.
func (p *partition) prefetchWrites(writes []queuedWrite) {
	if len(writes) == 1 {
		return
	}
	keys := make([]sessionKey, min(len(writes), prefetchCount), prefetchCount)
	for index := range keys {
		keys[index] = writes[index].key
	}
	for _, table := range p.memtables {
		table.prefetchSessions(keys, true)
	}
	if p.lastReleased != nil {
		p.lastReleased.prefetchSessions(keys, true)
	}
}

// recordBatch holds consecutive records of one entry, and the keys of their sessions.
type recordBatch struct {
	records [prefetchCount]logentry.Record
	keys    [prefetchCount]sessionKey
	count   int
}

// readRecords replaces the batch with the next records. It returns false if there are none, and the batch
// then holds no reference to the entry.
func (b *recordBatch) readRecords(reader *logentry.RecordReader) bool {
	clear(b.records[:b.count])
	for b.count = 0; b.count < prefetchCount && reader.ReadRecord(&b.records[b.count]); b.count++ {
		b.keys[b.count] = getSessionKeyOfBytes(b.records[b.count].SessionID)
	}
	return b.count > 0
}
