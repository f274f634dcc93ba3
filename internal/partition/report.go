package partition

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Report describes one local replica.
type Report struct {
	flush.Status
	// FirstHash and LastHash are inclusive.
	FirstHash, LastHash uint64
	Depth               uint32
	IsLeading           bool
	// CommitCount, ReadCount and WrittenBytes are cumulative since the replica started.
	CommitCount, ReadCount, WrittenBytes uint64
	BufferedBytes, StoredBytes           int64
	OldestUnflushedAge                   time.Duration
	// OldestPendingErasure is the time of the oldest removal whose bytes may remain, or 0.
	OldestPendingErasure int64
	// HasUnpublishedGeneration is true from a recovery until the publication of its first manifest.
	HasUnpublishedGeneration bool
}

// GetReports describes the replicas that have state, sorted by first hash.
func (s *Shard) GetReports() (reports []Report) {
	for _, p := range s.partitions {
		if p.state.Manifest != nil {
			reports = append(reports, p.getReport())
		}
	}
	return reports
}

func (p *partition) getReport() Report {
	state := p.state
	return Report{
		Status: p.flushes.GetStatus(), FirstHash: state.Group.ID(), LastHash: state.Manifest.LastHash,
		Depth: state.Manifest.Depth, IsLeading: p.writer != nil, HasUnpublishedGeneration: p.hasUnpublishedGeneration(),
		CommitCount: p.commitCount, ReadCount: p.readCount, WrittenBytes: p.writtenBytes,
		BufferedBytes: state.BufferedBytes, StoredBytes: format.GetStoredBytes(state.Manifest),
		OldestUnflushedAge: state.GetReportedUnflushedAge(), OldestPendingErasure: state.GetOldestPendingErasure(),
	}
}

// IsManifestStored reports whether the last check of the replica with firstHash has found its current manifest, or a
// later one, in the bucket.
func (s *Shard) IsManifestStored(firstHash uint64) bool {
	p := s.findPartition(firstHash)
	return p != nil && p.state.Group.ID() == firstHash && p.flushes.IsManifestStored()
}

// SuspectsStore reports whether a store call of any replica has failed, or a flush is late.
func (s *Shard) SuspectsStore() bool {
	return s.manager.flushes.GetFailedUploadSize() > 0 ||
		slices.ContainsFunc(s.partitions, func(p *partition) bool { return p.flushes.SuspectsStore() })
}
