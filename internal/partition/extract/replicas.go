package extract

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// extractionBatchLength bounds the entries that an extraction reads at once.
const extractionBatchLength = 4096

// storedReplica is one node's log of a partition.
type storedReplica struct {
	log                                  *logstore.Group
	replicaID, lastHash                  uint64
	checkpointIndex, lastTerm, lastIndex uint64
	// manifest is that of the checkpoint.
	manifest *format.Manifest
	// membership is the newest applied one.
	membership *rpb.Membership
	// hasLostRecords is true if the log can end early or have replaced entries.
	hasLostRecords bool
	// unpublishedTerm is 0, or the term of a checkpoint that has replaced entries whose manifest the bucket may lack.
	unpublishedTerm uint64
}

// inspectStoredReplica returns nil for the controller's group and for a replica without state.
func inspectStoredReplica(log *logstore.Group, isPublished PublicationCheck) (*storedReplica, error) {
	snapshot, err := log.Snapshot()
	if log.ID() == keyspace.AllHashes.Last || len(snapshot.GetData()) == 0 {
		return nil, err
	}
	var checkpoint rpb.Checkpoint
	var metadata rpb.ReplicaMetadata
	if err := cmp.Or(checkpoint.UnmarshalVT(snapshot.GetData()), metadata.UnmarshalVT(log.Metadata())); err != nil {
		return nil, err
	}
	manifest, err := format.DecodeManifest(checkpoint.State)
	if err != nil {
		return nil, err
	}
	replica := &storedReplica{
		log: log, replicaID: metadata.ReplicaId, lastHash: manifest.LastHash, manifest: manifest,
		checkpointIndex: snapshot.GetMetadata().GetIndex(), membership: checkpoint.Membership,
	}
	replica.lastIndex, err = log.LastIndex()
	if err == nil {
		replica.lastTerm, err = log.Term(replica.lastIndex)
	}
	if err == nil && logentry.PrecedesPublication(manifest, replica.checkpointIndex) &&
		!replica.hasPublishedEntry(manifest.LogIndex) {
		var isInBucket bool
		if isInBucket, err = isPublished(manifest); !isInBucket {
			replica.unpublishedTerm = snapshot.GetMetadata().GetTerm()
		}
	}
	return replica, err
}

// hasPublishedEntry reports whether an entry announces the manifest with manifestIndex, or a later one.
func (r *storedReplica) hasPublishedEntry(manifestIndex uint64) (isPublished bool) {
	_, _ = replicaSet{r}.visitEntries(func(entry *raftpb.Entry) error { // The visitor returns no error.
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			if kind, err := logentry.DecodeKind(entry.GetData()); err == nil && kind == logentry.Published {
				index, _ := binary.Uvarint(entry.GetData()[logentry.HeaderSize:])
				isPublished = isPublished || index >= manifestIndex
			}
		}
		return nil
	})
	return isPublished
}

// replicaSet holds the logs of one partition, newest first. It reads the first, and takes its damaged entries
// from the others, as well as those that an unpublished snapshot has replaced.
type replicaSet []*storedReplica

// combineReplicas ignores the logs with lost records if the others are complete.
func combineReplicas(replicas replicaSet) (StoredRange, error) {
	slices.SortStableFunc(replicas, func(a, b *storedReplica) int {
		return cmp.Or(cmp.Compare(b.lastTerm, a.lastTerm), cmp.Compare(b.lastIndex, a.lastIndex))
	})
	reliable := slices.DeleteFunc(slices.Clone(replicas), func(r *storedReplica) bool { return r.hasLostRecords })
	if len(reliable) > 0 && len(reliable) < len(replicas) {
		if stored, err := reliable.describeRange(); err != nil || stored.IsComplete() {
			return stored, err
		}
	}
	return replicas.describeRange()
}

func (s replicaSet) describeRange() (StoredRange, error) {
	stored := StoredRange{Range: keyspace.Range{First: s[0].log.ID(), Last: s[0].lastHash}, replicas: s}
	current := slices.MaxFunc(s, func(a, b *storedReplica) int {
		return cmp.Compare(a.membership.GetIndex(), b.membership.GetIndex())
	}).membership
	// Until a leader has applied the last change, it commits with the previous membership.
	previous := current
	var err error
	stored.DamagedEntryCount, err = s.visitEntries(func(entry *raftpb.Entry) (err error) {
		if entry.GetType() != raftpb.EntryNormal && entry.GetIndex() > current.GetIndex() {
			previous = current
			current, err = replication.DecodeMembership(entry)
		}
		return err
	})
	isMissing := func(member *rpb.Member) bool {
		return !slices.ContainsFunc(s, func(replica *storedReplica) bool {
			return replica.replicaID == member.ReplicaId && !replica.hasLostRecords
		})
	}
	for _, member := range current.GetMembers() {
		if !member.IsLearner && !isMissing(member) {
			stored.ReplicaCount++
		}
	}
	stored.LacksSnapshotEntries = s.lacksSnapshotEntries()
	stored.CoversEveryQuorum = current.GetIndex() <= s[0].lastIndex &&
		!replication.HasQuorum(current, isMissing) && !replication.HasQuorum(previous, isMissing)
	return stored, err
}

// selectEarlierLogs returns the logs that start before the checkpoint of the newest, if that is unpublished.
func (s replicaSet) selectEarlierLogs() replicaSet {
	return slices.DeleteFunc(slices.Clone(s), func(replica *storedReplica) bool {
		return s[0].unpublishedTerm == 0 || replica.checkpointIndex >= s[0].checkpointIndex
	})
}

// getFirstCheckpoint returns the manifest that precedes the entries of visitEntries.
func (s replicaSet) getFirstCheckpoint() *format.Manifest {
	if earlier := s.selectEarlierLogs(); len(earlier) > 0 {
		return earlier.getFirstCheckpoint()
	}
	return s[0].manifest
}

func (s replicaSet) lacksSnapshotEntries() bool {
	earlier := s.selectEarlierLogs()
	if len(earlier) == 0 {
		return s[0].unpublishedTerm != 0
	}
	term, err := earlier[0].log.Term(s[0].checkpointIndex)
	return err != nil || term != s[0].unpublishedTerm || earlier.lacksSnapshotEntries()
}

// visitEntries passes the entries after the published checkpoint to visit, except those that are damaged in every log.
func (s replicaSet) visitEntries(visit func(*raftpb.Entry) error) (damagedCount int, err error) {
	return s.visitEntriesUpTo(math.MaxUint64, visit)
}

func (s replicaSet) visitEntriesUpTo(lastIndex uint64, visit func(*raftpb.Entry) error) (damagedCount int, err error) {
	if len(s) == 0 {
		return 0, nil
	}
	lastIndex = min(lastIndex, s[0].lastIndex)
	damagedCount, err = s.selectEarlierLogs().visitEntriesUpTo(min(lastIndex, s[0].checkpointIndex), visit)
	if err != nil {
		return 0, err
	}
	for index := s[0].checkpointIndex + 1; index <= lastIndex; {
		endIndex := min(index+extractionBatchLength, lastIndex+1)
		entries := s[0].log.ReadIntactEntries(index, endIndex, extractionBatchSize)
		if len(entries) == 0 {
			entries = s.readEntry(index)
		}
		if len(entries) == 0 {
			damagedCount++
			index++
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return 0, fmt.Errorf("decode log index %d of partition %016x: %w", index, s[0].log.ID(), err)
			}
			index++
		}
	}
	return damagedCount, nil
}

// listCopies returns the logs that have the newest log's entry at index. Two logs with equal terms at one index
// are equal up to it, which also identifies an entry whose own term is lost.
func (s replicaSet) listCopies(index uint64) (logs []*logstore.Group) {
	if len(s) == 0 {
		return nil
	} else if index <= s[0].checkpointIndex {
		return s.selectEarlierLogs().listCopies(index)
	}
	var term uint64
	for ; index <= s[0].lastIndex && term == 0; index++ {
		term, _ = s[0].log.Term(index) // The term is 0 after an error.
	}
	for _, replica := range s {
		if other, err := replica.log.Term(index - 1); err == nil && other == term {
			logs = append(logs, replica.log)
		}
	}
	return logs
}

// readEntry returns one entry, or none if every copy is damaged.
func (s replicaSet) readEntry(index uint64) []*raftpb.Entry {
	for _, log := range s.listCopies(index) {
		if entries := log.ReadIntactEntries(index, index+1, extractionBatchSize); len(entries) > 0 {
			return entries
		}
	}
	return nil
}

// ReadEntries implements logentry.EntryReader.
func (s replicaSet) ReadEntries(low, high uint64) (data [][]byte, err error) {
	for index := low; index < high; index++ {
		entries := s.readEntry(index)
		if len(entries) == 0 {
			return nil, newDamageError(index)
		}
		data = append(data, entries[0].GetData())
	}
	return data, nil
}

// ReadEntry implements logentry.EntryReader.
func (s replicaSet) ReadEntry(index uint64) ([]byte, error) {
	for _, log := range s.listCopies(index) {
		if data, err := log.ReadIntactEntry(index); err == nil {
			return data, nil
		}
	}
	return nil, newDamageError(index)
}

func newDamageError(index uint64) error {
	return fmt.Errorf("%w: log index %d is damaged in every directory", logstore.ErrCorrupt, index)
}
