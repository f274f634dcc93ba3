// Package extract reads the unflushed commits from the logs of stopped nodes, for qcommit extract.
package extract

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
)

// extractionBatchSize is the size of the entries that an extraction reads at once.
const extractionBatchSize = 8 << 20

// StoredRange is a hash range with the newest of its logs on the disks of stopped nodes.
type StoredRange struct {
	keyspace.Range
	// ReplicaCount is the number of current voters whose logs were found with a known end.
	ReplicaCount int
	// CoversEveryQuorum is true if no write can have been acknowledged without one of them.
	CoversEveryQuorum bool
	// DamagedEntryCount is the number of entries that no log has intact.
	DamagedEntryCount int
	// LacksSnapshotEntries is true if no log has all entries that a snapshot of release 0.4.0 has replaced, and
	// neither the newest log nor the bucket shows the publication of its manifest.
	LacksSnapshotEntries bool

	replicas replicaSet
	// snapshotSessions is the result of ReadSnapshotObjects.
	snapshotSessions []Session
}

// HasLog reports whether any log covers the range.
func (r StoredRange) HasLog() bool { return len(r.replicas) > 0 }

// IsComplete reports whether ExtractSessions has every acknowledged write that is not flushed.
func (r StoredRange) IsComplete() bool {
	return r.CoversEveryQuorum && r.DamagedEntryCount == 0 && !r.LacksSnapshotEntries
}

// PublicationCheck reports whether the bucket is known to have every write of manifest.
type PublicationCheck func(manifest *format.Manifest) (bool, error)

// FindStoredRanges divides all hashes among the partitions in logs, in order. A range that no log
// covers has ReplicaCount 0.
func FindStoredRanges(logs []*logstore.ReadOnlyStore, isPublished PublicationCheck) ([]StoredRange, error) {
	if err := checkIdentities(logs); err != nil {
		return nil, err
	}
	replicas := map[uint64]replicaSet{}
	for _, log := range logs {
		for _, group := range log.Groups() {
			replica, err := inspectStoredReplica(group, isPublished)
			if err != nil {
				return nil, fmt.Errorf("partition %016x: %w", group.ID(), err)
			} else if replica != nil {
				replica.hasLostRecords = log.LostRecordCount > 0
				replicas[group.ID()] = append(replicas[group.ID()], replica)
			}
		}
	}
	newest := map[uint64]StoredRange{}
	for _, firstHash := range slices.Sorted(maps.Keys(replicas)) {
		var err error
		if newest[firstHash], err = combineReplicas(replicas[firstHash]); err != nil {
			return nil, err
		}
	}
	// A checkpoint can precede a split, so each range ends before the next partition at the latest.
	ranges := []StoredRange{{Range: keyspace.AllHashes}}
	for _, firstHash := range slices.Sorted(maps.Keys(newest)) {
		ranges = slices.DeleteFunc(ranges, func(earlier StoredRange) bool { return earlier.First >= firstHash })
		if len(ranges) > 0 {
			ranges[len(ranges)-1].Last = firstHash - 1
		}
		ranges = append(ranges, newest[firstHash])
		if lastHash := newest[firstHash].Last; lastHash < keyspace.AllHashes.Last {
			remainder := keyspace.Range{First: lastHash + 1, Last: keyspace.AllHashes.Last}
			ranges = append(ranges, StoredRange{Range: remainder})
		}
	}
	return ranges, nil
}

// checkIdentities requires different nodes of one cluster.
func checkIdentities(logs []*logstore.ReadOnlyStore) error {
	var nodeIDs []uint64
	var expectedID uint64
	for index, log := range logs {
		nodeID, clusterID, err := identity.ReadIDs(log)
		if err != nil {
			return err
		}
		if earlier := slices.Index(nodeIDs, nodeID); earlier >= 0 {
			return fmt.Errorf("directories %d and %d are copies of one node's disk; pass only the newer one",
				earlier+1, index+1)
		}
		nodeIDs = append(nodeIDs, nodeID)
		expectedID = cmp.Or(expectedID, clusterID)
		if clusterID != expectedID && clusterID != 0 {
			return fmt.Errorf("directory %d belongs to cluster %016x, and an earlier one to cluster %016x",
				index+1, clusterID, expectedID)
		}
	}
	return nil
}

// Session is the combined effect of a session's writes after the checkpoint.
type Session struct {
	ID   string
	Head format.Head
	// HasRemoval is true if a write deleted the session or removed messages or metadata.
	HasRemoval bool
	// HasMetadataRemoval is true if a write removed metadata.
	HasMetadataRemoval bool
	// KeptEndIndex is the index from which these writes replace the session's older messages.
	KeptEndIndex uint64

	log replicaSet
	// writes identifies the head after each write, oldest first.
	writes []headID
	// firstLiveWrite is the oldest write that no delete follows, or the zero value.
	firstLiveWrite headID
	// hasPreviousHead is true if the session is known to have existed before the first of writes.
	hasPreviousHead bool
	// firstDeleteVersion is the version of the oldest delete among writes, or 0.
	firstDeleteVersion uint64
	// commits have the bounds of their remaining messages.
	commits []spillindex.Commit
	// readSnapshotCommits is nil, or reads the messages that precede commits, which end at snapshotEndIndex.
	readSnapshotCommits func(emit func(format.Commit) error) error
	snapshotEndIndex    uint64
}

// headID includes the time, because a log from an old disk can reuse the versions of flushed writes.
type headID struct {
	version    uint64
	updateTime int64
}

// isLaterHead reports whether stored has a write that the logs lack, and that does not precede theirs.
func (s *Session) isLaterHead(stored format.Head) bool {
	return stored.Version >= s.writes[0].version &&
		!slices.Contains(s.writes, headID{stored.Version, stored.UpdateTime})
}

// undoesLaterWrite reports whether repeating the session's removal could remove a write that only stored has.
func (s *Session) undoesLaterWrite(stored format.Head) bool {
	return s.HasRemoval && !stored.IsDeleted && s.isLaterHead(stored)
}

// OmitOutdatedMetadata removes the metadata if a later write in stored may have cleared or replaced it.
func (s *Session) OmitOutdatedMetadata(stored format.Head) (isOmitted bool) {
	if s.Head.Metadata == "" || s.Head.Metadata == stored.Metadata || !s.isLaterHead(stored) {
		return false
	}
	s.Head.Metadata = ""
	return true
}

// isExpectedInBucket reports whether the bucket had the session, and no delete in the logs can have removed it there.
func (s *Session) isExpectedInBucket(manifest *format.Manifest) bool {
	isFlushed := func(write headID) bool { return format.IsFlushedWrite(manifest, write.version, write.updateTime) }
	if s.KeptEndIndex > s.Head.FirstIndex || isFlushed(s.firstLiveWrite) {
		return true
	}
	if s.Head.IsDeleted || s.firstDeleteVersion != 0 && !format.IsDroppedVersion(manifest, s.firstDeleteVersion) {
		return false
	}
	return s.hasPreviousHead || isFlushed(s.writes[0])
}

// DescribeConflict returns "" unless repeating the session's writes would undo later ones. stored is the head in
// the bucket's manifest, or the zero value.
func (s *Session) DescribeConflict(stored format.Head, manifest *format.Manifest) string {
	isLater, first := s.isLaterHead(stored), s.firstLiveWrite
	// If a restore has dropped the session's creation, a later rewrite version is that of a second creation.
	isCreationDropped := first.version == s.Head.RewriteVersion && format.IsDroppedVersion(manifest, first.version)
	isRewritten := stored.RewriteVersion > s.Head.RewriteVersion && !isCreationDropped
	switch {
	case isLater && stored.IsDeleted && !s.Head.IsDeleted, stored.Version == 0 && s.isExpectedInBucket(manifest):
		return "the bucket no longer has the session"
	case s.undoesLaterWrite(stored):
		return fmt.Sprintf("the bucket has version %d, which the logs lack, and which their removal could undo",
			stored.Version)
	case isLater && !stored.IsDeleted && (isRewritten || stored.FirstIndex > s.KeptEndIndex):
		return fmt.Sprintf("the bucket has version %d, which the logs lack, and which may have removed their messages",
			stored.Version)
	}
	return ""
}

// ExtractSessions returns the sessions that the log has writes of, sorted by ID. It includes the entries
// after the stored commit index, which lags behind the acknowledgments. It keeps no payload in memory.
func (r StoredRange) ExtractSessions() ([]*Session, error) {
	sessions := map[string]*Session{}
	for _, session := range r.snapshotSessions {
		sessions[session.ID] = &session
	}
	_, err := r.replicas.visitEntries(func(entry *raftpb.Entry) error { return r.extractEntry(sessions, entry) })
	if err != nil {
		return nil, err
	}
	compareIDs := func(a, b *Session) int { return cmp.Compare(a.ID, b.ID) }
	return slices.SortedFunc(maps.Values(sessions), compareIDs), nil
}

func (r StoredRange) extractEntry(sessions map[string]*Session, entry *raftpb.Entry) error {
	reader := logentry.ReadRecords(entry)
	var next session.Record
	for reader.ReadRecord(&next) {
		if next.Head.Version == 0 || !r.ContainsSession(keyspace.HashSessionIDBytes(next.SessionID)) {
			continue
		}
		session := sessions[string(next.SessionID)]
		if session == nil {
			session = &Session{ID: string(next.SessionID), KeptEndIndex: next.Head.NextIndex, log: r.replicas}
			sessions[session.ID] = session
		}
		session.addRecord(entry.GetIndex(), &next)
	}
	return reader.Err
}

// requiresPreviousHead reports whether r cannot be a session's creation, whose only possible removal is a trim
// of its own messages.
func requiresPreviousHead(r *session.Record) bool {
	return r.Head.RewriteVersion < r.Head.Version || r.Head.NextIndex > uint64(r.MessageCount) ||
		r.Flags&session.RemovesMetadata != 0 || r.Flags&session.HasRemoval != 0 && r.Head.FirstIndex == 0
}

// addRecord treats a delete, whose head has no messages, as a truncation from index 0.
func (s *Session) addRecord(entryIndex uint64, r *session.Record) {
	firstIndex := r.Head.NextIndex - uint64(r.MessageCount)
	if len(s.writes) == 0 {
		s.hasPreviousHead = requiresPreviousHead(r)
	}
	s.writes = append(s.writes, headID{r.Head.Version, r.Head.UpdateTime})
	if r.Flags&session.IsDelete != 0 {
		s.firstLiveWrite, s.firstDeleteVersion = headID{}, cmp.Or(s.firstDeleteVersion, r.Head.Version)
	} else if s.firstLiveWrite.version == 0 {
		s.firstLiveWrite = s.writes[len(s.writes)-1]
	}
	metadata := s.Head.Metadata
	if r.Flags&(session.HasMetadata|session.IsDelete) != 0 {
		metadata = r.Metadata
	}
	extensions := format.Extensions(strings.Clone(string(r.Extensions)))
	s.Head, s.KeptEndIndex = r.Head.WithStrings(metadata, extensions), min(s.KeptEndIndex, firstIndex)
	s.snapshotEndIndex = min(s.snapshotEndIndex, firstIndex)
	s.HasMetadataRemoval = s.HasMetadataRemoval || r.Flags&session.RemovesMetadata != 0
	s.HasRemoval = s.HasRemoval || r.Flags&session.HasRemoval != 0
	for len(s.commits) > 0 && s.commits[len(s.commits)-1].NextIndex > firstIndex {
		if last := &s.commits[len(s.commits)-1]; last.FirstIndex < firstIndex {
			last.NextIndex = firstIndex
		} else {
			s.commits = s.commits[:len(s.commits)-1]
		}
	}
	if r.MessageCount == 0 {
		return
	}
	s.commits = append(s.commits, spillindex.Commit{
		Version: r.Head.Version, FirstIndex: firstIndex, NextIndex: r.Head.NextIndex, CommitTime: r.GetCommitTime(),
		EntryIndex: entryIndex, PayloadOffset: uint32(r.PayloadOffset), PayloadSize: uint32(len(r.Payload)),
		IsFragmented: r.Flags&session.IsFragmented != 0,
	})
}

// ReadCommits passes the live messages to emit, as bucket.Export does.
func (s *Session) ReadCommits(emit func(format.Commit) error) error {
	var lastVersion uint64
	emitLiveMessages := func(commit format.Commit) error {
		if commit.FirstIndex < s.Head.FirstIndex {
			messages, err := commit.DecodeMessages()
			if err != nil {
				return err
			}
			messages = messages[s.Head.FirstIndex-commit.FirstIndex:]
			commit.FirstIndex, commit.MessageCount = s.Head.FirstIndex, uint32(len(messages))
			commit.Payload = payload.Append(nil, messages)
		}
		if commit.Version == s.Head.Version {
			commit.Metadata, commit.Extensions = s.Head.Metadata, s.Head.Extensions
		}
		lastVersion = commit.Version
		return emit(commit)
	}
	if err := s.visitSnapshotCommits(emitLiveMessages); err != nil {
		return err
	}
	for _, located := range s.commits {
		if located.NextIndex <= s.Head.FirstIndex {
			continue
		}
		data, err := logentry.ReadPayload(s.log,
			located.EntryIndex, located.PayloadOffset, located.PayloadSize, located.IsFragmented)
		if err != nil {
			return err
		}
		commit := format.Commit{
			Version: located.Version, FirstIndex: located.FirstIndex, CommitTime: located.CommitTime,
			MessageCount: uint32(located.NextIndex - located.FirstIndex), Payload: data,
		}
		if err := emitLiveMessages(commit); err != nil {
			return err
		}
	}
	if s.Head.IsDeleted || lastVersion == s.Head.Version {
		return nil
	}
	return emit(format.Commit{
		Version: s.Head.Version, FirstIndex: s.Head.NextIndex, CommitTime: s.Head.GetCommitTime(),
		Payload: payload.Append(nil, nil), Metadata: s.Head.Metadata, Extensions: s.Head.Extensions,
	})
}
