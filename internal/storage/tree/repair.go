package tree

import (
	"cmp"
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A repair replaces each run whose index file is damaged by one with its readable entries. An unreadable
// entry is replaced by a substitute, whose extent is in an object that never exists. Reads, merges, exports
// and the scrub then treat the session as they treat any other with a missing data object.
//
//  1. If a newer run has the session, its head is known, and the substitute holds the messages that no
//     older run is proven to supply. The session is incomplete.
//  2. Otherwise the lost entry may have changed or deleted the session, which is uncertain. The substitute
//     appends one unreadable message, and Manifest.UncertainVersions keeps reads from the older ones. Those
//     stay stored, because a lost file of one flush makes every idle session uncertain.

// RepairInput describes the damage of one partition.
type RepairInput struct {
	// Manifest is the first of a new history.
	Manifest *format.Manifest
	// Runs has all runs of Manifest. Their reads fail only in damaged pages.
	Runs      []RunReader
	IsDamaged func(*formatpb.IndexFile) bool
	// Now is a wall time in microseconds.
	Now int64
}

// RepairResult holds the runs that replace those of RepairInput.Manifest, and counts what they lack.
type RepairResult struct {
	Runs                                          []*formatpb.Run
	IncompleteSessionCount, UncertainSessionCount int64
	// UnreadableEntryCount also bounds the sessions that are gone, because only those entries had their IDs.
	UnreadableEntryCount int64
	// UncertainKeys holds the missing objects to which the uncertain sessions refer.
	UncertainKeys []string
}

type repairer struct {
	RepairInput
	result   RepairResult
	sessions *SalvageIterator
	// writers has nil for each intact run.
	writers []*repairWriter
}

// sessionEntry is a decoded entry of one run.
type sessionEntry struct {
	head    format.Head
	extents []format.Extent
}

// getOlderEndIndex returns the end of the messages that older runs must supply.
func (e *sessionEntry) getOlderEndIndex() uint64 {
	if len(e.extents) == 0 {
		return e.head.NextIndex
	}
	return max(e.head.FirstIndex, e.extents[0].FirstIndex)
}

// RepairRuns uploads the replacements of the damaged runs. It reads no data object.
func RepairRuns(ctx context.Context, store objstore.Store, input RepairInput) (RepairResult, error) {
	r := &repairer{RepairInput: input, writers: make([]*repairWriter, len(input.Runs))}
	job := NewKeyAllocator(input.Manifest, 0).BeginJob() // No leader has term 0.
	for runIndex, reader := range input.Runs {
		if input.IsDamaged(reader.Run.File) {
			r.writers[runIndex] = newRepairWriter(ctx, store, job, reader)
			r.result.UnreadableEntryCount += reader.Run.Sessions.EntryCount
		}
	}
	r.sessions = NewSalvageIterator(input.Runs, keyspace.GetRange(input.Manifest), "")
	for r.sessions.findLowestID() {
		if err := r.repairSession(); err != nil {
			return RepairResult{}, err
		}
		r.sessions.advanceCursors()
	}
	if r.sessions.Err != nil {
		return RepairResult{}, r.sessions.Err
	}
	r.result.Runs = slices.Clone(input.Manifest.Runs)
	for runIndex, writer := range r.writers {
		if writer == nil {
			continue
		}
		run, err := writer.finishRun()
		if err != nil {
			return RepairResult{}, err
		}
		r.result.Runs[runIndex] = run
		if run != nil && format.IsQuarantined(run, writer.uncertainObject.ID) {
			r.result.UncertainKeys = append(r.result.UncertainKeys, writer.uncertainObject.ID.GetDataKey())
		}
	}
	r.result.Runs = slices.DeleteFunc(r.result.Runs, func(run *formatpb.Run) bool { return run == nil })
	return r.result, nil
}

// sessionRepair is the state of one session's repair, which visits the runs from the newest.
type sessionRepair struct {
	// newer is the last readable entry, or nil.
	newer *sessionEntry
	// needed holds the live messages that the visited entries do not supply.
	needed format.IndexRange
	// gapWriter is nil, or belongs to the newest run before newer that can have an unreadable entry.
	gapWriter                 *repairWriter
	isIncomplete, isUncertain bool
}

func (r *repairer) repairSession() error {
	id, hash := r.sessions.ID, r.sessions.Hash
	var session sessionRepair
	for runIndex, cursor := range slices.Backward(r.sessions.salvageCursors) {
		writer, hasEntry := r.writers[runIndex], cursor.isAt(id)
		if hasEntry && writer != nil {
			r.result.UnreadableEntryCount--
		}
		switch {
		case !r.sessions.hashRange.ContainsSession(hash):
		case hasEntry:
			if err := r.addReadableEntry(&session, cursor, writer); err != nil {
				return err
			}
		default:
			isHidden, err := cursor.mayHide(id, hash)
			if err != nil {
				return err
			}
			if isHidden && writer == nil {
				return cursor.gapCause // The file was intact at its check.
			}
			if isHidden {
				session.gapWriter = cmp.Or(session.gapWriter, writer)
			}
		}
	}
	r.addSubstitute(&session, format.Head{IsDeleted: true})
	if session.isUncertain {
		r.result.UncertainSessionCount++
	} else if session.isIncomplete {
		r.result.IncompleteSessionCount++
	}
	return nil
}

func (r *repairer) addReadableEntry(session *sessionRepair, cursor *salvageCursor, writer *repairWriter) error {
	head, extents, err := format.DecodeSessionEntry(cursor.Value, cursor.reader.Run.ObjectCount, nil)
	if err != nil {
		return err
	}
	r.addSubstitute(session, head)
	if session.newer == nil {
		session.needed = format.IndexRange{First: head.FirstIndex, Next: head.NextIndex}
	}
	session.newer = &sessionEntry{head, extents}
	if writer != nil {
		for index := range extents {
			isLost, err := writer.adoptExtent(&extents[index])
			if err != nil {
				return err
			}
			if isLost {
				session.recordLoss(extents[index])
			}
		}
		writer.addEntry(r.sessions.ID, r.sessions.Hash, *session.newer)
	}
	session.needed.Next = min(session.needed.Next, session.newer.getOlderEndIndex())
	return nil
}

func (s *sessionRepair) recordLoss(lost format.Extent) {
	s.isIncomplete = s.isIncomplete || max(lost.FirstIndex, s.needed.First) < min(lost.NextIndex, s.needed.Next)
}

// addSubstitute closes the gap, if there is one, between session.newer and the entry with the head older.
func (r *repairer) addSubstitute(session *sessionRepair, older format.Head) {
	writer := session.gapWriter
	session.gapWriter = nil
	if writer == nil || session.newer == nil && older.IsDeleted {
		return
	}
	var entry sessionEntry
	if session.newer == nil {
		version := r.Manifest.HistoryVersion
		entry.head = format.Head{
			Version: version, RewriteVersion: version, FirstIndex: older.FirstIndex, NextIndex: older.NextIndex + 1,
			UpdateTime: max(older.UpdateTime, r.Now), Metadata: older.Metadata,
			Extensions: older.Extensions.KeepForSubstitute(),
		}
		lost := writer.newLostExtent(writer.uncertainObject, older.NextIndex, entry.head.NextIndex)
		entry.extents = append(entry.extents, lost)
		session.isUncertain = true
	} else {
		// Even without an extent, this head lets an erasure purge what the lost entry had removed.
		entry.head = session.newer.head
		entry.head.Metadata, entry.head.Extensions = "", "" // The format version of the damaged run may not allow any.
		entry.head.NextIndex = session.newer.getOlderEndIndex()
		firstIndex := entry.head.FirstIndex
		if !older.IsDeleted && older.RewriteVersion == entry.head.RewriteVersion {
			firstIndex = max(firstIndex, older.NextIndex) // The lost entry has replaced no message.
		}
		if firstIndex < entry.head.NextIndex {
			lost := writer.newLostExtent(writer.lostObject, firstIndex, entry.head.NextIndex)
			entry.extents = append(entry.extents, lost)
			session.recordLoss(lost)
		}
	}
	writer.addEntry(r.sessions.ID, r.sessions.Hash, entry)
}
