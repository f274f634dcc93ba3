package session

import (
	"hash/maphash"
	"strings"
	"unsafe"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// keyBucketCount leaves a few other keys in each bucket of a full memtable, and takes 16 KiB.
	keyBucketCount = 4096
	// maxCopiedChainLength bounds the cache misses of CopyHeads. Beyond it, a copy of all positions is faster.
	maxCopiedChainLength = 256
)

// keyIndex chains the sessions of a memtable by routing key, so that a list of one key visits few others. It costs one
// insertion per session and memtable, and nothing for a session without a key.
type keyIndex struct {
	// lastLinks is nil, or has for each bucket one more than the index of its newest link.
	lastLinks *[keyBucketCount]int32
	links     chunkedList[keyLink]
}

type keyLink struct {
	sessionIndex int32
	// previous is encoded like keyIndex.lastLinks.
	previous int32
}

func getKeyBucket(key string) uint64 { return maphash.String(keySeeds[0], key) % keyBucketCount }

func (x *keyIndex) addSession(sessionID []byte, sessionIndex int32) {
	key, isFound := keyspace.FindRoutingKey(unsafe.String(unsafe.SliceData(sessionID), len(sessionID)))
	if !isFound {
		return
	}
	if x.lastLinks == nil {
		x.lastLinks = new([keyBucketCount]int32)
	}
	lastLink := &x.lastLinks[getKeyBucket(key)]
	x.links.addElement(keyLink{sessionIndex, *lastLink})
	*lastLink = x.links.count
}

// Heads is a snapshot of the heads with one prefix in a memtable. Any task may read it.
type Heads struct {
	prefix string
	// table has only the lists that never change their elements, and lastRecords unless isSelected.
	table *Memtable
	// lastLink is the start of the key's chain, if hasKey.
	hasKey   bool
	lastLink int32
	// lastRecords has the newest record of each link of the chain, if isSelected.
	isSelected  bool
	lastRecords []int32
}

// CopyHeads runs on the task that changes m. For a prefix with a routing key, its cost depends only on that key.
func (m *Memtable) CopyHeads(prefix string) Heads {
	heads := Heads{prefix: prefix, table: m}
	key, hasKey := keyspace.FindRoutingKey(prefix)
	if heads.hasKey = hasKey; hasKey && m.keyIndex.lastLinks != nil {
		heads.lastLink = m.keyIndex.lastLinks[getKeyBucket(key)]
	}
	if m.SealIndex != 0 || hasKey && heads.lastLink == 0 {
		return heads
	}
	heads.table = &Memtable{
		sessionIDs: m.sessionIDs, metadata: m.metadata, extensions: m.extensions, records: m.records,
		keyIndex: keyIndex{links: m.keyIndex.links},
	}
	next := heads.lastLink
	for next != 0 && len(heads.lastRecords) < maxCopiedChainLength {
		link := m.keyIndex.links.getElement(next - 1)
		heads.lastRecords, next = append(heads.lastRecords, m.lastRecords[link.sessionIndex]), link.previous
	}
	if heads.isSelected = hasKey && next == 0; !heads.isSelected {
		heads.table.lastRecords = append([]int32(nil), m.lastRecords...)
	}
	return heads
}

// IterateHeads yields the sessions with the prefix, in no particular order. The IDs share the memtable's memory.
func (h *Heads) IterateHeads(yield func(sessionID string, head format.Head) bool) {
	m := h.table
	if !h.hasKey {
		for index, sessionID := range m.IterateSessions() {
			if strings.HasPrefix(sessionID, h.prefix) && !yield(sessionID, m.GetSessionHead(index)) {
				return
			}
		}
		return
	}
	var storage [PrefetchCount]selectedHead
	for position, next := 0, h.lastLink; next != 0; {
		batch := storage[:0]
		for ; next != 0 && len(batch) < len(storage); position++ {
			link := m.keyIndex.links.getElement(next - 1)
			lastRecords, index := m.lastRecords, int(link.sessionIndex)
			if h.isSelected {
				lastRecords, index = h.lastRecords, position
			}
			batch, next = append(batch, selectedHead{link.sessionIndex, lastRecords[index]}), link.previous
		}
		m.prefetchHeads(batch)
		for _, selected := range batch {
			sessionID := m.GetSessionID(int(selected.sessionIndex))
			if strings.HasPrefix(sessionID, h.prefix) && !yield(sessionID, m.getHead(selected.recordIndex)) {
				return
			}
		}
	}
}

type selectedHead struct{ sessionIndex, recordIndex int32 }

// prefetchHeads overlaps the cache misses of batch. Its result only keeps the compiler from removing the loads.
//
//go:noinline
func (m *Memtable) prefetchHeads(batch []selectedHead) (sum uint64) {
	for _, selected := range batch {
		record := m.records.getElement(selected.recordIndex)
		sum += record.Head.Version + uint64(record.metadataIndex)
		sum += uint64(m.GetSessionID(int(selected.sessionIndex))[0])
	}
	return sum
}
