package commitcache

import (
	"encoding/binary"
	"slices"
	"sort"
)

// sessionOverhead is the memory of an indexedSession and of its map element.
const sessionOverhead = 144

// extent locates the record that supplies the messages [firstIndex, nextIndex). The record starts at
// firstIndex, and holds further messages if they were replaced later.
type extent struct {
	firstIndex, nextIndex uint64
	position, length      uint64
}

// indexedSession holds the cached messages of one session at one rewrite version.
type indexedSession struct {
	key            sessionKey
	rewriteVersion uint64
	// packedExtents is ascending and disjoint. A session has one extent for each flush in its life, so they are
	// stored as differences, in about 10 bytes each.
	packedExtents []byte
	// lastNextIndex and lastPosition are those of the last extent.
	lastNextIndex, lastPosition uint64
	// updatePosition is that of the newest directory entry.
	updatePosition uint64
	older, newer   *indexedSession
}

func (s *indexedSession) appendExtent(added extent) {
	packed := binary.AppendVarint(s.packedExtents, int64(added.position-s.lastPosition))
	for _, value := range [...]uint64{
		added.firstIndex - s.lastNextIndex, added.nextIndex - added.firstIndex, added.length,
	} {
		packed = binary.AppendUvarint(packed, value)
	}
	s.packedExtents, s.lastNextIndex, s.lastPosition = packed, added.nextIndex, added.position
}

// getExtents omits the extents below minPosition, whose files are gone.
func (s *indexedSession) getExtents(minPosition uint64) []extent {
	const typicalPackedSize = 8
	extents := make([]extent, 0, len(s.packedExtents)/typicalPackedSize+1)
	var current extent
	for packed := s.packedExtents; len(packed) > 0; {
		distance, size := binary.Varint(packed)
		var gap, messageCount uint64
		gap, packed = readUvarint(packed[size:])
		messageCount, packed = readUvarint(packed)
		current.length, packed = readUvarint(packed)
		current.position += uint64(distance)
		current.firstIndex = current.nextIndex + gap
		current.nextIndex = current.firstIndex + messageCount
		if current.position >= minPosition {
			extents = append(extents, current)
		}
	}
	return extents
}

func (s *indexedSession) setExtents(extents []extent) {
	s.packedExtents, s.lastNextIndex, s.lastPosition = s.packedExtents[:0], 0, 0
	for _, added := range extents {
		s.appendExtent(added)
	}
}

// applyRewrite keeps only the messages that rewrite proves to be unchanged.
func (s *indexedSession) applyRewrite(rewrite Rewrite, minPosition uint64) {
	var kept []extent
	if rewrite.PreviousVersion == s.rewriteVersion {
		kept = slices.DeleteFunc(s.getExtents(minPosition), func(e extent) bool {
			return e.firstIndex >= rewrite.KeptIndex
		})
	}
	if len(kept) > 0 {
		last := &kept[len(kept)-1]
		last.nextIndex = min(last.nextIndex, rewrite.KeptIndex)
	}
	s.rewriteVersion = rewrite.Version
	s.setExtents(kept)
}

// insertExtent replaces the extents that added overlaps.
func (s *indexedSession) insertExtent(added extent, minPosition uint64) {
	if added.firstIndex >= s.lastNextIndex {
		previousCapacity := cap(s.packedExtents)
		s.appendExtent(added)
		if cap(s.packedExtents) > previousCapacity {
			// Dropping the evicted extents only when the slice grows takes amortized constant time.
			s.setExtents(s.getExtents(minPosition))
		}
		return
	}
	extents := s.getExtents(minPosition)
	end := sort.Search(len(extents), func(index int) bool { return extents[index].firstIndex >= added.nextIndex })
	s.setExtents(slices.Replace(extents, findExtent(extents, added.firstIndex), end, added))
}

// findExtent returns the index of the first extent that ends after messageIndex.
func findExtent(extents []extent, messageIndex uint64) int {
	return sort.Search(len(extents), func(index int) bool { return extents[index].nextIndex > messageIndex })
}

// sessionIndex maps sessions to their extents. Above maxSize it drops the sessions that were written least recently.
type sessionIndex struct {
	sessions map[sessionKey]*indexedSession
	// root closes the circular list of sessions. root.newer is the oldest one.
	root          indexedSession
	size, maxSize int64
	// minPosition is the start of the oldest file.
	minPosition uint64
}

func (x *sessionIndex) initialize(maxSize int64) {
	x.sessions, x.maxSize = map[sessionKey]*indexedSession{}, maxSize
	x.root.older, x.root.newer = &x.root, &x.root
}

// addEntry ignores an entry of an older rewrite version, which a slow writer can deliver.
func (x *sessionIndex) addEntry(entry directoryEntry, position uint64) {
	session := x.sessions[entry.key]
	switch {
	case session == nil:
		session = &indexedSession{key: entry.key, rewriteVersion: entry.Version}
		x.sessions[entry.key] = session
	case entry.Version < session.rewriteVersion:
		return
	default:
		x.unlinkSession(session)
	}
	if entry.Version > session.rewriteVersion {
		session.applyRewrite(entry.Rewrite, x.minPosition)
	}
	if entry.length > 0 {
		added := extent{entry.firstIndex, entry.firstIndex + entry.messageCount, position, entry.length}
		session.insertExtent(added, x.minPosition)
	}
	session.updatePosition = position
	session.older, session.newer = x.root.older, &x.root
	session.older.newer, x.root.older = session, session
	x.size += sessionOverhead + int64(cap(session.packedExtents))
	x.evictSessions()
}

func (x *sessionIndex) unlinkSession(session *indexedSession) {
	session.older.newer, session.newer.older = session.newer, session.older
	x.size -= sessionOverhead + int64(cap(session.packedExtents))
}

// evictSessions drops the sessions without a remaining file, and enforces maxSize.
func (x *sessionIndex) evictSessions() {
	for oldest := x.root.newer; oldest != &x.root; oldest = x.root.newer {
		if x.size <= x.maxSize && oldest.updatePosition >= x.minPosition {
			return
		}
		x.unlinkSession(oldest)
		delete(x.sessions, oldest.key)
	}
}
