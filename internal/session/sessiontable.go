package session

import "hash/maphash"

// Key is a 128-bit hash of a session ID, with seeds that are secret and never leave the
// process. Comparing it instead of the ID makes a lookup one cache miss instead of four.
type Key [2]uint64

var keySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func NewKey(sessionID string) Key {
	return Key{maphash.String(keySeeds[0], sessionID), maphash.String(keySeeds[1], sessionID)}
}

func newKeyOfBytes(sessionID []byte) Key {
	return Key{maphash.Bytes(keySeeds[0], sessionID), maphash.Bytes(keySeeds[1], sessionID)}
}

// sessionSlot summarizes a session's records in one memtable. The zero key marks a free slot.
type sessionSlot struct {
	key Key
	// maxCommitIDTime is the highest of the records, and payloadBytes their total payload size.
	maxCommitIDTime int64
	payloadBytes    uint32
	sessionIndex    int32
}

const (
	// sessionShardCount keeps the shards of a full memtable at about 32 KiB.
	sessionShardCount = 256
	minShardSlotCount = 4
)

// sessionTable is a hash table whose shards are allocated and rehashed one at a time, so that no insertion
// stalls the event loop.
type sessionTable struct {
	shards           [sessionShardCount]sessionShard
	initialSlotCount int
}

// sessionShard uses linear probing and is at most half full. Its slots hold no pointer.
type sessionShard struct {
	slots     []sessionSlot
	usedCount int
}

// getInitialSlotCount returns the size of each shard for sessionCount sessions.
func getInitialSlotCount(sessionCount int) int {
	slotCount := minShardSlotCount
	for slotCount*sessionShardCount < 2*sessionCount {
		slotCount *= 2
	}
	return slotCount
}

// probe returns the slot that has key, or the free slot for it.
func (s *sessionShard) probe(key Key) *sessionSlot {
	for index := key[0]; ; index++ {
		if slot := &s.slots[index&uint64(len(s.slots)-1)]; slot.key == key || slot.key == (Key{}) {
			return slot
		}
	}
}

func (s *sessionShard) resizeSlots(slotCount int) {
	old := s.slots
	s.slots = make([]sessionSlot, slotCount)
	for _, slot := range old {
		if slot.key != (Key{}) {
			*s.probe(slot.key) = slot
		}
	}
}

func (t *sessionTable) getShard(key Key) *sessionShard {
	return &t.shards[key[1]%sessionShardCount]
}

// find returns nil if the table does not have key.
func (t *sessionTable) find(key Key) *sessionSlot {
	shard := t.getShard(key)
	if shard.usedCount == 0 {
		return nil
	}
	if slot := shard.probe(key); slot.key == key {
		return slot
	}
	return nil
}

// insert adds a key that the table does not have.
func (t *sessionTable) insert(key Key) *sessionSlot {
	shard := t.getShard(key)
	shard.usedCount++
	if 2*shard.usedCount > len(shard.slots) {
		shard.resizeSlots(max(t.initialSlotCount, 2*len(shard.slots)))
	}
	slot := shard.probe(key)
	slot.key = key
	return slot
}

// unchainedFlag in payloadBytes marks a session with a record outside its chain: the delete of a missing session.
const unchainedFlag = 1 << 31

func (s *sessionSlot) hasUnchainedRecord() bool { return s.payloadBytes&unchainedFlag != 0 }
func (s *sessionSlot) getPayloadBytes() int64   { return int64(s.payloadBytes &^ unchainedFlag) }
