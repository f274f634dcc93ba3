package logstore

// cacheItemOverhead bounds the number of items when entries are small.
const cacheItemOverhead = 64

// entryCache bounds the data that stays in memory although it is on disk. The data itself is in the
// entries. The item of a discarded entry remains until it is the oldest.
type entryCache struct {
	capacity int64
	size     int64
	items    []cacheItem // oldest first
}

type cacheItem struct {
	group *Group
	index uint64
	size  int64
}

func (c *entryCache) addEntryLocked(group *Group, index uint64, entry *storedEntry) {
	item := cacheItem{group: group, index: index, size: int64(entry.dataLength) + cacheItemOverhead}
	c.items = append(c.items, item)
	c.size += item.size
	for len(c.items) > 0 {
		oldest := c.items[0]
		evicted := oldest.group.findEntryLocked(oldest.index)
		if evicted != nil && c.size <= c.capacity {
			return
		}
		if evicted != nil && evicted.segment != nil {
			evicted.data = nil
		}
		c.items[0] = cacheItem{}
		c.items, c.size = c.items[1:], c.size-oldest.size
	}
}

// SetApplied allows the data of the entries up to index to leave memory once they are synced. With
// retain it stays until the store's CacheSize is exceeded. Without it, SetPinLimit applies.
func (g *Group) SetApplied(index uint64, retain bool) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	g.appliedIndex, g.retainsData = index, retain
	g.releaseAppliedDataLocked()
	g.store.advanceReadAheadLocked()
}

func (g *Group) releaseAppliedDataLocked() {
	for index := max(g.lastCachedIndex, g.image.getBaseIndex()) + 1; index <= g.appliedIndex; index++ {
		entry := g.findEntryLocked(index)
		if entry == nil || entry.segment == nil {
			return
		}
		if !g.retainsData {
			g.store.pins.pinOrDropDataLocked(entry)
		} else if len(entry.data) > 0 {
			g.store.cache.addEntryLocked(g, index, entry)
		}
		g.lastCachedIndex = index
	}
}

// pinBudget bounds the size of the data that Store.SetPinLimit keeps in memory.
type pinBudget struct{ size, limit int64 }

// SetPinLimit keeps up to limit bytes in memory of the entries that are applied without retain from now on. Each stays
// until it is unpinned, discarded or archived. The entries of all groups are interleaved in the WAL, so reading those
// of one group from the disk would read those of all the others too.
func (s *Store) SetPinLimit(limit int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pins.limit = limit
}

func (b *pinBudget) pinOrDropDataLocked(entry *storedEntry) {
	size := int64(entry.dataLength)
	if !entry.isInMemory() || b.size+size > b.limit {
		entry.data = nil
		return
	}
	entry.isPinned = true
	b.size += size
}

// UnpinEntries drops the data that SetPinLimit has kept for the entries up to lastIndex.
func (g *Group) UnpinEntries(lastIndex uint64) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	for offset := range g.entries {
		if g.image.getBaseIndex()+uint64(offset) >= lastIndex {
			return
		}
		g.store.pins.unpinEntryLocked(&g.entries[offset])
	}
}

func (b *pinBudget) unpinEntryLocked(entry *storedEntry) {
	if entry.isPinned {
		entry.data, entry.isPinned = nil, false
		b.size -= int64(entry.dataLength)
	}
}
