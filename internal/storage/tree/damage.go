package tree

import (
	"errors"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxSuspectCount bounds a suspectList.
const maxSuspectCount = 64

// IsObjectDamage reports whether err says that a data object is corrupt, truncated or missing. An
// object is also missing after its collection, so the caller checks that it is still referenced.
func IsObjectDamage(err error) bool {
	return errors.Is(err, format.ErrCorruptExtent) || errors.Is(err, objstore.ErrNotFound) ||
		errors.Is(err, objstore.ErrInvalidRange)
}

// IsDamage is IsObjectDamage that also accepts corrupt index files and manifests.
func IsDamage(err error) bool { return IsObjectDamage(err) || errors.Is(err, format.ErrCorrupt) }

// suspectList holds the newest distinct signs of damage, until a scrubber takes them.
type suspectList struct {
	mutex    sync.Mutex // guards suspects
	suspects []string
}

func (l *suspectList) addSuspect(suspect string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.Contains(l.suspects, suspect) {
		return
	}
	if len(l.suspects) == maxSuspectCount {
		l.suspects = slices.Delete(l.suspects, 0, 1)
	}
	l.suspects = append(l.suspects, suspect)
}

func (l *suspectList) takeSuspects(isSelected func(string) bool) (taken []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, suspect := range l.suspects {
		if isSelected(suspect) {
			taken = append(taken, suspect)
		}
	}
	l.suspects = slices.DeleteFunc(l.suspects, isSelected)
	return taken
}

func (l *suspectList) hasSuspect(isSelected func(string) bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.suspects, isSelected)
}

// HasSuspects reports whether a tree of hashRange may have suspect sessions or index keys.
func (s *IndexStore) HasSuspects(hashRange keyspace.Range) bool {
	isKeyInRange := func(key string) bool {
		id, _, _ := format.ParseObjectKey(key)
		return id.Range.OverlapsRange(hashRange)
	}
	return s.suspectSessions.hasSuspect(selectSessions(hashRange)) || s.suspectIndexKeys.hasSuspect(isKeyInRange)
}

func selectSessions(hashRange keyspace.Range) func(sessionID string) bool {
	return func(sessionID string) bool { return hashRange.ContainsSession(keyspace.HashSessionID(sessionID)) }
}

// ReportSuspectSession asks the scrubber to check a session that a read found damaged.
func (s *IndexStore) ReportSuspectSession(sessionID string) { s.suspectSessions.addSuspect(sessionID) }

// ReportSuspectIndexKey asks the scrubber to check, and to repair, the part of an index file with key.
func (s *IndexStore) ReportSuspectIndexKey(key string) { s.suspectIndexKeys.addSuspect(key) }

// TakeSuspectSessions removes and returns the reported sessions in the tree's range.
func (t *Tree) TakeSuspectSessions() []string {
	return t.store.suspectSessions.takeSuspects(selectSessions(keyspace.GetRange(t.manifest)))
}

// TakeSuspectIndexKeys removes and returns the parts of the tree's index files that a replica could
// not download.
func (t *Tree) TakeSuspectIndexKeys() []string {
	return t.store.suspectIndexKeys.takeSuspects(func(key string) bool {
		id, _, _ := format.ParseObjectKey(key)
		return slices.ContainsFunc(t.files, func(file *localFile) bool { return file.id == id })
	})
}

// ReadCachedObject returns a data object as this node uploaded it, if it is still cached. No read
// caches the header of an object, so the bytes never come from the bucket alone.
func (s *IndexStore) ReadCachedObject(object format.Object) ([]byte, bool) {
	return s.options.Cache.ReadCached(cache.Range{Key: object.ID.GetDataKey(), Length: object.Size})
}
