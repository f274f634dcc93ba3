package logstore

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

// segmentUsage records what keeps a segment from being released.
type segmentUsage struct {
	number       uint64
	usedBytes    int64
	liveBytes    int64 // of the records that are the location of an entry
	lastSequence uint64
	// releaseSequence covers every record that discarded or moved one of the segment's entries.
	releaseSequence uint64
	lastWriteTime   time.Duration
	indexRanges     map[*Group]*indexRange
	garbage
}

// garbage records since when a file holds a discarded entry.
type garbage struct {
	hasGarbage  bool
	garbageTime time.Duration // when hasGarbage was set
}

func (g garbage) hadGarbageAt(cutoff time.Duration) bool {
	return g.hasGarbage && g.garbageTime <= cutoff
}

// indexRange bounds the indexes of one group's entries in a segment. Both ends are inclusive.
type indexRange struct{ first, last uint64 }

func (s *Store) addSegmentLocked(number uint64, now time.Duration) *segmentUsage {
	usage := &segmentUsage{number: number, lastWriteTime: now, indexRanges: map[*Group]*indexRange{}}
	s.segments = append(s.segments, usage)
	return usage
}

func (g *garbage) markGarbage(now time.Duration) {
	if !g.hasGarbage {
		g.hasGarbage, g.garbageTime = true, now
	}
}

func (u *segmentUsage) addEntry(group *Group, index uint64, entry *storedEntry, offset int64) {
	entry.segment, entry.offset = u, offset
	u.liveBytes += entry.getLocation().GetSize()
	if indexes := u.indexRanges[group]; indexes != nil {
		indexes.first, indexes.last = min(indexes.first, index), max(indexes.last, index)
	} else {
		u.indexRanges[group] = &indexRange{first: index, last: index}
	}
}

func (u *segmentUsage) removeEntry(entry *storedEntry, sequence uint64, now time.Duration) {
	u.liveBytes -= entry.getLocation().GetSize()
	u.releaseSequence = max(u.releaseSequence, sequence)
	u.markGarbage(now)
}

// discardEntriesLocked is called after the record that discards entries was staged.
func (s *Store) discardEntriesLocked(entries []storedEntry) {
	if len(entries) == 0 {
		return
	}
	now := s.options.Runtime.Elapsed()
	for index := range entries {
		entry := &entries[index]
		if entry.segment != nil {
			entry.segment.removeEntry(entry, s.lastSequence, now)
		}
		s.pins.unpinEntryLocked(entry)
	}
	clear(entries)
}

// recordLocations runs on a sync task for each synced batch.
func (s *Store) recordLocations(records []wal.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, last := s.options.Runtime.Elapsed(), &records[len(records)-1]
	if len(s.segments) == 0 || s.segments[len(s.segments)-1].number != last.Location.SegmentNumber {
		s.addSegmentLocked(last.Location.SegmentNumber, now)
	}
	usage := s.segments[len(s.segments)-1]
	usage.usedBytes, usage.lastSequence, usage.lastWriteTime = last.Location.GetEndOffset(), last.Sequence, now
	for index := range records {
		written := &records[index]
		record := decodeLabel(&written.Label)
		if !record.holdsEntry() {
			continue
		}
		var entry *storedEntry
		group := s.findGroupLocked(record)
		if group != nil {
			entry = group.findEntryLocked(record.index)
		}
		if entry == nil || entry.sequence != written.Sequence {
			// The entry was discarded before this record was synced, and that may not be durable yet.
			usage.releaseSequence = s.lastSequence
			usage.markGarbage(now)
			continue
		}
		if entry.segment != nil {
			entry.segment.removeEntry(entry, written.Sequence, now)
		}
		usage.addEntry(group, record.index, entry, written.Location.Offset)
		group.releaseAppliedDataLocked()
	}
}

// getEraseDelay returns how long each of the two stages of erasure waits: garbage waits for its
// segment to be emptied, and a released segment waits for reuse. The other half of EraseInterval is
// left for the I/O.
//
// The age of recovered garbage is unknown. After a restart the delay therefore grows with the uptime, so that
// both stages end early in each process.
func (s *Store) getEraseDelay() time.Duration {
	const initialDelayDivisor, uptimeDivisor = 64, 4
	delay := s.options.EraseInterval / 4
	if !s.isRestarted {
		return delay
	}
	uptime := s.options.Runtime.Elapsed() - s.openTime
	return min(delay, max(delay/initialDelayDivisor, uptime/uptimeDivisor))
}

// SetEraseInterval replaces Options.EraseInterval, also for entries that are already discarded.
func (s *Store) SetEraseInterval(interval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.options.EraseInterval = interval
	s.log.SetEraseDelay(s.getEraseDelay())
}

func (s *Store) isErasureDue(state garbage, now time.Duration) bool {
	return state.hadGarbageAt(now - s.getEraseDelay())
}

// Maintain releases segments, and starts to empty those that are sparse or old or must be erased.
// The owner calls it every 100 ms. It does not block.
func (s *Store) Maintain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOpen {
		return
	}
	s.log.SetEraseDelay(s.getEraseDelay())
	now, syncedSequence := s.options.Runtime.Elapsed(), s.log.SyncedSequence()
	active, needsImage, awaitsRelease := s.segments[len(s.segments)-1], false, false
	s.segments = slices.DeleteFunc(s.segments, func(usage *segmentUsage) bool {
		if usage == active || usage.liveBytes > 0 {
			return false
		}
		if usage.lastSequence >= s.imageSequence {
			needsImage, awaitsRelease = true, true
			return false
		}
		if syncedSequence < max(usage.releaseSequence, s.imageSequence) {
			awaitsRelease = true
			return false
		}
		s.log.ReleaseSegment(usage.number)
		return true
	})
	needsErasure := now-s.lastRollTime >= s.getEraseDelay()/4 &&
		(s.isErasureDue(active.garbage, now) || s.log.IsRollDue())
	if needsErasure || s.needsRollForSpaceLocked(now) {
		s.log.RequestRoll()
		s.lastRollTime, needsImage = now, true
	}
	if needsImage && syncedSequence >= s.imageSequence {
		s.appendImageLocked()
	}
	if awaitsRelease {
		s.log.ExpectRelease(s.lastSequence)
	}
	s.log.Submit()
	s.startCopyLocked(now)
	s.archiver.startJobLocked(now)
	s.advanceReadAheadLocked() // A snapshot or a deletion may have discarded its entries.
}
