package tree

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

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

// salvageCursor visits the readable entries of one run.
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

// mayHide reports whether the run can have an unreadable entry of a session before the current one.
func (c *salvageCursor) mayHide(sessionID string, hash uint64) (bool, error) {
	if c.gapCause == nil || sessionID > c.gapLastID && !c.lacksRoot {
		return false, nil
	}
	var lookup format.Cursor
	lookup.Reset(c.reader.Content, c.reader.Run.File, c.reader.Run.Sessions)
	lookup.Find([]byte(sessionID), hash) // It fails unless the filter is intact and excludes the session.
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
func NewSalvageIterator(runs []RunReader, hashRange format.HashRange, firstID string) *SalvageIterator {
	s := &SalvageIterator{SessionIterator: SessionIterator{runs: runs, hashRange: hashRange}}
	for _, reader := range runs {
		cursor := &salvageCursor{reader: reader}
		cursor.Reset(markingReader{reader.Content}, reader.Run.File, reader.Run.Sessions)
		s.skipGap(cursor, cursor.Seek([]byte(firstID)))
		s.salvageCursors = append(s.salvageCursors, cursor)
	}
	return s
}

// skipGap follows a move of cursor that returned isValid.
func (s *SalvageIterator) skipGap(cursor *salvageCursor, isValid bool) {
	cursor.isValid, cursor.gapCause = isValid, nil
	for errors.As(cursor.Err, new(unreadableError)) {
		cursor.gapCause = cursor.Err
		cursor.gapLastID, cursor.lacksRoot = cursor.SkipUnreadableBlock()
		cursor.isValid = !cursor.lacksRoot && cursor.Next()
	}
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
	for s.Err == nil {
		var lowest *salvageCursor
		for _, cursor := range s.salvageCursors {
			if cursor.isValid && (lowest == nil || string(cursor.Key) < string(lowest.Key)) {
				lowest = cursor
			}
		}
		if lowest == nil {
			return false
		}
		s.ID, s.Hash = string(lowest.Key), xxhash.Sum64(lowest.Key)
		s.Damage = s.resolveSession()
		for _, cursor := range s.salvageCursors {
			if cursor.isValid && string(cursor.Key) == s.ID {
				s.skipGap(cursor, cursor.Next())
			}
		}
		if s.hashRange.ContainsHash(s.Hash) {
			return s.Err == nil
		}
	}
	return false
}

// resolveSession sets Head and Extents, or returns the damage that prevents it.
func (s *SalvageIterator) resolveSession() (damage error) {
	hasHead := false
	for runIndex, cursor := range slices.Backward(s.salvageCursors) {
		if !cursor.isValid || string(cursor.Key) != s.ID {
			var isHidden bool
			if isHidden, s.Err = cursor.mayHide(s.ID, s.Hash); isHidden || s.Err != nil {
				return cursor.gapCause
			}
			continue
		}
		if !hasHead {
			if s.Head, damage = format.DecodeHead(cursor.Value); damage != nil {
				return damage
			}
			hasHead = true
			s.resolver = extentResolver{low: s.Head.FirstIndex, high: s.Head.NextIndex}
		}
		if damage = s.resolver.addEntry(runIndex, cursor.reader.Run, cursor.Value); damage != nil || s.IsCovered() {
			break
		}
	}
	s.Extents = s.resolver.finish()
	return damage
}
