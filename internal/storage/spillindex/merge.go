package spillindex

import (
	"bytes"
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A merge joins mergeFanIn adjacent tables of one level into one of the next. An index therefore has fewer
// than mergeFanIn tables of each lower level. A table of maxLevel has 256 memtables and takes about 1 GB, which
// bounds the time and the temporary space of a merge or a repair.
const (
	mergeFanIn = 4
	maxLevel   = 4
)

func (t *Table) getLevel() (level int) {
	for count := len(t.footer.Memtables); count >= mergeFanIn; count /= mergeFanIn {
		level++
	}
	return level
}

// PlanMerge returns the tables of the smallest merge that is due, or nil. It leaves out a table whose flush
// has begun.
func (x Index) PlanMerge(flushedIndex uint64) (inputs Index) {
	lowestLevel := maxLevel
	for start := 0; start+mergeFanIn <= len(x); start++ {
		candidates, level := x[start:start+mergeFanIn], x[start].getLevel()
		isMixed := slices.ContainsFunc(candidates, func(table *Table) bool { return table.getLevel() != level })
		if level < lowestLevel && !isMixed && candidates[0].GetStartIndex() >= flushedIndex {
			inputs, lowestLevel = candidates, level
		}
	}
	return inputs
}

// GetSize returns the bytes of the tables' pages.
func (x Index) GetSize() (size int64) {
	for _, table := range x {
		size += format.GetFileStoredSize(table.footer.File)
	}
	return size
}

// MergeTables writes one table that answers every lookup as inputs does.
func (s *TableStore) MergeTables(ctx context.Context, inputs Index) (*Table, error) {
	footer := &spillpb.SpillFooter{Source: inputs[len(inputs)-1].footer.Source}
	var sessionCount, dedupCount int64
	for _, input := range inputs {
		footer.Memtables = append(footer.Memtables, input.footer.Memtables...)
		footer.MaxCommitIdTime = max(footer.MaxCommitIdTime, input.footer.MaxCommitIdTime)
		footer.HasOpaqueCommitIds = footer.HasOpaqueCommitIds || input.footer.HasOpaqueCommitIds
		sessionCount += input.footer.Sessions.EntryCount
		dedupCount += input.footer.DedupRecords.EntryCount
	}
	w := s.NewWriter(ctx, footer, sessionCount, dedupCount)
	defer w.Close()
	if err := w.mergeSessions(inputs); err != nil {
		return nil, err
	}
	if err := w.mergeHashedEntries(w.dedupRecords, inputs, (*spillpb.SpillFooter).GetDedupRecords); err != nil {
		return nil, err
	}
	err := w.mergeHashedEntries(w.missingSessions, inputs, (*spillpb.SpillFooter).GetMissingSessions)
	if err != nil {
		return nil, err
	}
	return w.FinishTable()
}

func (w *Writer) mergeSessions(inputs Index) error {
	var sessions mergingIterator
	commitCursors := map[*Table]*format.Cursor{}
	for _, input := range inputs {
		sessions.addCursor(input.NewScanReader(), input, input.footer.Sessions, nil)
		cursor := &format.Cursor{}
		cursor.Reset(input.NewScanReader(), input.footer.File, input.footer.Commits)
		cursor.Seek(nil) // No session refers to the cursor of an empty B-tree.
		if cursor.Err != nil {
			return cursor.Err
		}
		commitCursors[input] = cursor
	}
	for sessions.moveToNextKey() {
		if err := w.mergeSession(sessions.current, commitCursors); err != nil {
			return err
		}
	}
	return sessions.err
}

// mergeSession writes the session of cursors, which is newest first, with its live commits.
func (w *Writer) mergeSession(cursors []*tableCursor, commitCursors map[*Table]*format.Cursor) error {
	var merged Session
	var high uint64
	ranges := make([]commitRange, 0, mergeFanIn)
	for index, cursor := range cursors {
		session, err := decodeSession(cursor.Value)
		if err != nil {
			return err
		}
		if index == 0 {
			merged, high = session.Session, session.Head.NextIndex
		}
		merged.HasRemoval = merged.HasRemoval || session.HasRemoval
		if low := max(merged.Head.FirstIndex, session.lowIndex); low < high {
			ranges = append(ranges, commitRange{cursor.table, session.position, low, high})
			high = low
		}
	}
	for _, r := range slices.Backward(ranges) {
		if err := w.copyCommits(r, commitCursors[r.table]); err != nil {
			return err
		}
	}
	w.AddSession(string(cursors[0].Key), merged)
	return w.getError()
}

// copyCommits advances cursor without a seek, so that the merge reads each page once.
func (w *Writer) copyCommits(r commitRange, cursor *format.Cursor) error {
	firstKey, isValid := r.appendFirstKey(make([]byte, 0, commitKeySize)), true
	for isValid && bytes.Compare(cursor.Key, firstKey) < 0 {
		isValid = cursor.Next()
	}
	_, err := r.visitCommits(cursor, isValid, func(commit Commit) bool {
		w.AddCommit(commit)
		return true
	})
	return err
}

// mergeHashedEntries writes the newest value of each key in the B-trees that getEntries selects.
func (w *Writer) mergeHashedEntries(
	output *format.TableWriter, inputs Index, getEntries func(*spillpb.SpillFooter) *formatpb.IndexTable,
) error {
	var records mergingIterator
	for _, input := range inputs {
		records.addCursor(input.NewScanReader(), input, getEntries(input.footer), nil)
	}
	for records.moveToNextKey() {
		w.addHashedEntry(output, records.current[0].Key, records.current[0].Value)
		if err := w.getError(); err != nil {
			return err
		}
	}
	return records.err
}
