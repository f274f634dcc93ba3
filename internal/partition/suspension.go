package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxPublicationCount bounds the concurrency of PublishPendingManifests.
const maxPublicationCount = 8

// SuspendWrites refuses the node's writes for duration, and flushes the partitions that it leads.
func (s *Shard) SuspendWrites(duration time.Duration) {
	s.node.SuspendWrites(s.host.Now() + duration)
	for _, p := range s.partitions {
		if p.writer != nil {
			p.flushes.RequestFlush()
		}
	}
}

func (p *partition) mayAcceptWrites() bool {
	return p.IsReady() && !p.hasUnpublishedGeneration() && !p.shard.node.AreWritesSuspended(p.shard.host.Now())
}

// HasUnflushedWrites reports whether a local log may hold a write that is not published.
func (s *Shard) HasUnflushedWrites() bool {
	return slices.ContainsFunc(s.partitions, (*partition).HasUnflushedWrites)
}

// HasUnflushedWrites implements replication.StateMachine.
func (p *partition) HasUnflushedWrites() bool {
	return p.state.HasUnpublishedWrite() || p.state.IsPublicationPending && p.state.Group.IsElected() ||
		p.mayHaveUnappliedWrite()
}

// mayHaveUnappliedWrite reads nothing from the disk. An election or an edit also leaves an unapplied entry.
func (p *partition) mayHaveUnappliedWrite() bool {
	status := p.state.Group.GetStatus()
	if status.AppliedIndex >= status.LastIndex {
		return false
	}
	storage := logstore.MemoryStorage{Group: p.state.Group.Log()}
	entries, err := storage.Entries(status.AppliedIndex+1, status.LastIndex+1, replayBatchSize)
	if err != nil || uint64(len(entries)) < status.LastIndex-status.AppliedIndex || logstore.NeedsLoad(entries) {
		return true
	}
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		kind, err := logentry.DecodeKind(entry.GetData())
		return logentry.HasData(entry) && (err != nil || kind == logentry.Writes)
	})
}

// ListPendingManifests returns the manifests from the snapshots of release 0.4.0 that the bucket may lack.
func (s *Shard) ListPendingManifests() (manifests []*format.Manifest) {
	for _, p := range s.partitions {
		if p.state.IsPublicationPending {
			manifests = append(manifests, p.state.Published)
		}
	}
	return manifests
}

// PublishPendingManifests takes the result of ListPendingManifests, and runs in any task. It needs no leader, because
// an installed snapshot is committed. It skips a manifest whose objects are lost.
func (m *Manager) PublishPendingManifests(ctx context.Context, manifests []*format.Manifest) error {
	return sched.RunConcurrently(m.node.Runtime, maxPublicationCount, len(manifests), func(index int) error {
		err := bucket.PublishPendingManifest(ctx, m.node.Runtime, m.node.Store, manifests[index])
		if errors.Is(err, bucket.ErrIncompleteFlush) {
			return nil
		}
		return err
	})
}

// SetFlushesSuspended stops or resumes the uploads, edits and deletions of all partitions, because the bucket may be
// an older copy.
func (s *Shard) SetFlushesSuspended(isSuspended bool) {
	s.manager.flushes.SetSuspended(isSuspended)
	for _, p := range s.partitions {
		p.state.Group.Wake()
	}
}
