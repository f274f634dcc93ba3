package partition

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// entryBatchLength bounds the time for which a flush holds the log's mutex, which the event loop needs. It
	// also bounds a read of the WAL for entries that have left memory, behind which a sync can wait.
	entryBatchLength = 16
	// recordCost is the time to visit or compare a record, as bytes in a pacing.Schedule.
	recordCost = 16
)

// flushScratch holds the slices of one flush that grow with its memtable.
type flushScratch struct {
	dedupRecords []format.DedupRecord
	sessions     []sortedSession
}

// sortedSession has the first bytes in which a memtable's session IDs differ. They decide most comparisons.
type sortedSession struct {
	sortKey uint64
	index   int
}

var flushScratches = mempool.New(func() *flushScratch { return &flushScratch{} })

// writeRun uploads the live messages of a sealed memtable that are in the range of manifest.
func (m *Manager) writeRun(
	ctx context.Context, job *tree.Job, log *logstore.Group, table *session.Memtable, manifest *format.Manifest,
) (*formatpb.Edit, error) {
	size := table.Size
	if err := m.uploadMemory.Acquire(ctx, size); err != nil {
		return nil, err
	}
	scratch := flushScratches.Acquire()
	defer flushScratches.Release(scratch)
	source := runSource{table: table, hashRange: keyspace.GetRange(manifest), scratch: scratch}
	source.pacer = pacing.NewPacer(ctx)
	// The entries are released as soon as they are copied into objects, whose memory has its own bound.
	releaseEntries := sync.OnceFunc(func() {
		source.entries, source.commits = nil, nil
		source.arena.Release()
		m.uploadMemory.Release(size)
	})
	defer releaseEntries()
	if err := source.readEntries(log); err != nil {
		return nil, fmt.Errorf("read log entries %d to %d: %w", table.StartIndex+1, table.SealIndex, err)
	}
	table = source.table
	sessions := func(yield func(tree.SessionChange) bool) {
		defer releaseEntries()
		source.yieldChanges(yield)
	}
	input := tree.FlushInput{
		FlushedIndex: table.SealIndex, LastVersion: max(table.LastVersion, manifest.LastVersion), Sessions: sessions,
		Dedup: source.collectDedupRecords(), MaxCommitIDTime: table.CommitIDTimes.Max,
		CommitIDTimeGaps: table.CommitIDTimes.Gaps, OldestCommitTime: table.OldestCommitTime,
		HasOpaqueCommitIDs: table.HasOpaqueCommitIDs, OldestRemovalTime: table.OldestRemovalTime,
		Requests: table.CollectRequests(), HasMetadata: table.HasMetadata(), HasExtensions: table.HasExtensions(),
		PreviousVersion: source.findPreviousVersion(),
	}
	settings := m.options.Settings.Get()
	input.HasOwnDedupFile = compaction.NeedsOwnDedupFile(settings.DedupWindow, settings.GetEraseSchedule())
	if !input.HasOwnDedupFile || slices.ContainsFunc(manifest.DedupSections, format.HasSessionIDs) {
		input.OldestDeleteTime = table.OldestDeleteTime
	}
	edit, err := m.options.Trees.WriteRun(ctx, job, input)
	if source.err != nil {
		return nil, source.err
	}
	return edit, err
}

// runSource joins a memtable with the data of its log entries.
type runSource struct {
	table   *session.Memtable
	entries [][]byte
	// arena holds the entries that were read from the disk.
	arena     mempool.Arena
	hashRange keyspace.Range
	scratch   *flushScratch
	pacer     *pacing.Pacer
	err       error
	// live and commits are reused by getChange.
	live    []session.LiveCommit
	commits []format.Commit
}

// readEntries also replaces a spilled memtable by a complete one. The caller releases s.arena.
func (s *runSource) readEntries(group *logstore.Group) (err error) {
	log := group.NewReader(&s.arena)
	if s.table.IsSpilled {
		s.table, s.entries, err = loadMemtable(log, s.table.StartIndex, s.table.SealIndex, s.pacer)
		return err
	}
	s.entries = make([][]byte, 0, s.table.SealIndex-s.table.StartIndex)
	for low := s.table.StartIndex + 1; low < s.table.SealIndex; low += entryBatchLength {
		batch, err := log.ReadEntries(low, min(low+entryBatchLength, s.table.SealIndex))
		if err != nil {
			return err
		}
		s.entries = append(s.entries, batch...)
		s.pacer.CountBytes(recordCost * len(batch))
	}
	return nil
}

// findPreviousVersion returns the version before the memtable's first one. The manifest's last version can be
// lower than that, because several memtables are uploaded at once. Without a version, the result is above all.
func (s *runSource) findPreviousVersion() uint64 {
	for index := range s.table.GetRecordCount() {
		if version := s.table.GetRecord(index).Head.Version; version != 0 {
			return version - 1
		}
	}
	return math.MaxUint64
}

func (s *runSource) collectDedupRecords() []format.DedupRecord {
	records := slices.Grow(s.scratch.dedupRecords[:0], s.table.GetRecordCount())
	for index := range s.table.GetRecordCount() {
		if r := s.table.GetRecord(index); r.Flags&session.HasCommitID != 0 {
			records = append(records, r.GetDedupRecord())
		}
		s.pacer.CountBytes(recordCost)
	}
	s.scratch.dedupRecords = records
	return records
}

// sortSessions returns the sessions in the hash range, sorted by ID.
func (s *runSource) sortSessions() []sortedSession {
	prefixLength := s.table.GetCommonPrefixLength()
	sessions := slices.Grow(s.scratch.sessions[:0], s.table.GetSessionCount())
	for index, sessionID := range s.table.IterateSessions() {
		if s.hashRange.ContainsSession(keyspace.HashSessionID(sessionID)) {
			var sortKey [8]byte
			copy(sortKey[:], sessionID[prefixLength:])
			sessions = append(sessions, sortedSession{binary.BigEndian.Uint64(sortKey[:]), index})
		}
		s.pacer.CountBytes(recordCost)
	}
	slices.SortFunc(sessions, func(a, b sortedSession) int {
		s.pacer.CountBytes(recordCost / 4)
		if a.sortKey != b.sortKey {
			return cmp.Compare(a.sortKey, b.sortKey)
		}
		return strings.Compare(s.table.GetSessionID(a.index), s.table.GetSessionID(b.index))
	})
	s.scratch.sessions = sessions
	return sessions
}

// yieldChanges yields the sessions in the hash range, sorted by ID.
func (s *runSource) yieldChanges(yield func(tree.SessionChange) bool) {
	for _, session := range s.sortSessions() {
		change := s.getChange(session.index)
		if s.err != nil || !yield(change) {
			return
		}
	}
}

// getChange returns the change of one session of the memtable. Its commits are valid until the next call.
func (s *runSource) getChange(sessionIndex int) tree.SessionChange {
	records := s.table.GetSessionChain(sessionIndex)
	head := s.table.GetSessionHead(sessionIndex)
	s.live, _ = records.AppendLiveCommits(s.live[:0], head.FirstIndex, head.NextIndex)
	s.commits = s.commits[:0]
	for _, commit := range slices.Backward(s.live) {
		s.commits = append(s.commits, s.getCommit(commit, head.FirstIndex))
	}
	return tree.SessionChange{ID: s.table.GetSessionID(sessionIndex), Head: head, Commits: s.commits}
}

// getCommit returns commit without its replaced messages and those before trimIndex.
func (s *runSource) getCommit(commit session.LiveCommit, trimIndex uint64) format.Commit {
	stored := commit.WithPayload(s.getPayload(commit.IndexedRecord))
	if s.err == nil && (stored.MessageCount != commit.MessageCount || stored.FirstIndex < trimIndex) {
		stored, s.err = format.CutCommit(stored, trimIndex)
	}
	return stored
}
