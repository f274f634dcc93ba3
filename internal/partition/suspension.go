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

// ListPendingManifests returns the manifests from the snapshots of release 0.4.0 that the bucket may lack.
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
