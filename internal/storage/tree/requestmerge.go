package tree

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// hashCursor scans a request or removal table, one session at a time.
type hashCursor struct {
	cursor      format.Cursor
	addValue    func(session *format.SessionRequests, value []byte) error
	sessionHash keyspace.SessionHash
	isExhausted bool
}

func addRequestValue(session *format.SessionRequests, value []byte) error {
	return format.DecodeRequests(value, session.AddOlderRequest)
}

func addRemovalValue(session *format.SessionRequests, value []byte) error {
	removal, err := format.DecodeRemoval(value)
	session.AddOlderRemoval(removal)
	return err
}

// recordMove takes the result of a movement of the cursor.
func (c *hashCursor) recordMove(isValid bool) (err error) {
	c.isExhausted = !isValid
	if c.isExhausted {
		return c.cursor.Err
	}
	c.sessionHash, err = format.DecodeSessionHash(c.cursor.Key)
	return err
}

func (c *hashCursor) consumeSession(session *format.SessionRequests) error {
	for !c.isExhausted && c.sessionHash == session.SessionHash {
		if err := c.addValue(session, c.cursor.Value); err != nil {
			return err
		}
		if err := c.recordMove(c.cursor.Next()); err != nil {
			return err
		}
	}
	return nil
}

// openHashCursors returns the cursors from the newest change to the oldest. A run's requests count as
// newer than its removals, because they already reflect them.
func openHashCursors(runs []RunReader, firstHash uint64) (cursors []*hashCursor, err error) {
	for _, reader := range slices.Backward(runs) {
		openTable := func(table *formatpb.IndexTable, opened *hashCursor) {
			if table != nil && err == nil {
				opened.cursor.Reset(reader.Content, reader.Run.File, table)
				err = opened.recordMove(opened.cursor.Seek(binary.BigEndian.AppendUint64(nil, firstHash)))
				cursors = append(cursors, opened)
			}
		}
		openTable(reader.Run.Requests, &hashCursor{addValue: addRequestValue})
		openTable(reader.Run.Removals, &hashCursor{addValue: addRemovalValue})
	}
	return cursors, err
}

// mergeRequests writes the unexpired requests of the partition's range. It holds those of one session.
func (m *merger) mergeRequests() error {
	newerCursors, err := openRemovalCursors(m.NewerRuns, m.Manifest.FirstHash)
	if err != nil {
		return err
	}
	cursors, err := openHashCursors(m.Runs, m.Manifest.FirstHash)
	cursors = append(newerCursors, cursors...)
	isFinished := func(c *hashCursor) bool { return c.isExhausted || uint64(c.sessionHash) > m.Manifest.LastHash }
	var session format.SessionRequests
	for err == nil {
		cursors = slices.DeleteFunc(cursors, isFinished)
		if len(cursors) == 0 {
			break
		}
		lowest := slices.MinFunc(cursors, func(a, b *hashCursor) int {
			return cmp.Compare(a.sessionHash, b.sessionHash)
		})
		session = format.SessionRequests{SessionHash: lowest.sessionHash, Requests: session.Requests[:0]}
		err = m.mergeSessionRequests(cursors, &session)
	}
	return err
}

func (m *merger) mergeSessionRequests(cursors []*hashCursor, session *format.SessionRequests) error {
	for _, cursor := range cursors {
		if err := cursor.consumeSession(session); err != nil {
			return err
		}
	}
	session.Requests = slices.DeleteFunc(session.Requests, func(r format.Request) bool { return r.IsExpired(m.Now) })
	// Any other merge cannot know whether a removal concerns the requests of older runs.
	if len(session.Requests) > 0 || !m.completesRemovals() {
		m.writer.addRequests(*session)
	}
	if err := m.writer.getError(); err != nil {
		return err
	}
	return m.Pace(int64(entryCost + comparisonCost*len(session.Requests)))
}
