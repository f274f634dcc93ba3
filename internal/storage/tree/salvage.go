package tree

import (
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// unreadableError marks the damage of an index page, as opposed to invalid content of an intact one.
type unreadableError struct{ error }

func (e unreadableError) Unwrap() error { return e.error }

type markingReader struct{ format.ContentReader }

func (r markingReader) ReadContent(destination []byte, offset int64) error {
	err := r.ContentReader.ReadContent(destination, offset)
	if IsDamage(err) {
		return unreadableError{err}
	}
	return err
}

// salvageCursor visits the readable entries of one table of a run.
type salvageCursor struct {
	format.Cursor
	reader  RunReader
	isValid bool
	// gapCause is nil unless the entries before the current one, up to gapLastID, are unreadable.
	gapCause  error
	gapLastID string
	// lacksRoot is true if all entries are unreadable.
	lacksRoot bool
}

func newSalvageCursor(reader RunReader, table *formatpb.IndexTable, firstKey []byte) *salvageCursor {
	cursor := &salvageCursor{reader: reader}
	cursor.Reset(markingReader{reader.Content}, reader.Run.File, table)
	cursor.skipGap(cursor.Seek(firstKey))
	return cursor
}

// skipGap follows a move that returned isValid.
func (c *salvageCursor) skipGap(isValid bool) {
	c.isValid, c.gapCause = isValid, nil
	for errors.As(c.Err, new(unreadableError)) {
		c.gapCause = c.Err
		c.gapLastID, c.lacksRoot = c.SkipUnreadableBlock()
		c.isValid = !c.lacksRoot && c.Next()
	}
}

func (c *salvageCursor) isAt(sessionID string) bool { return c.isValid && string(c.Key) == sessionID }

// mayHide reports whether the run can have an unreadable entry of a session before the current one.
func (c *salvageCursor) mayHide(sessionID string, hash keyspace.SessionHash) (bool, error) {
	if c.gapCause == nil || sessionID > c.gapLastID && !c.lacksRoot {
		return false, nil
	}
	var lookup format.Cursor
	lookup.Reset(c.reader.Content, c.reader.Run.File, c.reader.Run.Sessions)
	lookup.Find([]byte(sessionID), uint64(hash)) // It fails unless the filter is intact and excludes the session.
	if IsDamage(lookup.Err) {
		return true, nil
	}
	return false, lookup.Err
}

// SalvageIterator is a SessionIterator over all runs of a manifest that continues after damaged pages.
// It trusts no session of which such a page can hold a needed entry, because that could be a tombstone.
type SalvageIterator struct {
	SessionIterator
	salvageCursors []*salvageCursor

	// Damage is nil unless the current session's Head and Extents are unknown.
	Damage error
	// Gaps collects an error for each sequence of unreadable entries. The caller may empty it.
	Gaps []error
}

// NewSalvageIterator returns an iterator over the sessions in hashRange from firstID on.
func NewSalvageIterator(runs []RunReader, hashRange keyspace.Range, firstID string) *SalvageIterator {
	s := &SalvageIterator{SessionIterator: SessionIterator{runs: runs, hashRange: hashRange}}
	for _, reader := range runs {
		cursor := newSalvageCursor(reader, reader.Run.Sessions, []byte(firstID))
		s.recordMove(cursor)
		s.salvageCursors = append(s.salvageCursors, cursor)
	}
	return s
}

func (s *SalvageIterator) recordMove(cursor *salvageCursor) {
	if cursor.gapCause != nil {
		s.Gaps = append(s.Gaps, cursor.gapCause)
	}
	if s.Err == nil {
		s.Err = cursor.Err
	}
}

// Next moves to the next session that has a readable entry. It returns false at the end or after an
// error, which is then in Err.
func (s *SalvageIterator) Next() bool {
	for s.findLowestID() {
		s.Damage = s.resolveSession()
		s.advanceCursors()
		if s.hashRange.ContainsSession(s.Hash) {
			return s.Err == nil
		}
	}
	return false
}

// findLowestID sets ID and Hash, also to a session outside the range. It returns false as Next does.
func (s *SalvageIterator) findLowestID() bool {
	var lowest *salvageCursor
	for _, cursor := range s.salvageCursors {
		if cursor.isValid && (lowest == nil || string(cursor.Key) < string(lowest.Key)) {
			lowest = cursor
		}
	}
	if lowest == nil || s.Err != nil {
		return false
	}
	s.ID, s.Hash = string(lowest.Key), keyspace.HashSessionIDBytes(lowest.Key)
	return true
}

func (s *SalvageIterator) advanceCursors() {
	for _, cursor := range s.salvageCursors {
		if cursor.isAt(s.ID) {
			cursor.skipGap(cursor.Next())
			s.recordMove(cursor)
		}
	}
}

// resolveSession sets Head and Extents, or returns the damage that prevents it.
func (s *SalvageIterator) resolveSession() (damage error) {
	hasHead := false
	for runIndex, cursor := range slices.Backward(s.salvageCursors) {
		if !cursor.isAt(s.ID) {
			var isHidden bool
			isHidden, s.Err = cursor.mayHide(s.ID, s.Hash)
			if isHidden || s.Err != nil {
				return cursor.gapCause
			}
			continue
		}
		if !hasHead {
			s.Head, damage = format.DecodeHead(cursor.Value)
			if damage != nil {
				return damage
			}
			hasHead = true
			s.resolver = extentResolver{low: s.Head.FirstIndex, high: s.Head.NextIndex}
		}
		damage = s.resolver.addEntry(runIndex, cursor.reader.Run, cursor.Value)
		if damage != nil || s.IsCovered() {
			break
		}
	}
	s.Extents = s.resolver.finish()
	return damage
}
