package commitcache

import (
	"hash/maphash"
	"math/bits"
)

// hashSeed keeps callers from choosing session IDs that share a bucket.
var hashSeed = maphash.MakeSeed()

// sessionTable is a chained hash table of sessions, nearly all of which is outside the Go heap. It uses linear hashing:
// each insertion beyond one session per bucket splits one bucket, so none takes long.
type sessionTable struct {
	slab[indexedSession]
	// buckets holds the first slot of each chain, or 0. It has lastIndex+1 of them.
	buckets slab[uint32]
}

func newSessionTable() sessionTable {
	return sessionTable{newSlab[indexedSession](), newSlab[uint32]()}
}

func (t *sessionTable) getBucket(key sessionKey) *uint32 {
	mask := uint32(1)<<bits.Len32(t.buckets.lastIndex) - 1
	index := uint32(maphash.Comparable(hashSeed, key)) & mask
	if index > t.buckets.lastIndex {
		index &= mask >> 1 // The bucket has not been split yet.
	}
	return t.buckets.getValue(index)
}

// findLink returns the field that holds the slot of key, or the 0 that ends its chain.
func (t *sessionTable) findLink(key sessionKey) *uint32 {
	link := t.getBucket(key)
	for *link != 0 && t.getValue(*link).key != key {
		link = &t.getValue(*link).nextInBucket
	}
	return link
}

// findSlot returns 0 if the table does not have key.
func (t *sessionTable) findSlot(key sessionKey) uint32 { return *t.findLink(key) }

func (t *sessionTable) linkSlot(slot uint32) {
	session := t.getValue(slot)
	bucket := t.getBucket(session.key)
	session.nextInBucket, *bucket = *bucket, slot
}

// addSession takes a key that the table does not have, and returns its slot.
func (t *sessionTable) addSession(key sessionKey) uint32 {
	if t.countValues() > t.buckets.countValues() {
		added := t.buckets.allocateValue()
		source := t.buckets.getValue(added &^ (1 << (bits.Len32(added) - 1)))
		moved := *source
		for *source = 0; moved != 0; {
			next := t.getValue(moved).nextInBucket
			t.linkSlot(moved)
			moved = next
		}
	}
	slot := t.allocateValue()
	t.getValue(slot).key = key
	t.linkSlot(slot)
	return slot
}

func (t *sessionTable) removeSession(slot uint32) {
	session := t.getValue(slot)
	*t.findLink(session.key) = session.nextInBucket
	t.freeValue(slot)
}
