package spillindex

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// Index holds adjacent tables of one replica, oldest first. It is never modified, so a copy is a snapshot.
//
// Each lookup takes the tree of the data before the tables, which may be a view. It reads pages as that view
// does. The tree can already contain the first memtables of the oldest table, and is then the authority on them.
type Index []*Table

// lookup holds the buffers of one lookup.
type lookup struct {
	cursor format.Cursor
	key    []byte
}

var lookupPool = sync.Pool{New: func() any { return &lookup{} }}

// visitSessions passes the unflushed states of a session to visit, newest first, until it returns false.
func (x Index) visitSessions(flushed *tree.Tree, sessionID string, visit func(*Table, storedSession) bool) error {
	if len(x) == 0 {
		return nil
	}
	l := lookupPool.Get().(*lookup)
	defer lookupPool.Put(l)
	l.key = append(l.key[:0], sessionID...)
	hash := keyspace.HashSessionIDBytes(l.key)
	for _, table := range slices.Backward(x) {
		l.cursor.Reset(table.GetReader(flushed), table.footer.File, table.footer.Sessions)
		isFound := l.cursor.Find(l.key, uint64(hash))
		if l.cursor.Err != nil {
			return l.cursor.Err
		}
		if !isFound {
			continue
		}
		session, err := decodeSession(l.cursor.Value)
		if err != nil || session.EntryIndex <= flushed.Manifest().FlushedIndex || !visit(table, session) {
			return err
		}
	}
	return nil
}

// GetHead returns the session's head, which may be a tombstone.
func (x Index) GetHead(flushed *tree.Tree, sessionID string) (head format.Head, isFound bool, err error) {
	err = x.visitSessions(flushed, sessionID, func(_ *Table, session storedSession) bool {
		head, isFound = session.Head, true
		return false
	})
	return head, isFound, err
}

// FindDedup returns the result of an earlier write with key. commitIDTime is 0 for an ID without a creation
// time. An ID that is newer than all of a table's costs no lookup in that table.
func (x Index) FindDedup(
	flushed *tree.Tree, sessionHash keyspace.SessionHash, key [16]byte, commitIDTime int64,
) (format.DedupRecord, bool, error) {
	for _, table := range slices.Backward(x) {
		if commitIDTime > table.footer.MaxCommitIdTime || commitIDTime == 0 && !table.footer.HasOpaqueCommitIds {
			continue
		}
		record, isFound, err := table.findDedup(flushed, sessionHash, key, commitIDTime == 0)
		if isFound || err != nil {
			return record, isFound, err
		}
	}
	return format.DedupRecord{}, false, nil
}

func (t *Table) findDedup(
	flushed *tree.Tree, sessionHash keyspace.SessionHash, key [16]byte, isOpaque bool,
) (format.DedupRecord, bool, error) {
	l := lookupPool.Get().(*lookup)
	defer lookupPool.Put(l)
	reader := t.GetReader(flushed)
	// The filters of the records grow with the commits and outgrow the page cache. Those of the sessions do not.
	if isOpaque && !t.mayHaveSession(&l.cursor, reader, sessionHash) {
		return format.DedupRecord{}, false, l.cursor.Err
	}
	l.key = append(l.key[:0], key[:]...)
	l.cursor.Reset(reader, t.footer.File, t.footer.DedupRecords)
	if !l.cursor.Find(l.key, format.GetDedupHash(&key)) {
		return format.DedupRecord{}, false, l.cursor.Err
	}
	record, err := format.DecodeDedupValue(key, l.cursor.Value)
	return record, err == nil, err
}

// mayHaveSession returns false after an error, which is then in cursor.Err.
func (t *Table) mayHaveSession(
	cursor *format.Cursor, reader format.ContentReader, sessionHash keyspace.SessionHash,
) bool {
	cursor.Reset(reader, t.footer.File, t.footer.Sessions)
	if mayExist := cursor.TestFilter(uint64(sessionHash)); mayExist || cursor.Err != nil {
		return mayExist
	}
	cursor.Reset(reader, t.footer.File, t.footer.MissingSessions)
	return cursor.TestFilter(uint64(sessionHash))
}

// commitRange is the messages [low, high) of the session at position in table.
type commitRange struct {
	table     *Table
	position  uint32
	low, high uint64
}

// VisitCommits passes to visit, in ascending order and until it returns false, the commits that supply a suffix
// of the messages [low, high). The tree has the other messages, and also those commits whose log entries it has
// replaced. The first commit can start before low.
func (x Index) VisitCommits(flushed *tree.Tree, sessionID string, low, high uint64, visit func(Commit) bool) error {
	var ranges []commitRange
	err := x.visitSessions(flushed, sessionID, func(table *Table, session storedSession) bool {
		if session.lowIndex < high {
			ranges = append(ranges, commitRange{table, session.position, max(low, session.lowIndex), high})
			high = session.lowIndex
		}
		return low < high
	})
	if err != nil || len(ranges) == 0 {
		return err
	}
	l := lookupPool.Get().(*lookup)
	defer lookupPool.Put(l)
	for _, r := range slices.Backward(ranges) {
		l.cursor.Reset(r.table.GetReader(flushed), r.table.footer.File, r.table.footer.Commits)
		l.key = r.appendFirstKey(l.key[:0])
		needsMore, err := r.visitCommits(&l.cursor, l.cursor.Seek(l.key), visit)
		if !needsMore {
			return err
		}
	}
	return nil
}

// appendFirstKey appends the lower bound of the key whose value has the message low.
func (r commitRange) appendFirstKey(destination []byte) []byte {
	return appendCommitKey(destination, r.position, r.low+1)
}

// visitCommits takes a cursor that was moved to the range's first key, and the result of that move.
func (r commitRange) visitCommits(
	cursor *format.Cursor, isValid bool, visit func(Commit) bool,
) (needsMore bool, err error) {
	for ; isValid && len(cursor.Key) == commitKeySize; isValid = cursor.Next() {
		if binary.BigEndian.Uint32(cursor.Key) != r.position {
			break
		}
		var stored Commit
		for rest := cursor.Value; len(rest) > 0; {
			rest, err = decodeCommit(rest, &stored)
			if err != nil {
				return false, err
			}
			live := stored
			live.NextIndex = min(stored.NextIndex, r.high)
			if live.NextIndex > r.low && !visit(live) {
				return false, nil
			}
			if live.NextIndex >= r.high {
				return true, nil
			}
		}
	}
	if cursor.Err != nil {
		return false, cursor.Err
	}
	return false, fmt.Errorf("%w: %s lacks commits for the messages %d to %d of a session",
		format.ErrCorrupt, r.table.path, r.low, r.high)
}

// ScanHeads visits the unflushed sessions with prefix after afterID, in order, until visit returns false. It
// includes tombstones, and the sessions of the other half of a split.
func (x Index) ScanHeads(flushed *tree.Tree, prefix, afterID string, visit func(string, format.Head) bool) error {
	var sessions mergingIterator
	for _, table := range x {
		sessions.addCursor(table.GetReader(flushed), table, table.footer.Sessions, []byte(max(prefix, afterID+"\x00")))
	}
	for sessions.moveToNextKey() {
		newest := sessions.current[0]
		sessionID := string(newest.Key)
		session, err := decodeSession(newest.Value)
		if err != nil || !strings.HasPrefix(sessionID, prefix) {
			return err
		}
		if session.EntryIndex > flushed.Manifest().FlushedIndex && !visit(sessionID, session.Head) {
			break
		}
	}
	return sessions.err
}
