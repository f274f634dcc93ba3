package commitcache

import (
	"math/bits"
	"slices"
)

const (
	// sessionOverhead is the memory of an indexedSession and of its bucket.
	sessionOverhead = 100
	// rootSession closes the circular list of sessions. Its newer session is the oldest one.
	rootSession = 0
)

// indexedSession holds the cached messages of one session at rewrite.Version.
type indexedSession struct {
	key     sessionKey
	rewrite Rewrite
	extents extentList
	// updatePosition is that of the newest directory entry.
	updatePosition             uint64
	older, newer, nextInBucket uint32
}

// sessionIndex maps sessions to their extents. Above maxSize it drops the sessions that were written least recently.
// It holds no pointer per session, because commits are slower for as long as the garbage collector marks.
type sessionIndex struct {
	slots   sessionTable
	blocks  extentStore
	maxSize int64
	// minPosition is the start of the oldest file.
	minPosition uint64
}

func newSessionIndex(maxSize int64) sessionIndex {
	return sessionIndex{
		slots: newSessionTable(), blocks: extentStore{newSlab[extentBlock]()}, maxSize: maxSize,
	}
}

func (x *sessionIndex) getSize() int64 {
	return x.slots.countValues()*sessionOverhead + x.blocks.countValues()*extentBlockSize
}

// findSession returns nil if the index does not have key.
func (x *sessionIndex) findSession(key sessionKey) *indexedSession {
	if slot := x.slots.findSlot(key); slot != 0 {
		return x.slots.getValue(slot)
	}
	return nil
}

func (x *sessionIndex) getExtents(session *indexedSession) []extent {
	return x.blocks.getExtents(&session.extents, x.minPosition)
}

// findExtents returns the extents that are valid at rewriteVersion. The cache can learn of a truncation before its
// flush. Until then, which can be the length of a store outage, lookups name the previous version.
func (x *sessionIndex) findExtents(key sessionKey, rewriteVersion uint64) []extent {
	session := x.findSession(key)
	switch {
	case session == nil:
		return nil
	case rewriteVersion == session.rewrite.Version:
		return x.getExtents(session)
	case rewriteVersion == session.rewrite.PreviousVersion && rewriteVersion != 0:
		return truncateExtents(x.getExtents(session), session.rewrite.KeptIndex)
	default:
		return nil
	}
}

// limitToKeptMessages reports whether an entry of an older version has messages that rewrite has kept, and removes the
// others from it.
func limitToKeptMessages(entry *directoryEntry, rewrite Rewrite) bool {
	if entry.Version != rewrite.PreviousVersion || entry.firstIndex >= rewrite.KeptIndex {
		return false
	}
	entry.messageCount = min(entry.messageCount, rewrite.KeptIndex-entry.firstIndex)
	return true
}

// addEntry also takes entries of older rewrite versions, which a download can deliver after a truncation.
func (x *sessionIndex) addEntry(entry directoryEntry, position uint64) {
	slot := x.slots.findSlot(entry.key)
	if slot != 0 {
		current := x.slots.getValue(slot).rewrite
		if entry.Version < current.Version {
			hasKeptMessages := limitToKeptMessages(&entry, current)
			if !hasKeptMessages {
				return
			}
		}
		x.unlinkSession(slot)
	} else {
		slot = x.slots.addSession(entry.key)
	}
	x.linkNewestSession(slot)
	session := x.slots.getValue(slot)
	session.updatePosition = position
	if entry.Version > session.rewrite.Version {
		x.applyRewrite(session, entry.Rewrite)
	}
	if entry.length > 0 {
		x.insertExtent(session, extent{entry.firstIndex, entry.firstIndex + entry.messageCount, position, entry.length})
	}
	x.evictSessions()
}

// applyRewrite keeps only the messages that rewrite proves to be unchanged.
func (x *sessionIndex) applyRewrite(session *indexedSession, rewrite Rewrite) {
	var kept []extent
	if rewrite.PreviousVersion == session.rewrite.Version {
		kept = truncateExtents(x.getExtents(session), rewrite.KeptIndex)
	}
	session.rewrite = rewrite
	x.blocks.setExtents(&session.extents, kept)
}

// insertExtent replaces the extents that added overlaps.
func (x *sessionIndex) insertExtent(session *indexedSession, added extent) {
	list := &session.extents
	if added.firstIndex < list.lastNextIndex {
		extents := x.getExtents(session)
		start, end := findExtent(extents, added.firstIndex), countExtentsBelow(extents, added.nextIndex)
		x.blocks.setExtents(list, slices.Replace(extents, start, end, added))
		return
	}
	previousCount := list.blockCount
	x.blocks.appendExtent(list, added)
	// Dropping the evicted extents only when the list outgrows a power of two takes amortized constant time.
	if list.blockCount > previousCount && bits.OnesCount32(previousCount) == 1 {
		x.blocks.setExtents(list, x.getExtents(session))
	}
}

func (x *sessionIndex) linkNewestSession(slot uint32) {
	root, session := x.slots.getValue(rootSession), x.slots.getValue(slot)
	session.older, session.newer = root.older, rootSession
	x.slots.getValue(root.older).newer = slot
	root.older = slot
}

func (x *sessionIndex) unlinkSession(slot uint32) {
	session := x.slots.getValue(slot)
	x.slots.getValue(session.older).newer = session.newer
	x.slots.getValue(session.newer).older = session.older
}

// evictSessions drops the sessions without a remaining file, and enforces maxSize.
func (x *sessionIndex) evictSessions() {
	for root := x.slots.getValue(rootSession); root.newer != rootSession; {
		slot := root.newer
		oldest := x.slots.getValue(slot)
		if x.getSize() <= x.maxSize && oldest.updatePosition >= x.minPosition {
			return
		}
		x.unlinkSession(slot)
		x.blocks.setExtents(&oldest.extents, nil)
		x.slots.removeSession(slot)
	}
}
