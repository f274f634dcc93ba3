// Package extract reads the unflushed commits from the logs of stopped nodes, for qcommit extract.
package extract

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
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
	// snapshotSessions is the result of ReadSnapshotObjects, which also sets hasReadSnapshot.
	snapshotSessions []Session
	hasReadSnapshot  bool
}

// HasLog reports whether any log covers the range.
func (r StoredRange) HasLog() bool { return len(r.replicas) > 0 }

// IsComplete reports whether ExtractSessions has every acknowledged write that is not flushed.
func (r StoredRange) IsComplete() bool {
	return r.CoversEveryQuorum && r.DamagedEntryCount == 0 && !r.LacksSnapshotEntries
}

func (r StoredRange) getLogStart() logStart {
	return logStart{checkpoint: r.replicas.getFirstCheckpoint(), reachesBucket: r.hasReadSnapshot}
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
			session = &Session{ID: string(next.SessionID), log: r.replicas, start: r.getLogStart()}
			sessions[session.ID] = session
		}
		session.addRecord(entry.GetIndex(), &next)
	}
	return reader.Err
}
