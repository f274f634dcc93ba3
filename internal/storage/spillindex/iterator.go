package spillindex

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// tableCursor is a cursor in one of the B-trees of table.
type tableCursor struct {
	format.Cursor
	table *Table
}

// mergingIterator visits the distinct keys of several B-trees in order.
type mergingIterator struct {
	// cursors is oldest first, and lacks those that are exhausted.
	cursors []*tableCursor
	// current holds the cursors that have the current key, newest first.
	current []*tableCursor
	err     error
}

// addCursor adds a B-tree that is newer than the earlier ones, from firstKey on.
func (m *mergingIterator) addCursor(
	reader format.ContentReader, table *Table, entries *formatpb.IndexTable, firstKey []byte,
) {
	cursor := &tableCursor{table: table}
	cursor.Reset(reader, table.footer.File, entries)
	m.cursors = append(m.cursors, cursor)
	m.recordMove(cursor, cursor.Seek(firstKey))
}

func (m *mergingIterator) recordMove(cursor *tableCursor, isValid bool) {
	if !isValid {
		m.err = cmp.Or(m.err, cursor.Err)
		m.cursors = slices.DeleteFunc(m.cursors, func(other *tableCursor) bool { return other == cursor })
	}
}

// moveToNextKey returns false at the end or after an error, which is then in err.
func (m *mergingIterator) moveToNextKey() bool {
	for _, cursor := range m.current {
		m.recordMove(cursor, cursor.Next())
	}
	m.current = m.current[:0]
	for _, cursor := range slices.Backward(m.cursors) {
		order := -1
		if len(m.current) > 0 {
			order = bytes.Compare(cursor.Key, m.current[0].Key)
		}
		if order < 0 {
			m.current = m.current[:0]
		}
		if order <= 0 {
			m.current = append(m.current, cursor)
		}
	}
	return len(m.current) > 0 && m.err == nil
}
