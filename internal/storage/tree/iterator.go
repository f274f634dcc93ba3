package tree

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// RunReader is a run and the content of its index file.
type RunReader struct {
	Run     *formatpb.Run
	Content format.ContentReader
}

// ReadObject returns one row of the run's object table.
func (r RunReader) ReadObject(index int64) (format.Object, error) {
	return format.ReadObject(r.Content, r.Run.ObjectTableOffset, index)
}

// ReadObjectTables returns the object table of each run.
func ReadObjectTables(runs []RunReader) ([][]format.Object, error) {
	tables := make([][]format.Object, len(runs))
	for runIndex, reader := range runs {
		table := make([]format.Object, reader.Run.ObjectCount)
		if err := reader.VisitObjects(func(index int64, object format.Object) { table[index] = object }); err != nil {
			return nil, err
		}
		tables[runIndex] = table
	}
	return tables, nil
}

// RunExtent is an extent and the position of its run.
type RunExtent struct {
	format.Extent
	RunIndex int
}

// extentResolver selects the extents of the messages [low, high) from a session's entries, which it
// receives newest first. high falls as the newer entries cover the range.
type extentResolver struct {
	low, high uint64
	extents   []RunExtent
	decoded   []format.Extent
}

func (r *extentResolver) addEntry(runIndex int, run *formatpb.Run, value []byte) (err error) {
	if _, r.decoded, err = format.DecodeSessionEntry(value, run.ObjectCount, r.decoded[:0]); err != nil {
		return err
	}
	return r.addDecodedExtents(runIndex, run)
}

// addEntryPrefix is addEntry for a prefix of the range. It keeps only the entry's first extents, up to sizeLimit or
// maxResolvedExtentCount, and forgets those of the newer entries if any are left out.
func (r *extentResolver) addEntryPrefix(runIndex int, run *formatpb.Run, value []byte, sizeLimit int64) error {
	r.decoded = r.decoded[:0]
	var size int64
	_, err := format.VisitExtents(value, run.ObjectCount, func(extent format.Extent) bool {
		switch {
		case extent.FirstIndex >= r.high:
			return false
		case extent.NextIndex <= r.low:
			r.decoded = append(r.decoded[:0], extent) // It reveals a gap at r.low.
			return true
		case size >= sizeLimit || len(r.decoded) >= maxResolvedExtentCount:
			r.high, r.extents = extent.FirstIndex, r.extents[:0]
			return false
		}
		r.decoded, size = append(r.decoded, extent), size+getPageShare(RunExtent{Extent: extent})
		return true
	})
	if err != nil {
		return err
	}
	return r.addDecodedExtents(runIndex, run)
}

func (r *extentResolver) addDecodedExtents(runIndex int, run *formatpb.Run) error {
	for _, extent := range slices.Backward(r.decoded) {
		if r.high <= r.low {
			break
		}
		if extent.FirstIndex >= r.high {
			continue
		}
		if extent.NextIndex < r.high {
			return fmt.Errorf("%w: %s lacks the messages %d to %d of a session",
				format.ErrCorrupt, format.GetFileID(run.File).GetIndexKey(0), extent.NextIndex, r.high)
		}
		extent.HasRemovedMessages = extent.HasRemovedMessages || extent.NextIndex > r.high || extent.FirstIndex < r.low
		extent.NextIndex, r.high = r.high, extent.FirstIndex
		r.extents = append(r.extents, RunExtent{extent, runIndex})
	}
	return nil
}

// finish returns the extents in ascending order.
func (r *extentResolver) finish() []RunExtent {
	slices.Reverse(r.extents)
	return r.extents
}

// SessionIterator merges consecutive runs, oldest first, into one sequence of sessions sorted by ID.
type SessionIterator struct {
	runs      []RunReader
	hashRange keyspace.Range
	// cursors has nil for each run that is exhausted.
	cursors      []*format.Cursor
	resolver     extentResolver
	skipsExtents bool
	// newer is nil, or iterates over the runs whose removals a purge applies.
	newer *SessionIterator

	// ID, Hash, Head and Extents describe the current session. Extents is valid until the next call
	// of Next, and covers all live messages if the runs start with the manifest's oldest.
	ID      string
	Hash    keyspace.SessionHash
	Head    format.Head
	Extents []RunExtent
	Err     error
}

// NewSessionIterator returns an iterator over the sessions in hashRange from firstID on.
func NewSessionIterator(runs []RunReader, hashRange keyspace.Range, firstID string) *SessionIterator {
	s := &SessionIterator{runs: runs, hashRange: hashRange, cursors: make([]*format.Cursor, len(runs))}
	for index, reader := range runs {
		s.cursors[index] = &format.Cursor{}
		s.cursors[index].Reset(reader.Content, reader.Run.File, reader.Run.Sessions)
		s.checkCursor(index, s.Err == nil && s.cursors[index].Seek([]byte(firstID)))
	}
	return s
}

func (s *SessionIterator) checkCursor(index int, isValid bool) {
	if !isValid {
		if s.Err == nil {
			s.Err = s.cursors[index].Err
		}
		s.cursors[index] = nil
	}
}

// Next moves to the next session. It returns false at the end or after an error, which is then in Err.
func (s *SessionIterator) Next() bool {
	for s.Err == nil {
		var newest *format.Cursor
		for _, cursor := range s.cursors {
			if cursor != nil && (newest == nil || bytes.Compare(cursor.Key, newest.Key) <= 0) {
				newest = cursor
			}
		}
		if newest == nil {
			return false
		}
		s.ID, s.Hash = string(newest.Key), keyspace.HashSessionIDBytes(newest.Key)
		s.Head, s.Err = format.DecodeHead(newest.Value)
		// The inherited entries of the other half's sessions have gaps once a merge has dropped some.
		isNeeded := s.hashRange.ContainsSession(s.Hash) && s.applyNewerRuns()
		s.consumeEntries(isNeeded && !s.skipsExtents)
		if isNeeded {
			return s.Err == nil
		}
	}
	return false
}

func (s *SessionIterator) consumeEntries(resolvesExtents bool) {
	r := &s.resolver
	r.low, r.high, r.extents = s.Head.FirstIndex, s.Head.NextIndex, r.extents[:0]
	for index, cursor := range slices.Backward(s.cursors) {
		if cursor == nil || string(cursor.Key) != s.ID || s.Err != nil {
			continue
		}
		if r.high > r.low && resolvesExtents {
			high, extentCount := r.high, len(r.extents)
			s.Err = r.addEntry(index, s.runs[index].Run, cursor.Value)
			markExposedKeys(r.extents[extentCount:], r.decoded, r.low, high)
		}
		s.checkCursor(index, cursor.Next())
	}
	s.Extents = r.finish()
}

// IsCovered reports whether Extents holds all live messages of the current session.
func (s *SessionIterator) IsCovered() bool { return s.resolver.high <= s.resolver.low }

// NewCoverageError describes a session that is not covered although the runs start with the oldest.
func (s *SessionIterator) NewCoverageError() error {
	return fmt.Errorf("%w: session %q has no extent for messages %d to %d",
		format.ErrCorrupt, s.ID, s.resolver.low, s.resolver.high)
}
