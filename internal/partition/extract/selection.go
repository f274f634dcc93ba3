package extract

import (
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Selection names the sessions that the operator extracts although the bucket lacks or has changed them. An erasure
// leaves no trace, so only the operator can tell a new session from one that a client has deleted.
type Selection struct {
	// IncludesNewSessions selects each session that the logs appear to create, unless the bucket proves its removal.
	IncludesNewSessions bool
	// SessionIDs are selected in spite of any conflict.
	SessionIDs []string
}

// Change is the part of a session's writes that the bucket lacks. The zero value has no steps.
type Change struct {
	session *Session
	writes  []write
	// base is the head that writes follow, and is zero for a missing session. If it is nil, an import applies the
	// change only under another ID.
	base *format.Head
}

// PlanChange compares s with its head stored in manifest, which is zero if the bucket lacks the session. It returns
// the cause if the session must be skipped.
func (selection Selection) PlanChange(s *Session, stored format.Head, manifest *format.Manifest) (Change, string) {
	isSelected := slices.Contains(selection.SessionIDs, s.ID)
	change, conflict := Change{session: s, writes: s.writes}, ""
	if session.GetLiveVersion(stored) != 0 {
		flushedCount := s.countWritesUpTo(stored)
		if flushedCount == 0 {
			conflict = s.describeOtherBase(stored, manifest)
		}
		if conflict == "" {
			change.writes, change.base = s.writes[flushedCount:], &stored
		}
	} else if s.Head.IsDeleted {
		return Change{}, ""
	} else {
		conflict = selection.describeMissingSession(s, stored, manifest)
		if !s.keepsOlderMessages() {
			change.base = &format.Head{}
		}
	}
	if conflict != "" && !isSelected {
		return Change{}, conflict
	}
	return change, ""
}

// PlanChangeWithoutStore knows a base only for the sessions that the operator declares to be new.
func (selection Selection) PlanChangeWithoutStore(s *Session) Change {
	change := Change{session: s, writes: s.writes}
	isSelected := selection.IncludesNewSessions && !s.hasPreviousHead || slices.Contains(selection.SessionIDs, s.ID)
	if isSelected && !s.keepsOlderMessages() {
		change.base = &format.Head{}
	}
	return change
}

// countWritesUpTo returns the number of writes that lead to head, or 0 if none has that result.
func (s *Session) countWritesUpTo(head format.Head) int {
	return 1 + slices.IndexFunc(s.writes, func(w write) bool { return getHeadID(w.Head) == getHeadID(head) })
}

// isEarlierHead reports whether stored is a state that the session had before the writes.
func (s *Session) isEarlierHead(stored format.Head) bool {
	checkpoint := s.start.checkpoint
	return stored.Version < s.writes[0].Version && stored.Version <= checkpoint.LastVersion &&
		!format.IsDroppedVersion(checkpoint, stored.Version)
}

// describeOtherBase returns "" if the live head stored has the older messages that the writes keep.
func (s *Session) describeOtherBase(stored format.Head, manifest *format.Manifest) string {
	if !s.isEarlierHead(stored) {
		if format.IsFlushedWrite(manifest, s.Head.Version, s.Head.UpdateTime) {
			return fmt.Sprintf("its changes appear to be flushed, and the bucket has the later version %d",
				stored.Version)
		}
		return fmt.Sprintf("the bucket has version %d, which the logs lack", stored.Version)
	}
	if !s.keepsOlderMessages() {
		return ""
	}
	// Only appends and trims lie between two heads with one rewrite version.
	isSameHistory := stored.RewriteVersion == s.writes[0].RewriteVersion ||
		s.start.reachesBucket || format.IncludesWritesOf(manifest, s.start.checkpoint)
	if !isSameHistory || stored.NextIndex < getKeptEndIndex(s.writes) {
		return fmt.Sprintf("the bucket has version %d, and lacks writes that precede the logs", stored.Version)
	}
	return ""
}

// describeMissingSession returns "" if s is new. stored is a tombstone or zero.
func (selection Selection) describeMissingSession(s *Session, stored format.Head, manifest *format.Manifest) string {
	isDeletedLater := stored.IsDeleted && s.countWritesUpTo(stored) == 0 && !s.isEarlierHead(stored)
	switch {
	case isDeletedLater || s.keepsOlderMessages() || stored.Version == 0 && s.isExpectedInBucket(manifest):
		return "the bucket no longer has the session"
	case !selection.IncludesNewSessions:
		return "the bucket lacks the session, which is new unless a client has deleted it"
	}
	return ""
}

// isExpectedInBucket reports whether the bucket had the session, and no delete in the logs can have removed it there.
func (s *Session) isExpectedInBucket(manifest *format.Manifest) bool {
	isFlushed := func(id headID) bool { return format.IsFlushedWrite(manifest, id.version, id.updateTime) }
	if isFlushed(s.firstLiveWrite) {
		return true
	}
	if s.firstDeleteVersion != 0 && !format.IsDroppedVersion(manifest, s.firstDeleteVersion) {
		return false
	}
	return s.hasPreviousHead || isFlushed(getHeadID(s.writes[0].Head))
}
