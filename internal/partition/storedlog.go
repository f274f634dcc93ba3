package partition

import (
	"slices"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// StoredLog is a partition's log in a logstore.ReadOnlyStore, which may be damaged.
type StoredLog struct {
	log *logstore.Group
	// manifest is that of the checkpoint, or nil for a replica without state.
	manifest *format.Manifest
}

// OpenStoredLog decodes the checkpoint of log.
func OpenStoredLog(log *logstore.Group) (StoredLog, error) {
	stored := StoredLog{log: log}
	snapshot, err := log.Snapshot()
	if err != nil || len(snapshot.GetData()) == 0 {
		return stored, err
	}
	var checkpoint rpb.Checkpoint
	if err = checkpoint.UnmarshalVT(snapshot.GetData()); err == nil {
		stored.manifest, err = format.DecodeManifest(checkpoint.State)
	}
	return stored, err
}

// GetLastHash returns the end of the partition's range at the checkpoint.
func (s StoredLog) GetLastHash() uint64 { return s.manifest.GetLastHash() }

// HasUnflushedWrites reports whether the log may have a write that no manifest covers whose publication it announces.
func (s StoredLog) HasUnflushedWrites() bool {
	if s.manifest == nil {
		return false
	}
	firstIndex, _ := s.log.FirstIndex() // Neither call returns an error.
	lastIndex, _ := s.log.LastIndex()
	manifests, flushedIndex := []*format.Manifest{s.manifest}, s.manifest.FlushedIndex
	isPublicationPending := logentry.PrecedesPublication(s.manifest, firstIndex-1)
	var lastWriteIndex uint64
	for index := firstIndex; index <= lastIndex; {
		entries := s.log.ReadIntactEntries(index, min(index+replayBatchLength, lastIndex+1), replayBatchSize)
		if len(entries) == 0 {
			lastWriteIndex = index // Another directory can supply the damaged entry.
		}
		for _, entry := range entries {
			if !logentry.HasData(entry) {
				continue
			}
			last := manifests[len(manifests)-1]
			switch effect, err := logentry.Interpret(s.log.ID(), last, entry.GetIndex(), entry.GetData()); {
			case err != nil || effect.Kind == logentry.Writes:
				lastWriteIndex = entry.GetIndex()
			case effect.Manifest != nil:
				manifests = append(manifests, effect.Manifest)
			case effect.Kind == logentry.Published:
				for len(manifests) > 1 && manifests[1].LogIndex <= effect.PublishedIndex {
					manifests = slices.Delete(manifests, 0, 1)
				}
				flushedIndex = manifests[0].FlushedIndex
				isPublicationPending = isPublicationPending && effect.PublishedIndex < s.manifest.LogIndex
			}
		}
		index += uint64(max(1, len(entries)))
	}
	return lastWriteIndex > flushedIndex || isPublicationPending
}

// replayBatchLength bounds the entries that StoredLog reads at once.
const replayBatchLength = 4096
