package partition

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Shards passes each call to the Shard that has its partition, or to all. It implements backend.Backend, which any task
// may call. Its other methods run in a callback of shard.Set.Post unless they say otherwise.
type Shards struct {
	manager *Manager
	table   *replication.ShardTable
	shards  []*Shard
}

// NewShards returns a Shard for each event loop of host. They delete those of tables that no replica adopts.
func (m *Manager) NewShards(host *shard.Set, tables []*spillindex.Table) *Shards {
	s := &Shards{manager: m, table: host.Table()}
	indexesByIncarnation := map[uint64]int{}
	for _, log := range m.node.Log.Groups() {
		indexesByIncarnation[log.GetIncarnation()] = s.table.FindShardOfGroup(log.ID())
	}
	for index, loop := range host.Loops() {
		ownTables := slices.DeleteFunc(slices.Clone(tables), func(table *spillindex.Table) bool {
			return indexesByIncarnation[table.GetSource().GetIncarnation()] != index
		})
		added := m.newShard(loop, ownTables)
		added.siblings, s.shards = s, append(s.shards, added)
	}
	return s
}

// GetShard returns the Shard of the event loop with index. Any task may call it.
func (s *Shards) GetShard(index int) *Shard { return s.shards[index] }

// findShard may be called by any task.
func (s *Shards) findShard(hash uint64) *Shard { return s.shards[s.table.FindShardOfHash(hash)] }

func (s *Shards) findSessionShard(sessionID string) *Shard {
	return s.findShard(uint64(keyspace.HashSessionID(sessionID)))
}

// GetRoundInterval implements backend.Backend.
func (s *Shards) GetRoundInterval() (interval time.Duration) {
	for _, own := range s.shards {
		interval = max(interval, own.GetRoundInterval())
	}
	return interval
}

// Read implements backend.Backend.
func (s *Shards) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	return s.findSessionShard(request.SessionId).Read(ctx, request)
}

// Stat implements backend.Backend.
func (s *Shards) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	return s.findSessionShard(request.SessionId).Stat(ctx, request)
}

// ListPartition implements backend.Backend.
func (s *Shards) ListPartition(
	ctx context.Context, request *pb.ListPartitionRequest,
) (*pb.ListPartitionResponse, error) {
	return s.findShard(request.FirstHash).ListPartition(ctx, request)
}

// ListChanges implements backend.Backend.
func (s *Shards) ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	return s.findShard(request.Position.FirstHash).ListChanges(ctx, request)
}

// FlushPartition implements backend.Backend.
func (s *Shards) FlushPartition(
	ctx context.Context, request *pb.FlushPartitionRequest,
) (*pb.FlushPartitionResponse, error) {
	return s.findShard(request.FirstHash).FlushPartition(ctx, request)
}

// CompareLogWithBucket is that of Shard. Any task may call it.
func (s *Shards) CompareLogWithBucket(ctx context.Context, firstHash uint64) error {
	return s.findShard(firstHash).CompareLogWithBucket(ctx, firstHash)
}

// GetBufferUsage describes the node's buffer. Any task may call it.
func (s *Shards) GetBufferUsage() buffer.Usage { return s.manager.node.Budget.GetUsage() }

// RequestSplit is that of Shard.
func (s *Shards) RequestSplit(firstHash uint64, depth uint32) {
	s.findShard(firstHash).RequestSplit(firstHash, depth)
}

// IsManifestStored is that of Shard.
func (s *Shards) IsManifestStored(firstHash uint64) bool {
	return s.findShard(firstHash).IsManifestStored(firstHash)
}

// ForcePartition is that of Shard.
func (s *Shards) ForcePartition(firstHash uint64, forced replication.ForcedLog) {
	s.findShard(firstHash).ForcePartition(firstHash, forced)
}

// ExtendPartition is that of Shard.
func (s *Shards) ExtendPartition(firstHash uint64, forced replication.ForcedLog) {
	s.findShard(firstHash).ExtendPartition(firstHash, forced)
}

// GetReports describes the replicas that have state, sorted by first hash.
func (s *Shards) GetReports() (reports []Report) {
	for _, own := range s.shards {
		reports = append(reports, own.GetReports()...)
	}
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.FirstHash, b.FirstHash) })
	return reports
}

// ListPendingManifests is that of Shard.
func (s *Shards) ListPendingManifests() (manifests []*format.Manifest) {
	for _, own := range s.shards {
		manifests = append(manifests, own.ListPendingManifests()...)
	}
	return manifests
}

// CheckWritable is that of Shard.
func (s *Shards) CheckWritable(groups []*replication.Group) error {
	for _, own := range s.shards {
		if err := own.CheckWritable(groups); err != nil {
			return err
		}
	}
	return nil
}

// HasUnflushedWrites is that of Shard.
func (s *Shards) HasUnflushedWrites() bool {
	return slices.ContainsFunc(s.shards, (*Shard).HasUnflushedWrites)
}

// SuspectsStore is that of Shard.
func (s *Shards) SuspectsStore() bool { return slices.ContainsFunc(s.shards, (*Shard).SuspectsStore) }

// SuspendWrites is that of Shard.
func (s *Shards) SuspendWrites(duration time.Duration) {
	for _, own := range s.shards {
		own.SuspendWrites(duration)
	}
}

// SetFlushesSuspended is that of Shard.
func (s *Shards) SetFlushesSuspended(isSuspended bool) {
	for _, own := range s.shards {
		own.SetFlushesSuspended(isSuspended)
	}
}

// Close closes the spilled tables after the event loops have ended.
func (s *Shards) Close() {
	for _, own := range s.shards {
		own.spiller.Close()
	}
}

// Submit implements backend.Backend. Each shard gets its part in one batch, in which the order is kept.
func (s *Shards) Submit(submissions ...backend.Submission) {
	if len(s.shards) == 1 {
		s.shards[0].Submit(submissions...)
		return
	}
	var batches shardBatches
	for _, submission := range submissions {
		if submission.Read != nil || len(submission.Writes) == 0 {
			index, part := 0, submission
			if part.Writes = nil; submission.Read != nil {
				index = s.findSessionShard(submission.Read.SessionId).index
			}
			batches.addSubmission(index, part, len(submissions))
		}
		// Consecutive writes to one shard stay in the caller's array.
		for writes := submission.Writes; len(writes) > 0; {
			index, count := s.table.FindShardOfHash(uint64(writes[0].SessionHash)), 1
			for count < len(writes) && s.table.FindShardOfHash(uint64(writes[count].SessionHash)) == index {
				count++
			}
			batches.addSubmission(index, backend.Submission{Writes: writes[:count], Sink: submission.Sink},
				len(submissions))
			writes = writes[count:]
		}
	}
	for index, own := range s.shards {
		if len(batches[index]) > 0 {
			own.Submit(batches[index]...)
		}
	}
}

// shardBatches has the submissions of each shard.
type shardBatches [shard.MaxCount][]backend.Submission

func (b *shardBatches) addSubmission(index int, submission backend.Submission, expectedCount int) {
	if b[index] == nil {
		b[index] = make([]backend.Submission, 0, expectedCount)
	}
	b[index] = append(b[index], submission)
}
