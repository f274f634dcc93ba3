// Package replica holds the state of one replica of a partition, which package partition changes and its other
// subpackages read.
package replica

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// State is the state of one replica: a tree of flushed data, and the memtables with everything after it. Its group
// ID is the first hash of its range. Only its event loop uses it. Invariants:
//
//  1. The manifests are ordered: Checkpoint <= Tree.Manifest() <= Published <= Manifest.
//  2. The memtables start at Checkpoint.FlushedIndex, which is also the Raft checkpoint. An unpublished snapshot of
//     release 0.4.0 has a later index, but no write lies between the two.
//  3. Only the state machine changes the fields, except that a spill moves memtables from Memtables to Spilled.
type State struct {
	Node   *Node
	Host   *shard.Loop
	Group  *replication.Group
	Logger *slog.Logger

	// Manifest has every applied edit. It is nil until a learner receives its first snapshot.
	Manifest *format.Manifest
	// Unpublished holds the manifests after Published, oldest first.
	Unpublished           []*format.Manifest
	Published, Checkpoint *format.Manifest
	// IsPublicationPending is true while Published is from an unpublished snapshot, and no entry has announced it.
	IsPublicationPending bool
	// ManifestAppliedAt is the monotonic time at which Manifest was set.
	ManifestAppliedAt time.Duration
	// Tree is nil until the checkpoint's small index files are on the local disk.
	Tree       *tree.Tree
	cachedView tree.CachedView

	Spilled SpilledMemtables
	// Memtables holds those that are not spilled. It is oldest first and ends with the active one.
	Memtables []*session.Memtable
	// LastReleased is nil or the newest flushed memtable. It has the heads of most active sessions, which
	// would otherwise need a lookup in the tree.
	LastReleased *session.Memtable
	// ManifestEntries holds the recent entries that change or publish the manifest.
	ManifestEntries []*spillpb.SpillEntry
	BufferedBytes   int64
	LastVersion     uint64
	// LastStoreError is empty unless the last call to the object store failed.
	LastStoreError string
}

func (s *State) GetActiveMemtable() *session.Memtable { return s.Memtables[len(s.Memtables)-1] }

func (s *State) ContainsHash(hash uint64) bool {
	return s.Manifest != nil && hash >= s.Group.ID() && hash <= s.Manifest.LastHash
}

func (s *State) AddBufferedBytes(size, spilledSize int64) {
	s.BufferedBytes += size
	s.Node.Budget.AddBytes(size, spilledSize, s.Group.IsLeading())
}

func (s *State) IsPublished(table *session.Memtable) bool {
	return table.SealIndex != 0 && table.SealIndex <= s.Published.FlushedIndex
}

func (s *State) RecordStoreResult(operation string, err error) {
	if err == nil {
		s.LastStoreError = ""
		return
	}
	if s.LastStoreError == "" {
		s.Logger.Warn("object store operation failed and will be retried", "operation", operation, "error", err)
	}
	s.LastStoreError = operation + ": " + compaction.FormatReportedError(err)
}

// GetMemtableCount includes the spilled memtables and the active one.
func (s *State) GetMemtableCount() int { return len(s.Spilled.Memtables) + len(s.Memtables) }

// GetBufferStartIndex returns the log index before the oldest memtable.
func (s *State) GetBufferStartIndex() uint64 {
	if len(s.Spilled.Memtables) > 0 {
		return s.Spilled.Memtables[0].StartIndex
	}
	return s.Memtables[0].StartIndex
}

// FindSealedMemtable returns the first memtable that was sealed after the log index, or nil. A spilled one has
// no records.
func (s *State) FindSealedMemtable(index uint64) *session.Memtable {
	if later := s.Spilled.getMemtablesAfter(index); len(later) > 0 {
		next := later[0]
		return &session.Memtable{
			StartIndex: next.StartIndex, SealIndex: next.SealIndex, Size: next.Size,
			FirstWriteAt: next.FirstWriteAt, SealedAt: next.SealedAt, IsSpilled: true,
		}
	}
	for _, table := range s.Memtables {
		if table.SealIndex > index {
			return table
		}
	}
	return nil
}

func (s *State) GetLineage() bucket.Lineage {
	return append(bucket.Lineage{s.Published}, s.Unpublished...)
}

func (s *State) HasFullIndex() bool {
	return s.Node.Budget.GetUsage().IsIndexFull() || s.Group.HasVoterWithFullIndex()
}

// Propose requires that Group.CanPropose was true in this iteration.
func (s *State) Propose(data []byte) uint64 {
	index, ok := s.Group.Propose(data)
	if !ok {
		s.Host.Fail(fmt.Errorf("partition %016x: raft dropped a proposal of its leader", s.Group.ID()))
	}
	return index
}
