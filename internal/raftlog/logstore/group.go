package logstore

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/gen/logstorepb"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

// GroupState is the initial state of a group. Every field is optional.
type GroupState struct {
	Metadata  []byte
	Snapshot  *raftpb.Snapshot
	HardState *raftpb.HardState
	Entries   []*raftpb.Entry
}

// Group is the log and the state of one Raft replica. It implements raft.Storage. After Delete its
// mutations do nothing and all its entries are compacted.
type Group struct {
	store   *Store
	image   groupImage
	entries []storedEntry // the entries in (image.getBaseIndex(), image.LastIndex]
	// archives is ascending, and holds the entries in (image.SnapshotIndex, image.ArchivedIndex].
	archives []*archive

	appliedIndex    uint64
	retainsData     bool
	lastCachedIndex uint64 // data up to here was dropped or handed to the cache
	readAheadIndex  uint64 // the read-ahead loads the entries up to here
	isDeleted       bool
}

// storedEntry has data, a segment, or both.
type storedEntry struct {
	data       []byte
	segment    *segmentUsage // nil until the entry is synced
	offset     int64
	sequence   uint64 // of the newest record with this entry
	dataLength uint32
	entryType  byte
	isPinned   bool // dataLength counts toward Store.pins
}

func (e *storedEntry) isInMemory() bool { return len(e.data) == int(e.dataLength) }

func (e *storedEntry) getLocation() wal.Location {
	return wal.Location{SegmentNumber: e.segment.number, Offset: e.offset, DataLength: e.dataLength}
}

// CreateGroup creates a group atomically, and deletes any existing group with the same id.
func (s *Store) CreateGroup(id uint64, state GroupState) *Group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.groups[id]; existing != nil {
		existing.deleteLocked()
	}
	g := s.addGroup(&logstorepb.GroupImage{Id: id, Incarnation: s.options.Runtime.Uint64(), Metadata: state.Metadata})
	s.stageRecordLocked(label{kind: kindCreateGroup}, encodeMessage(g.image.GroupImage))
	if state.Snapshot != nil {
		g.setSnapshotLocked(kindInstallSnapshot, state.Snapshot)
	}
	g.setHardStateLocked(state.HardState)
	g.appendEntriesLocked(state.Entries)
	s.appendStagedLocked()
	return g
}

func (s *Store) addGroup(image *logstorepb.GroupImage) *Group {
	s.createdGroupCount++
	s.groups[image.Id] = &Group{store: s, image: groupImage{image}}
	return s.groups[image.Id]
}

// ID returns the ID that was passed to CreateGroup.
func (g *Group) ID() uint64 { return g.image.Id }

// GetIncarnation returns the random number that distinguishes the group from others with its ID.
func (g *Group) GetIncarnation() uint64 { return g.image.Incarnation }

// ListTermStarts returns the first entry of each term in the log up to lastIndex, without data.
func (g *Group) ListTermStarts(lastIndex uint64) (entries []*raftpb.Entry) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	for _, run := range g.image.TermRuns[:g.image.countTermRuns(lastIndex)] {
		entries = append(entries, &raftpb.Entry{Index: new(run.FirstIndex), Term: new(run.Term)})
	}
	return entries
}

// Metadata returns the group's opaque metadata.
func (g *Group) Metadata() []byte {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	return g.image.Metadata
}

// SetMetadata replaces the group's opaque metadata.
func (g *Group) SetMetadata(metadata []byte) {
	g.runMutation(func() { g.applyRecordLocked(label{kind: kindGroupMetadata}, metadata) })
}

// Delete removes the group and its entries.
func (g *Group) Delete() { g.runMutation(g.deleteLocked) }

// Append stores hardState, unless it is nil or empty, and replaces the log from the first of entries
// on. It skips entries that the snapshot covers and panics on a gap. A change of the commit index
// alone becomes durable with the group's next record.
func (g *Group) Append(hardState *raftpb.HardState, entries []*raftpb.Entry) {
	g.runMutation(func() {
		g.setHardStateLocked(hardState)
		g.appendEntriesLocked(entries)
	})
}

// RecordCommitIndex writes a record, so that the commit index becomes durable.
func (g *Group) RecordCommitIndex() {
	g.runMutation(func() {
		g.applyRecordLocked(label{kind: kindHardState, term: g.image.Term, index: g.image.Vote}, nil)
	})
}

// GetLastCommitted returns the term and the index of the last committed entry.
func (g *Group) GetLastCommitted() (term, index uint64) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	index = min(g.image.Commit, g.image.LastIndex)
	return g.image.getTerm(index), index
}

// Checkpoint stores snapshot and discards the entries up to its index. It ignores a snapshot with a
// lower index than the current one.
func (g *Group) Checkpoint(snapshot *raftpb.Snapshot) {
	g.runMutation(func() {
		if snapshot.GetMetadata().GetIndex() >= g.image.SnapshotIndex {
			g.setSnapshotLocked(kindCheckpoint, snapshot)
		}
	})
}

// InstallSnapshot stores snapshot and hardState, unless that is nil or empty, and discards all entries.
func (g *Group) InstallSnapshot(snapshot *raftpb.Snapshot, hardState *raftpb.HardState) {
	g.runMutation(func() {
		g.setHardStateLocked(hardState)
		g.setSnapshotLocked(kindInstallSnapshot, snapshot)
	})
}

func (g *Group) runMutation(mutation func()) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	if !g.isDeleted {
		mutation()
		g.store.appendStagedLocked()
	}
}

func (g *Group) completeLabel(record label) label {
	record.groupID, record.incarnation, record.commit = g.image.Id, g.image.Incarnation, g.image.Commit
	return record
}

// applyRecordLocked applies and stages a record, and returns its sequence.
func (g *Group) applyRecordLocked(record label, data []byte) uint64 {
	record = g.completeLabel(record)
	if err := g.image.applyRecord(record, data); err != nil {
		panic(err)
	}
	return g.store.stageRecordLocked(record, data)
}

func (g *Group) deleteLocked() {
	g.store.stageRecordLocked(g.completeLabel(label{kind: kindDeleteGroup}), nil)
	g.store.discardEntriesLocked(g.entries)
	g.entries, g.isDeleted = nil, true
	g.image.SnapshotIndex, g.image.SnapshotTerm = g.image.LastIndex, g.image.getTerm(g.image.LastIndex)
	g.discardOldArchivesLocked()
	delete(g.store.groups, g.ID())
}

func (g *Group) setHardStateLocked(hardState *raftpb.HardState) {
	term, vote, commit := hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
	if term == 0 && vote == 0 && commit == 0 {
		return
	}
	g.image.Commit = commit
	if term != g.image.Term || vote != g.image.Vote {
		g.applyRecordLocked(label{kind: kindHardState, term: term, index: vote}, nil)
	}
}

func (g *Group) appendEntriesLocked(entries []*raftpb.Entry) {
	for _, entry := range entries {
		index, entryType, data := entry.GetIndex(), byte(entry.GetType()), entry.GetData()
		if index <= g.image.SnapshotIndex {
			continue
		}
		sequence := g.applyRecordLocked(label{
			kind: kindEntry, entryType: entryType, index: index, term: entry.GetTerm(),
		}, data)
		keptCount := index - g.image.getBaseIndex() - 1
		g.store.discardEntriesLocked(g.entries[keptCount:])
		g.entries = append(g.entries[:keptCount], storedEntry{
			data: data, dataLength: uint32(len(data)), entryType: entryType, sequence: sequence,
		})
		g.lastCachedIndex = min(g.lastCachedIndex, index-1)
	}
}

func (g *Group) setSnapshotLocked(kind recordKind, snapshot *raftpb.Snapshot) {
	metadata := snapshot.GetMetadata()
	g.applyRecordLocked(label{kind: kind, index: metadata.GetIndex(), term: metadata.GetTerm()},
		encodeMessage(snapshot))
	g.discardOldEntriesLocked()
	g.discardOldArchivesLocked()
}

// discardOldEntriesLocked is called after a record has advanced the base index.
func (g *Group) discardOldEntriesLocked() {
	discardedCount := len(g.entries) - int(g.image.LastIndex-g.image.getBaseIndex())
	g.store.discardEntriesLocked(g.entries[:discardedCount])
	g.entries = g.entries[discardedCount:]
	if len(g.entries) < discardedCount {
		g.entries = slices.Clone(g.entries) // frees the array
	}
}

// findEntryLocked returns nil if the WAL does not contain index.
func (g *Group) findEntryLocked(index uint64) *storedEntry {
	if index <= g.image.getBaseIndex() || index > g.image.LastIndex {
		return nil
	}
	return &g.entries[index-g.image.getBaseIndex()-1]
}
