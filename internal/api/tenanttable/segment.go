package tenanttable

import (
	"cmp"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

// segment indexes the records of one batch. None of its arrays has a pointer, so the collector never scans them.
type segment struct {
	batch   Batch
	records string
	// offsets has the start of each record.
	offsets []uint32
	// slots is a hash table with linear probing. A slot is 0, or the upper half of the key's hash followed by the
	// record's offset plus 1.
	slots []uint64
	// prefixShapes ascends by size.
	prefixShapes []prefixShape
}

// prefixShape describes the keys of KindPolicy that have one size. Most prefixes end with a separator, so the last byte
// excludes nearly all sizes for a session ID without a lookup.
type prefixShape struct {
	size      int
	lastBytes [4]uint64
}

func (s *prefixShape) mayMatch(sessionID string) bool {
	return s.size == 0 || s.lastBytes[sessionID[s.size-1]/64]&(1<<(sessionID[s.size-1]%64)) != 0
}

func addPrefixShape(shapes []prefixShape, added prefixShape) []prefixShape {
	index, isFound := slices.BinarySearchFunc(shapes, added.size,
		func(shape prefixShape, size int) int { return cmp.Compare(shape.size, size) })
	if !isFound {
		return slices.Insert(shapes, index, added)
	}
	for word, value := range added.lastBytes {
		shapes[index].lastBytes[word] |= value
	}
	return shapes
}

func hashKey(kind Kind, key string) uint64 { return xxhash.Sum64String(key) + uint64(kind)<<32 }

func newSegment(batch Batch) *segment {
	s := &segment{batch: batch, records: batch.getRecords()}
	for rest := s.records; rest != ""; _, _, rest = cutRecord(rest) {
		s.offsets = append(s.offsets, uint32(len(s.records)-len(rest)))
	}
	s.slots = make([]uint64, 1<<bits.Len(uint(len(s.offsets)*3/2)))
	mask := uint64(len(s.slots) - 1)
	for _, offset := range s.offsets {
		key, value, _ := cutRecord(s.records[offset:])
		kind, key := Kind(key[0]), key[1:]
		hash := hashKey(kind, key)
		index := hash & mask
		for s.slots[index] != 0 {
			index = (index + 1) & mask
		}
		s.slots[index] = hash&^math.MaxUint32 | uint64(offset+1)
		if kind == KindPolicy && value != "" {
			shape := prefixShape{size: len(key)}
			if key != "" {
				shape.lastBytes[key[len(key)-1]/64] = 1 << (key[len(key)-1] % 64)
			}
			s.prefixShapes = addPrefixShape(s.prefixShapes, shape)
		}
	}
	return s
}

// findValue also finds the empty value of a removed key.
func (s *segment) findValue(hash uint64, kind Kind, key string) (value string, isFound bool) {
	mask := uint64(len(s.slots) - 1)
	for index := hash & mask; s.slots[index] != 0; index = (index + 1) & mask {
		if slot := s.slots[index]; slot>>32 == hash>>32 {
			if stored, value, _ := cutRecord(s.records[uint32(slot)-1:]); Kind(stored[0]) == kind && stored[1:] == key {
				return value, true
			}
		}
	}
	return "", false
}

// getRecordsFrom returns the records from the first whose key, with its kind, is at least firstKey.
func (s *segment) getRecordsFrom(firstKey string) string {
	index := sort.Search(len(s.offsets), func(index int) bool {
		key, _, _ := CutField(s.records[s.offsets[index]:])
		return key >= firstKey
	})
	if index == len(s.offsets) {
		return ""
	}
	return s.records[s.offsets[index]:]
}

// mergeRecords visits each key of older and newer in order, with the newer value, until visit returns false.
func mergeRecords(older, newer string, visit func(key, value string) bool) {
	olderKey, olderValue, older := cutRecord(older)
	newerKey, newerValue, newer := cutRecord(newer)
	for continues := true; continues && (olderKey != "" || newerKey != ""); {
		isOlderFirst := newerKey == "" || olderKey != "" && olderKey < newerKey
		if isOlderFirst {
			continues = visit(olderKey, olderValue)
		} else {
			continues = visit(newerKey, newerValue)
		}
		if isOlderFirst || olderKey == newerKey {
			olderKey, olderValue, older = cutRecord(older)
		}
		if !isOlderFirst {
			newerKey, newerValue, newer = cutRecord(newer)
		}
	}
}

// mergeBatches returns one batch with the effect of older followed by newer.
func mergeBatches(older, newer Batch) Batch {
	data := make([]byte, headerSize, len(older.encoded)+len(newer.getRecords())+crc32.Size)
	mergeRecords(older.getRecords(), newer.getRecords(), func(key, value string) bool {
		if value != "" || older.BaseVersion != 0 {
			data = appendRecord(data, key, value)
		}
		return true
	})
	return sealBatch(older.BaseVersion, newer.Version, data)
}

// MergeBatches returns one batch with the effect of consecutive batches, of which there is at least one.
func MergeBatches(batches []Batch) Batch {
	if len(batches) == 1 {
		return batches[0]
	}
	return mergeBatches(MergeBatches(batches[:len(batches)/2]), MergeBatches(batches[len(batches)/2:]))
}
