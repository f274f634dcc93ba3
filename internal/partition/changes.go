package partition

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ListChanges implements backend.Backend.
func (s *Shard) ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	return s.reader.ListChanges(ctx, request)
}

// The subscriptions are in the request pipeline, so the event loop's cost does not depend on their number. From the
// snapshot of a subscribing request until endWatches, a partition publishes every entry with writes.

func (p *partition) publishChange(event any) {
	p.shard.results.Add(backend.Sink{Queue: p.shard.manager.leaderships.GetChangeQueue(), Owner: event}, nil, nil)
}

func (p *partition) publishWrites(entry []byte) {
	if p.reads.HasSubscribers {
		p.publishChange(&session.AppliedWrites{
			Records: logentry.NewRecordReader(entry), HistoryVersion: p.state.Manifest.HistoryVersion,
		})
	}
}

// publishProgress advances the positions of the prefix watches that no write has concerned.
func (p *partition) publishProgress() {
	if p.reads.HasSubscribers {
		p.publishChange(&session.Progress{
			Hashes: keyspace.GetRange(p.state.Manifest), NextVersion: p.reads.GetNextVersion(),
		})
	}
}

// endWatches makes every long poll take a new snapshot, and every subscriber repeat its request.
func (p *partition) endWatches() {
	p.reads.WakeAllWatches()
	if p.reads.HasSubscribers {
		p.reads.HasSubscribers = false
		p.publishChange(&session.LostRange{Hashes: keyspace.GetRange(p.state.Manifest)})
	}
}
