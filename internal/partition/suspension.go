package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxPublicationCount bounds the concurrency of PublishPendingManifests.
const maxPublicationCount = 8

// incompleteFlushRetryDelay limits the listings for an object that may never return.
const incompleteFlushRetryDelay = 5 * time.Second

// SuspendWrites refuses the node's writes for duration, and flushes the partitions that it leads.
func (m *Manager) SuspendWrites(duration time.Duration) {
	m.suspendedUntil = m.host.Now() + duration
	for _, p := range m.partitions {
		if p.flusher != nil {
			p.flusher.requestFlush()
		}
	}
}

func (p *partition) mayAcceptWrites() bool {
	return p.IsReady() && !p.hasUnpublishedGeneration() && p.manager.host.Now() >= p.manager.suspendedUntil
}

// HasUnflushedWrites reports whether a local log may hold a write that is not published.
func (m *Manager) HasUnflushedWrites() bool {
	return slices.ContainsFunc(m.partitions, func(p *partition) bool {
		status := p.group.GetStatus()
		_, hasUnpublishedWrite := p.findOldestUnpublished()
		return status.AppliedIndex < status.LastIndex || hasUnpublishedWrite ||
			p.isPublicationPending && p.group.IsElected()
	})
}

// ListPendingManifests returns the manifests from blocked leaders' snapshots that the bucket may lack.
func (m *Manager) ListPendingManifests() (manifests []*format.Manifest) {
	for _, p := range m.partitions {
		if p.isPublicationPending {
			manifests = append(manifests, p.published)
		}
	}
	return manifests
}

// PublishPendingManifests takes the result of ListPendingManifests, and runs in any task. It needs no leader, because
// an installed snapshot is committed. It skips a manifest whose objects are lost.
func (m *Manager) PublishPendingManifests(ctx context.Context, manifests []*format.Manifest) error {
	return sched.RunConcurrently(m.options.Runtime, maxPublicationCount, len(manifests), func(index int) error {
		err := bucket.PublishPendingManifest(ctx, m.options.Runtime, m.options.Store, manifests[index])
		if errors.Is(err, bucket.ErrIncompleteFlush) {
			return nil
		}
		return err
	})
}

// publishWithoutLeader publishes the manifest of a blocked leader's snapshot while no leader can. It may be the only
// reference to the writes whose entries this replica has dropped.
func (p *partition) publishWithoutLeader() {
	m, manifest := p.manager, p.published
	if !p.isPublicationPending || p.leaderlessPublication == manifest || p.group.Leader() != nil ||
		m.isFlushSuspended || !m.host.HasVerifiedWitness() {
		return
	}
	p.leaderlessPublication = manifest
	publish := func() {
		err := bucket.PublishPendingManifest(m.ctx, m.options.Runtime, m.options.Store, manifest)
		if err != nil && m.ctx.Err() == nil {
			p.logger.Warn("cannot publish the manifest of a snapshot", "error", err)
			retryDelay := storeRetryDelay
			if errors.Is(err, bucket.ErrIncompleteFlush) {
				retryDelay = incompleteFlushRetryDelay
			}
			_ = sched.Sleep(m.ctx, m.options.Runtime, retryDelay) // The event loop ends with the context.
			m.host.Post(func() { p.leaderlessPublication = nil })
		}
	}
	m.host.AfterSync(func() { m.startTask(publish) }) // The sync commits the snapshot.
}
