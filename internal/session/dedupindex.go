package session

import (
	"encoding/binary"
	"hash/maphash"
)

const (
	minDedupSlotCount = 16
	dedupGrowthFactor = 4
)

// dedupIndex finds a memtable's records by their deduplication keys. It is built only when a lookup needs it, so
// followers and nearly all commits of the SDKs do not pay for it. It uses linear probing and is at most 3/4 full.
type dedupIndex struct {
	slots []dedupSlot
	// recordCount is the number of the memtable's first records that slots covers.
	recordCount int32
}

// dedupSlot has a part of the key, so that the search for a new one reads no record. A free slot has a number of 0.
type dedupSlot struct {
	tag uint32
	// recordNumber is the record's index plus 1.
	recordNumber int32
}

// probe returns the slot of key, or the free slot for it. The seed keeps callers from choosing neighbors.
func (x *dedupIndex) probe(records *chunkedList[IndexedRecord], key *[16]byte) *dedupSlot {
	tag := binary.LittleEndian.Uint32(key[:])
	for index := maphash.Comparable(keySeeds[0], *key); ; index++ {
		slot := &x.slots[index&uint64(len(x.slots)-1)]
		if slot.recordNumber == 0 || slot.tag == tag && records.getElement(slot.recordNumber-1).DedupKey == *key {
			return slot
		}
	}
}

// findRecord first adds the records that the index lacks. It returns nil if none has key.
func (x *dedupIndex) findRecord(records *chunkedList[IndexedRecord], key *[16]byte) *IndexedRecord {
	slotCount := max(len(x.slots), minDedupSlotCount)
	for 4*int(records.count) > 3*slotCount {
		slotCount *= dedupGrowthFactor
	}
	if slotCount > len(x.slots) {
		*x = dedupIndex{slots: make([]dedupSlot, slotCount)}
	}
	for ; x.recordCount < records.count; x.recordCount++ {
		if r := records.getElement(x.recordCount); r.Flags&HasCommitID != 0 {
			*x.probe(records, &r.DedupKey) = dedupSlot{binary.LittleEndian.Uint32(r.DedupKey[:]), x.recordCount + 1}
		}
	}
	if slot := x.probe(records, key); slot.recordNumber != 0 {
		return records.getElement(slot.recordNumber - 1)
	}
	return nil
}
