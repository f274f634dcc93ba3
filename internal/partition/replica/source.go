package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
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
	sessions     []SortedSession
}

// SortedSession has the first bytes in which a memtable's session IDs differ. They decide most comparisons.
type SortedSession struct {
	sortKey uint64
	Index   int
}

var flushScratches = mempool.New(func() *flushScratch { return &flushScratch{} })

// Source joins a memtable with the data of its log entries.
type Source struct {
	Table   *session.Memtable
	entries [][]byte
	// arena holds the entries that were read from the disk.
	arena     mempool.Arena
	hashRange keyspace.Range
	scratch   *flushScratch
	pacer     *pacing.Pacer
	// Err is the error that has ended the changes.
	Err error
	// live and commits are reused by getChange.
	live    []session.LiveCommit
	commits []format.Commit
}

// NewSource returns the source of the sessions of table that are in hashRange. The caller must call Close.
func NewSource(table *session.Memtable, hashRange keyspace.Range, pacer *pacing.Pacer) *Source {
	return &Source{Table: table, hashRange: hashRange, scratch: flushScratches.Acquire(), pacer: pacer}
}

// ReleaseEntries frees the memory of ReadEntries.
func (s *Source) ReleaseEntries() {
	s.entries, s.commits = nil, nil
	s.arena.Release()
}

// Close invalidates the results of SortSessions and CollectDedupRecords.
func (s *Source) Close() { flushScratches.Release(s.scratch) }

// ReadEntries also replaces a spilled memtable by a complete one. The caller calls ReleaseEntries.
func (s *Source) ReadEntries(group *logstore.Group) (err error) {
	log := group.NewReader(&s.arena)
	if s.Table.IsSpilled {
		s.Table, s.entries, err = LoadMemtable(log, s.Table.StartIndex, s.Table.SealIndex, s.pacer)
		return err
	}
	s.entries = make([][]byte, 0, s.Table.SealIndex-s.Table.StartIndex)
	for low := s.Table.StartIndex + 1; low < s.Table.SealIndex; low += entryBatchLength {
		batch, err := log.ReadEntries(low, min(low+entryBatchLength, s.Table.SealIndex))
		if err != nil {
			return err
		}
		s.entries = append(s.entries, batch...)
		s.pacer.CountBytes(recordCost * len(batch))
	}
	return nil
}

// FindPreviousVersion returns the version before the memtable's first one. The manifest's last version can be
// lower than that, because several memtables are uploaded at once. Without a version, the result is above all.
func (s *Source) FindPreviousVersion() uint64 {
	for index := range s.Table.GetRecordCount() {
		if version := s.Table.GetRecord(index).Head.Version; version != 0 {
			return version - 1
		}
	}
	return math.MaxUint64
}

func (s *Source) CollectDedupRecords() []format.DedupRecord {
	records := slices.Grow(s.scratch.dedupRecords[:0], s.Table.GetRecordCount())
	for index := range s.Table.GetRecordCount() {
		if r := s.Table.GetRecord(index); r.Flags&session.HasCommitID != 0 {
			records = append(records, r.GetDedupRecord())
		}
		s.pacer.CountBytes(recordCost)
	}
	s.scratch.dedupRecords = records
	return records
}

// listSessions returns the sessions in the hash range.
func (s *Source) listSessions() []SortedSession {
	prefixLength := s.Table.GetCommonPrefixLength()
	sessions := slices.Grow(s.scratch.sessions[:0], s.Table.GetSessionCount())
	for index, sessionID := range s.Table.IterateSessions() {
		if s.hashRange.ContainsSession(keyspace.HashSessionID(sessionID)) {
			var sortKey [8]byte
			copy(sortKey[:], sessionID[prefixLength:])
			sessions = append(sessions, SortedSession{binary.BigEndian.Uint64(sortKey[:]), index})
		}
		s.pacer.CountBytes(recordCost)
	}
	s.scratch.sessions = sessions
	return sessions
}

// SortSessions returns the sessions in the hash range, sorted by ID.
func (s *Source) SortSessions() []SortedSession {
	sessions := s.listSessions()
	slices.SortFunc(sessions, func(a, b SortedSession) int {
		s.pacer.CountBytes(recordCost / 4)
		if a.sortKey != b.sortKey {
			return cmp.Compare(a.sortKey, b.sortKey)
		}
		return strings.Compare(s.Table.GetSessionID(a.Index), s.Table.GetSessionID(b.Index))
	})
	return sessions
}

// YieldChanges yields the sessions in the hash range, sorted by ID.
func (s *Source) YieldChanges(yield func(tree.SessionChange) bool) {
	s.yieldChanges(s.SortSessions(), yield)
}

// YieldUnsortedChanges is YieldChanges in any order.
func (s *Source) YieldUnsortedChanges(yield func(tree.SessionChange) bool) {
	s.yieldChanges(s.listSessions(), yield)
}

func (s *Source) yieldChanges(sessions []SortedSession, yield func(tree.SessionChange) bool) {
	indexes := make([]int, 0, session.PrefetchCount)
	for batch := range slices.Chunk(sessions, session.PrefetchCount) {
		indexes = indexes[:0]
		for _, listed := range batch {
			indexes = append(indexes, listed.Index)
		}
		s.Table.PrefetchChains(indexes)
		for _, index := range indexes {
			change := s.getChange(index)
			prefetchPayloads(change.Commits)
			if s.Err != nil || !yield(change) {
				return
			}
		}
	}
}

// prefetchPayloads overlaps the cache misses of payloads that are in different log entries. Its result only keeps the
// compiler from removing the loads.
//
//go:noinline
func prefetchPayloads(commits []format.Commit) (sum byte) {
	for index := range commits {
		if payload := commits[index].Payload; len(payload) > 0 {
			sum += payload[0] + payload[len(payload)-1]
		}
	}
	return sum
}

// getChange returns the change of one session of the memtable. Its commits are valid until the next call.
func (s *Source) getChange(sessionIndex int) tree.SessionChange {
	records := s.Table.GetSessionChain(sessionIndex)
	head := s.Table.GetSessionHead(sessionIndex)
	s.live, _ = records.AppendLiveCommits(s.live[:0], head.FirstIndex, head.NextIndex)
	s.commits = s.commits[:0]
	for _, commit := range slices.Backward(s.live) {
		s.commits = append(s.commits, s.getCommit(commit, head.FirstIndex))
	}
	return tree.SessionChange{ID: s.Table.GetSessionID(sessionIndex), Head: head, Commits: s.commits}
}

// getCommit returns commit without its replaced messages and those before trimIndex.
func (s *Source) getCommit(commit session.LiveCommit, trimIndex uint64) format.Commit {
	stored := commit.WithPayload(s.getPayload(commit.IndexedRecord))
	if s.Err == nil && (stored.MessageCount != commit.MessageCount || stored.FirstIndex < trimIndex) {
		stored, s.Err = format.CutCommit(stored, trimIndex)
	}
	return stored
}

// getPayload returns the payload of a commit in the memtable. It sets s.Err if that fails.
func (s *Source) getPayload(r *session.IndexedRecord) []byte {
	getEntry := func(index uint64) ([]byte, error) { return s.entries[index-s.Table.StartIndex-1], nil }
	data := s.entries[r.EntryIndex-s.Table.StartIndex-1][r.PayloadOffset:][:r.PayloadSize]
	if s.Err == nil && r.Flags&session.IsFragmented != 0 {
		data, s.Err = logentry.JoinFragments(data, s.Table.StartIndex, r.EntryIndex, getEntry)
	}
	return data
}

// loadBatchSize is the size of the log entries that the load of a spilled memtable reads at once.
const loadBatchSize = 256 << 10

// LoadMemtable builds the sealed memtable of the log entries (startIndex, sealIndex) again. It also returns
// their data.
func LoadMemtable(
	log logstore.Reader, startIndex, sealIndex uint64, pacer *pacing.Pacer,
) (*session.Memtable, [][]byte, error) {
	table := session.NewMemtable(startIndex, nil)
	table.SealIndex = sealIndex
	data := make([][]byte, 0, sealIndex-startIndex)
	var batch session.RecordBatch
	for index := startIndex + 1; index < sealIndex; {
		entries, err := log.Entries(index, sealIndex, loadBatchSize)
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range entries {
			if err := addEntry(table, entry, &batch); err != nil {
				return nil, nil, fmt.Errorf("decode log index %d: %w", index, err)
			}
			data = append(data, entry.Data)
			pacer.CountBytes(len(entry.Data) / 4)
			index++
		}
	}
	return table, data, nil
}

// addEntry indexes the records of entry, if it has any.
func addEntry(table *session.Memtable, entry *raftpb.Entry, batch *session.RecordBatch) error {
	reader := logentry.ReadRecords(entry)
	for batch.ReadRecords(&reader) {
		table.AddRecords(entry.GetIndex(), batch)
	}
	return reader.Err
}

// HasDominantSession reports whether one session has more than half of the load of a sealed memtable.
func HasDominantSession(table *session.Memtable, pacer *pacing.Pacer) bool {
	const bytesPerCommit = 2048 // as in the controller's load
	var totalLoad, highestLoad int64
	for sessionIndex := range table.GetSessionCount() {
		var load int64
		for r := range table.GetSessionChain(sessionIndex).IterateRecords() {
			load += bytesPerCommit + int64(r.PayloadSize)
			pacer.CountBytes(recordCost)
		}
		totalLoad, highestLoad = totalLoad+load, max(highestLoad, load)
	}
	return 2*highestLoad > totalLoad
}
