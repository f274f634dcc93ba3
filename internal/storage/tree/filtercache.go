package tree

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// journal/index-lookups.md has the measurements behind these values.
const (
	// A filter is loaded once it has had one probe per bytesPerProbe of its size. Until then, reading a page for each
	// probe is cheaper than reading all of it.
	bytesPerProbe = 8 * format.PageSize
	// A filter is loaded only if filterReserveFactor times its size is free. Each filter saves the same time per
	// lookup, so a few large ones must not take the memory of many small ones.
	filterReserveFactor = 8
	// combinedSectionCount deduplication sections share a filter, which is built from their tables at combineRate bytes
	// per second. About its square is the number of sections of a busy partition, which minimizes the probes.
	combinedSectionCount = 12
	combineRate          = 64 << 20
	dedupRecordSize      = 48
)

// tableFilter is the Bloom filter of one table. The lookup of a new session or of a caller's own commit ID tests many
// of them on the event loop. A resident one costs one cache miss and no lock. Any other passes the page cache.
type tableFilter struct {
	resident atomic.Pointer[residentFilter]
	// probeCount counts the probes through the page cache since the last attempt to load the filter.
	probeCount atomic.Int64
	source     cachedReader
	table      *formatpb.IndexTable
}

// residentFilter is a filter in memory that has at least the keys of the tables of members.
type residentFilter struct {
	blocks  []byte
	members []*tableFilter
	// isUsed means that a lookup has tested the filter since the last scan for idle ones.
	isUsed atomic.Bool
}

// markUsed rarely writes, so that the processors share the cache line.
func (f *residentFilter) markUsed() {
	if !f.isUsed.Load() {
		f.isUsed.Store(true)
	}
}

// getFilter returns the filter of table, which is in f. It returns nil for a nil table.
func (f *localFile) getFilter(description *formatpb.IndexFile, table *formatpb.IndexTable) *tableFilter {
	if table == nil {
		return nil
	}
	f.store.mutex.Lock()
	defer f.store.mutex.Unlock()
	for _, filter := range f.filters {
		if filter.table.FilterOffset == table.FilterOffset {
			return filter
		}
	}
	filter := &tableFilter{source: cachedReader{f, description, nil}, table: table}
	f.filters = append(f.filters, filter)
	return filter
}

// newScanReader starts no repair. A lookup that meets the same error through the page cache does.
func (f *tableFilter) newScanReader() format.ContentReader { return newScanReader(f.source).chunks }

// filterCache holds the resident filters of a node.
type filterCache struct {
	maxSize int64
	// loading admits one load at a time, and isCombining one combination.
	loading     *sched.Semaphore
	isCombining atomic.Bool

	mutex    sync.Mutex // guards the fields below, and each change of tableFilter.resident
	resident []*residentFilter
	// size also covers the filters that are being built.
	size         int64
	lastIdleScan time.Duration
}

// reserveSize fails unless requiredSize bytes are free. finishLoad ends the reservation.
func (c *filterCache) reserveSize(size, requiredSize int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.size+requiredSize > c.maxSize {
		return false
	}
	c.size += size
	return true
}

// finishLoad makes blocks the filter of members, unless err is set.
func (c *filterCache) finishLoad(reservedSize int64, blocks []byte, err error, members ...*tableFilter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size -= reservedSize
	if err != nil {
		return
	}
	loaded := &residentFilter{blocks: blocks, members: members}
	loaded.isUsed.Store(true)
	for _, member := range members {
		member.resident.Store(loaded)
	}
	c.resident, c.size = append(c.resident, loaded), c.size+int64(len(blocks))
	c.removeFiltersLocked(false)
}

// removeFiltersLocked drops the filters that no open file refers to and, with removesIdle, the unused ones.
func (c *filterCache) removeFiltersLocked(removesIdle bool) {
	c.resident = slices.DeleteFunc(c.resident, func(filter *residentFilter) bool {
		isNeeded := slices.ContainsFunc(filter.members, func(member *tableFilter) bool {
			return member.resident.Load() == filter && member.source.file.content.Load() != nil
		})
		if isNeeded && (!removesIdle || filter.isUsed.Swap(false)) {
			return false
		}
		for _, member := range filter.members {
			if member.resident.CompareAndSwap(filter, nil) {
				member.probeCount.Store(0)
			}
		}
		c.size -= int64(len(filter.blocks))
		return true
	})
}

// evictFilters drops the filters of closed files, and once per idleTime those that no lookup has used meanwhile.
func (c *filterCache) evictFilters(now, idleTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	removesIdle := now-c.lastIdleScan >= idleTime
	if removesIdle {
		c.lastIdleScan = now
	}
	c.removeFiltersLocked(removesIdle)
}

func (c *filterCache) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// countPagedProbe starts the load of a filter that has had enough probes through the page cache. It never blocks.
func (s *IndexStore) countPagedProbe(filter *tableFilter) {
	size := format.GetFilterSize(filter.table)
	if filter.probeCount.Add(1) != 1+size/bytesPerProbe {
		return
	}
	if s.ctx.Err() != nil || filter.source.file.isOnlyInBucket() ||
		!s.filters.reserveSize(size, filterReserveFactor*size) {
		filter.probeCount.Store(0)
		return
	}
	s.repairs.Go(func() error {
		var blocks []byte
		err := s.filters.loading.Acquire(s.ctx, 1)
		if err == nil {
			blocks, err = format.ReadFilter(filter.newScanReader(), filter.table)
			s.filters.loading.Release(1)
		}
		s.filters.finishLoad(size, blocks, err, filter)
		return nil
	})
}

// combineFilters starts to replace the oldest separate ones among the resident filters of deduplication sections by
// one. filters may contain nil. It never blocks.
func (s *IndexStore) combineFilters(filters []*tableFilter) {
	members := slices.DeleteFunc(slices.Clone(filters), func(filter *tableFilter) bool {
		if filter == nil {
			return true
		}
		resident := filter.resident.Load()
		return resident == nil || len(resident.members) > 1 || filter.source.file.isOnlyInBucket()
	})
	if len(members) < combinedSectionCount || s.ctx.Err() != nil || s.filters.isCombining.Swap(true) {
		return
	}
	members = slices.Clone(members[:combinedSectionCount])
	var size int64
	for _, member := range members {
		size += format.GetFilterSize(member.table)
	}
	if !s.filters.reserveSize(size, size) {
		s.filters.isCombining.Store(false)
		return
	}
	s.repairs.Go(func() error {
		blocks := make([]byte, size)
		s.filters.finishLoad(size, blocks, s.addDedupKeys(blocks, members), members...)
		s.filters.isCombining.Store(false)
		return nil
	})
}

// addDedupKeys adds the keys of the deduplication tables of members to the filter blocks.
func (s *IndexStore) addDedupKeys(blocks []byte, members []*tableFilter) error {
	schedule := pacing.NewSchedule(s.options.Runtime, combineRate, pacing.NoDeadline)
	pacer := pacing.NewPacer(pacing.WithSchedule(s.ctx, schedule))
	for _, member := range members {
		var cursor format.Cursor
		cursor.Reset(member.newScanReader(), member.source.description, member.table)
		for isValid := cursor.Seek(nil); isValid; isValid = cursor.Next() {
			var key [16]byte
			copy(key[:], cursor.Key)
			format.AddFilterHash(blocks, format.GetDedupHash(&key))
			pacer.CountBytes(dedupRecordSize)
		}
		if err := cmp.Or(cursor.Err, s.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
