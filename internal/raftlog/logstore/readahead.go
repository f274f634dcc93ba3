package logstore

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

const (
	// The read-ahead holds at most readAheadChunkCount chunks. Together they are a quarter of CacheSize at most.
	readAheadChunkCount = 16
	maximumChunkSize    = 2 << 20
)

// readAhead loads the committed entries that Open found, while their groups apply them. The groups'
// entries are interleaved in the segments, so one read in the background serves all groups. Each would
// otherwise read the whole log by itself, on the caller's task.
type readAhead struct {
	// cursors lists the groups that have entries left to load.
	cursors []*readCursor
	// chunks are being read, or hold entries that are not applied yet.
	chunks []*readChunk
}

// readCursor is the entries [nextIndex, lastIndex] of a group.
type readCursor struct {
	group                *Group
	nextIndex, lastIndex uint64
	// readsAll includes the entries that are applied or in memory.
	readsAll bool
}

// readChunk is the entries of all groups in one range of a segment.
type readChunk struct {
	entries []chunkEntry // each group's in the order of its log
	// lastIndexes has the index of the last entry of each group.
	lastIndexes []chunkEntry
	isRead      bool
}

type chunkEntry struct {
	group           *Group
	index, sequence uint64
	location        wal.Location
	entryType       byte
}

// StartReadAhead starts to load the committed entries after those that Group.SetApplied has reported, and to
// verify the archives. The owner calls it once, before it applies those entries and reports that too.
func (s *Store) StartReadAhead() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, group := range s.listGroupsLocked() {
		if group.getReplayedIndexLocked() < group.image.ArchivedIndex {
			continue // The group would keep the chunks from the others until it has replayed its archives.
		}
		group.readAheadIndex = min(group.image.Commit, group.image.LastIndex)
		s.readAhead.cursors = append(s.readAhead.cursors, &readCursor{group: group, lastIndex: group.readAheadIndex})
	}
	s.advanceReadAheadLocked()
	s.archiver.startArchiveCheckLocked()
}

func (g *Group) getReplayedIndexLocked() uint64 { return max(g.appliedIndex, g.image.SnapshotIndex) }

func (e *chunkEntry) isNeededLocked() bool {
	return !e.group.isDeleted && e.index > e.group.getReplayedIndexLocked()
}

// advanceReadAheadLocked replaces the chunks that are applied.
func (s *Store) advanceReadAheadLocked() {
	r := &s.readAhead
	r.chunks = slices.DeleteFunc(r.chunks, func(chunk *readChunk) bool {
		return chunk.isRead &&
			!slices.ContainsFunc(chunk.lastIndexes, func(last chunkEntry) bool { return last.isNeededLocked() })
	})
	for s.isOpen && len(r.cursors) > 0 && len(r.chunks) < readAheadChunkCount {
		if chunk := r.planChunkLocked(min(maximumChunkSize, s.cache.capacity/4/readAheadChunkCount)); chunk != nil {
			r.chunks = append(r.chunks, chunk)
			s.tasks.Go(func() error {
				s.loadChunk(chunk)
				return nil
			})
		}
	}
}

// findNextLocked skips the entries that need no read. It returns nil if none is left.
func (c *readCursor) findNextLocked() *storedEntry {
	if c.readsAll && c.nextIndex <= c.lastIndex {
		return c.group.findEntryLocked(c.nextIndex)
	}
	for c.nextIndex = max(c.nextIndex, c.group.getReplayedIndexLocked()+1); c.nextIndex <= c.lastIndex; c.nextIndex++ {
		if entry := c.group.findEntryLocked(c.nextIndex); entry == nil || !entry.isInMemory() {
			return entry
		}
	}
	return nil
}

// planChunkLocked returns the entries that start within size bytes of the oldest one, or nil.
func (r *readAhead) planChunkLocked(size int64) *readChunk {
	r.cursors = slices.DeleteFunc(r.cursors, func(cursor *readCursor) bool { return cursor.findNextLocked() == nil })
	if len(r.cursors) == 0 {
		return nil
	}
	oldest := slices.MinFunc(r.cursors, func(a, b *readCursor) int {
		return cmp.Or(cmp.Compare(a.findNextLocked().segment.number, b.findNextLocked().segment.number),
			cmp.Compare(a.findNextLocked().offset, b.findNextLocked().offset))
	}).findNextLocked()
	chunk := &readChunk{}
	for _, cursor := range r.cursors {
		previousCount := len(chunk.entries)
		for entry := cursor.findNextLocked(); entry != nil && entry.segment == oldest.segment &&
			entry.offset <= oldest.offset+size; entry = cursor.findNextLocked() {
			chunk.entries = append(chunk.entries,
				chunkEntry{cursor.group, cursor.nextIndex, entry.sequence, entry.getLocation(), entry.entryType})
			cursor.nextIndex++
		}
		if count := len(chunk.entries); count > previousCount {
			chunk.lastIndexes = append(chunk.lastIndexes, chunk.entries[count-1])
		}
	}
	return chunk
}

// readChunkData reads the entries of chunk in the order of their offsets, and returns their data in the order
// of chunk.entries. After an error, each element is nil.
func (s *Store) readChunkData(arena *mempool.Arena, chunk *readChunk) ([][]byte, error) {
	compareOffsets := func(a, b wal.Location) int { return cmp.Compare(a.Offset, b.Offset) }
	locations := make([]wal.Location, len(chunk.entries))
	for index, entry := range chunk.entries {
		locations[index] = entry.location
	}
	slices.SortFunc(locations, compareOffsets)
	data := make([][]byte, len(locations))
	stored, err := s.log.ReadInto(arena, locations)
	if err != nil {
		return data, err
	}
	for index, entry := range chunk.entries {
		position, _ := slices.BinarySearchFunc(locations, entry.location, compareOffsets)
		data[index] = stored[position]
	}
	return data, nil
}

// loadChunk ignores a failed read, which the reader of the entry then repeats and reports.
func (s *Store) loadChunk(chunk *readChunk) {
	stored, err := s.readChunkData(nil, chunk)
	if err != nil {
		stored = nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, data := range stored {
		loaded := &chunk.entries[index]
		entry := loaded.group.findEntryLocked(loaded.index)
		if loaded.isNeededLocked() && entry != nil && entry.sequence == loaded.sequence {
			entry.data = data
		}
	}
	chunk.isRead = true
	s.advanceReadAheadLocked()
}

// limitReplayLocked shortens a request for the next entries to apply, [low, high), to those that the
// read-ahead has loaded. A group that has overtaken it gets one entry, and so falls back in line.
func (g *Group) limitReplayLocked(low, high uint64) uint64 {
	if low != g.getReplayedIndexLocked()+1 {
		return high
	}
	for index := low; index < high && index <= g.readAheadIndex; index++ {
		if entry := g.findEntryLocked(index); entry != nil && !entry.isInMemory() {
			return max(index, low+1)
		}
	}
	return high
}
