package tree

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A purge rewrites one run without what the removals in some newer runs have made invalid. Unlike a merge
// with those runs, its size does not depend on the runs in between.

// clipHead limits head, which an older run has for the current session, to the messages that the
// iterator's runs need from older ones, and drops replaced metadata. isNeeded is false if there are no such messages.
func (s *SessionIterator) clipHead(head format.Head) (clipped format.Head, isNeeded bool) {
	if head.Metadata != s.Head.Metadata {
		head.Metadata = ""
	}
	head.FirstIndex = max(head.FirstIndex, s.resolver.low)
	head.NextIndex = min(head.NextIndex, s.resolver.high)
	return head, head.FirstIndex < head.NextIndex
}

// applyNewerRuns clips the current head, and reports whether its entries are still needed.
func (s *SessionIterator) applyNewerRuns() (isNeeded bool) {
	for s.newer != nil && s.newer.ID < s.ID {
		if !s.newer.Next() {
			s.Err = cmp.Or(s.Err, s.newer.Err)
			s.newer = nil
		}
	}
	if s.newer == nil || s.newer.ID != s.ID {
		return true
	}
	s.Head, isNeeded = s.newer.clipHead(s.Head)
	return isNeeded
}

// filterReader serves the filter of one table from memory, because its probes have no locality.
type filterReader struct {
	format.ContentReader
	offset int64
	filter []byte
}

func (r filterReader) ReadContent(destination []byte, offset int64) error {
	if start := offset - r.offset; start >= 0 && start+int64(len(destination)) <= int64(len(r.filter)) {
		copy(destination, r.filter[start:])
		return nil
	}
	return r.ContentReader.ReadContent(destination, offset)
}

// openProbeCursor returns a cursor for many lookups with ascending keys.
func (r RunReader) openProbeCursor(table *formatpb.IndexTable) (*format.Cursor, error) {
	filter, err := format.ReadFilter(r.Content, table)
	cursor := &format.Cursor{}
	cursor.Reset(filterReader{r.Content, table.FilterOffset, filter}, r.Run.File, table)
	return cursor, err
}

// NeedsPurge reports whether a merge of older alone, with newer as its NewerRuns, would remove anything.
func NeedsPurge(older RunReader, newer []RunReader, hashRange keyspace.Range, pace PaceFunc) (bool, error) {
	if isOutdated, err := hasOutdatedEntry(older, newer, hashRange, pace); isOutdated || err != nil {
		return isOutdated, err
	}
	return lacksRemoval(older, newer, hashRange, pace)
}

func hasOutdatedEntry(older RunReader, newer []RunReader, hashRange keyspace.Range, pace PaceFunc) (bool, error) {
	entries, err := older.openProbeCursor(older.Run.Sessions)
	sessions := NewSessionIterator(newer, hashRange, "")
	for err == nil && sessions.Next() {
		if entries.Find([]byte(sessions.ID), uint64(sessions.Hash)) {
			head, err := format.DecodeHead(entries.Value)
			if clipped, isNeeded := sessions.clipHead(head); !isNeeded || clipped != head || err != nil {
				return true, err
			}
		}
		err = cmp.Or(entries.Err, pace(comparisonCost))
	}
	return false, cmp.Or(err, sessions.Err)
}

// lacksRemoval reports whether older has requests of a session of which only newer records a removal.
// That record is what makes a lookup of the requests happen, so it must outlive the one in newer.
func lacksRemoval(older RunReader, newer []RunReader, hashRange keyspace.Range, pace PaceFunc) (bool, error) {
	if older.Run.Requests == nil {
		return false, nil
	}
	requests, err := older.openProbeCursor(older.Run.Requests)
	if err != nil {
		return false, err
	}
	var removals format.Cursor
	removals.Reset(older.Content, older.Run.File, older.Run.Removals)
	cursors, err := openRemovalCursors(newer, hashRange.First)
	for _, removal := range cursors {
		for err == nil && !removal.isExhausted && uint64(removal.sessionHash) <= hashRange.Last {
			key, hash := removal.cursor.Key, removal.sessionHash
			hasRequests := requests.TestFilter(uint64(hash)) && requests.Seek(key) && bytes.HasPrefix(requests.Key, key)
			if hasRequests && (older.Run.Removals == nil || !removals.Seek(key) || !bytes.Equal(removals.Key, key)) {
				return true, removals.Err
			}
			err = cmp.Or(requests.Err, pace(comparisonCost), removal.recordMove(removal.cursor.Next()))
		}
	}
	return false, err
}

// openRemovalCursors is openHashCursors without the request tables.
func openRemovalCursors(runs []RunReader, firstHash uint64) ([]*hashCursor, error) {
	runs = slices.Clone(runs)
	for index, reader := range runs {
		runs[index].Run = &formatpb.Run{File: reader.Run.File, Removals: reader.Run.Removals}
	}
	return openHashCursors(runs, firstHash)
}
