package quota

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// prefixSeed is secret, so no tenant can choose a prefix with the hash of another.
var prefixSeed = maphash.MakeSeed()

// stripe has the entries of some prefixes. A lookup costs two cache misses, where a Go map with string keys and
// pointers cost five, because it compares only 64-bit hashes and the entries are in one array.
type stripe struct {
	mutex   sync.Mutex // guards the fields below
	entries []entry
	// slots is a hash table with linear probing. A slot is 0, or the upper half of an entry's hash followed by its
	// index plus 1.
	slots []uint64
	// activeIndexes has the entries with isActive, and idleCount counts the others without a restriction.
	activeIndexes []uint32
	idleCount     int
	droppedAt     time.Duration
}

// activateEntry returns the entry of prefix, which is valid until the next call of a method.
func (s *stripe) activateEntry(prefix string) *entry {
	hash := maphash.String(prefixSeed, prefix)
	index, isFound := s.findEntry(hash)
	if !isFound {
		index = uint32(len(s.entries))
		s.entries = append(s.entries, entry{hash: hash, prefix: strings.Clone(prefix), paidUntil: math.MinInt64})
		if s.idleCount++; 2*len(s.entries) > len(s.slots) {
			s.rebuildSlots()
		} else {
			s.addSlot(index)
		}
	}
	e := &s.entries[index]
	if !e.isActive {
		if e.isActive, s.activeIndexes = true, append(s.activeIndexes, index); e.fullSize == 0 {
			s.idleCount--
		}
	}
	return e
}

func (s *stripe) findEntry(hash uint64) (index uint32, isFound bool) {
	mask := uint64(len(s.slots) - 1)
	for position := hash & mask; len(s.slots) > 0 && s.slots[position] != 0; position = (position + 1) & mask {
		if slot := s.slots[position]; slot>>32 == hash>>32 && s.entries[uint32(slot)-1].hash == hash {
			return uint32(slot) - 1, true
		}
	}
	return 0, false
}

func (s *stripe) addSlot(index uint32) {
	hash, mask := s.entries[index].hash, uint64(len(s.slots)-1)
	position := hash & mask
	for s.slots[position] != 0 {
		position = (position + 1) & mask
	}
	s.slots[position] = hash&^math.MaxUint32 | uint64(index+1)
}

func (s *stripe) rebuildSlots() {
	s.slots = make([]uint64, 2<<bits.Len(uint(len(s.entries))))
	for index := range s.entries {
		s.addSlot(uint32(index))
	}
}

// visitActiveEntries deactivates those for which visit returns false.
func (s *stripe) visitActiveEntries(visit func(*entry) (isActive bool)) {
	s.activeIndexes = slices.DeleteFunc(s.activeIndexes, func(index uint32) bool {
		e := &s.entries[index]
		if e.isActive = visit(e); !e.isActive && e.fullSize == 0 {
			s.idleCount++
		}
		return !e.isActive
	})
}

// dropIdleEntries runs rarely, so that a prefix with occasional writes usually keeps its entry.
func (s *stripe) dropIdleEntries(now time.Duration) {
	if s.idleCount <= len(s.entries)/2 || now-s.droppedAt < timeouts.QuotaEntryLifetime {
		return
	}
	s.entries = slices.Clone(slices.DeleteFunc(s.entries, func(e entry) bool { return !e.isActive && e.fullSize == 0 }))
	s.activeIndexes, s.idleCount, s.droppedAt = nil, 0, now
	for index := range s.entries {
		if s.entries[index].isActive {
			s.activeIndexes = append(s.activeIndexes, uint32(index))
		}
	}
	s.rebuildSlots()
}
