package session

// The index of a busy node is far larger than the processor's cache, and one lookup is a chain of three
// cache misses. Loading one level for many sessions in a tight loop lets the processor overlap their misses.

// PrefetchCount is the number of writes or records whose lookups overlap.
const PrefetchCount = 32

// PrefetchSessions loads the slots and the lastRecords elements of keys and, with includesHeads, their last
// records and extensions. Its result only keeps the compiler from removing the loads.
//
//go:noinline
func (m *Memtable) PrefetchSessions(keys []Key, includesHeads bool) (sum uint64) {
	for _, key := range keys {
		if slots := m.sessions.getShard(key).slots; len(slots) > 0 {
			sum += slots[key[0]&uint64(len(slots)-1)].key[0]
		}
	}
	indexes := make([]int32, 0, PrefetchCount)
	for _, key := range keys {
		if slot := m.sessions.find(key); slot != nil && slot.sessionIndex != noSession {
			indexes = append(indexes, slot.sessionIndex)
		}
	}
	for offset, sessionIndex := range indexes {
		indexes[offset] = m.lastRecords[sessionIndex]
	}
	if !includesHeads {
		return sum
	}
	for offset, recordIndex := range indexes {
		r := m.records.getElement(recordIndex)
		sum, indexes[offset] = sum+r.Head.Version+uint64(r.Head.UpdateTime), r.extensionsIndex
	}
	for _, extensionsIndex := range indexes {
		if extensionsIndex != noString {
			sum += uint64(m.extensions.getString(int(extensionsIndex))[0])
		}
	}
	return sum
}

// maxPrefetchedChainLength keeps the records of PrefetchCount sessions within the processor's cache.
const maxPrefetchedChainLength = 64

// PrefetchChains loads the newest records of up to PrefetchCount sessions, one of each at a time.
//
//go:noinline
func (m *Memtable) PrefetchChains(sessions []int) (sum uint64) {
	indexes := make([]int32, 0, PrefetchCount)
	for _, sessionIndex := range sessions {
		indexes = append(indexes, m.lastRecords[sessionIndex])
	}
	for range maxPrefetchedChainLength {
		remaining := indexes[:0]
		for _, index := range indexes {
			if index != noRecord {
				r := m.records.getElement(index)
				sum, remaining = sum+r.Head.Version+uint64(r.MessageCount), append(remaining, r.previous)
			}
		}
		indexes = remaining
	}
	return sum
}

// RecordBatch holds consecutive records of one entry, and the keys of their sessions.
type RecordBatch struct {
	records [PrefetchCount]Record
	keys    [PrefetchCount]Key
	count   int
}

// ReadRecords replaces the batch with the next records. It returns false if there are none, and the batch
// then holds no reference to the entry.
func (b *RecordBatch) ReadRecords(reader *RecordReader) bool {
	clear(b.records[:b.count])
	for b.count = 0; b.count < PrefetchCount && reader.ReadRecord(&b.records[b.count]); b.count++ {
		b.keys[b.count] = newKeyOfBytes(b.records[b.count].SessionID)
	}
	return b.count > 0
}

// GetRecords returns a slice that is valid until the next ReadRecords.
func (b *RecordBatch) GetRecords() []Record { return b.records[:b.count] }
