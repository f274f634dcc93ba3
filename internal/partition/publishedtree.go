package partition

import (
	"context"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// openPublishedTree fetches the index files of the published manifest in the background.
func (p *partition) openPublishedTree() {
	if p.cancelOpen != nil || p.tree != nil && p.tree.Manifest().LogIndex == p.published.LogIndex {
		return
	}
	m, manifest := p.manager, p.published
	// The first tree alternates between two manifests. The files of the checkpoint may have been collected, and
	// during an outage the other replicas may not have those of the published one.
	if p.tree == nil && p.lastOpened == manifest {
		manifest = p.checkpoint
	}
	p.lastOpened = manifest
	ctx, cancel := context.WithCancel(pacing.WithSchedule(m.ctx, p.newDownloadSchedule()))
	p.cancelOpen = cancel
	// A replica that could lead keeps its tree until the next one is local.
	open := m.options.Trees.Open
	if p.tree == nil || p.tree.IsDownloading() {
		open = m.options.Trees.OpenInBackground
	}
	p.startCacheFill(manifest.FlushedIndex)
	fill := p.cacheFills.findLastTask(manifest.FlushedIndex)
	m.startTask(func() {
		opened, err := open(ctx, manifest)
		fill.waitOrCancel(ctx, m.getCacheFillTimeout())
		m.host.Post(func() { p.handleOpenResult(ctx, opened, err) })
	})
}

// handleOpenResult ends the attempt with ctx, and starts the next one if the tree is still not the published one.
func (p *partition) handleOpenResult(ctx context.Context, opened *tree.Tree, err error) {
	const operation = "fetch index files"
	switch m := p.manager; {
	case ctx.Err() != nil:
		if opened != nil {
			opened.Release()
		}
	case err == nil:
		p.recordStoreResult(operation, nil)
		p.installTree(opened.Manifest(), opened)
		p.restartOpen()
	case errors.Is(err, objstore.ErrNotFound) && !p.MayApply() && p.isPublished(p.memtables[0]):
		// This follower lags so far that the files of its manifest are collected, and the entries with a later one
		// wait for memory. It would never reach them while its spills are slower than the commits. So it does what
		// a snapshot does: it releases the published memtables, and has no tree until it has caught up.
		p.installTree(p.published, nil)
		p.restartOpen()
	default:
		m.startTask(func() {
			_ = sched.Sleep(ctx, m.options.Runtime, storeRetryDelay) // The callback checks ctx.
			m.host.Post(func() {
				if ctx.Err() == nil {
					p.recordStoreResult(operation, err)
					p.restartOpen()
				}
			})
		})
	}
}

func (p *partition) restartOpen() {
	p.cancelOpen()
	p.cancelOpen = nil
	p.openPublishedTree()
}

// installTree releases the part of the buffer that manifest replaces. opened is the tree of manifest, or nil.
func (p *partition) installTree(manifest *format.Manifest, opened *tree.Tree) {
	p.releaseSpilledMemtables(manifest.FlushedIndex)
	for p.memtables[0].SealIndex != 0 && p.memtables[0].SealIndex <= manifest.FlushedIndex {
		p.addBufferedBytes(-p.memtables[0].Size, 0)
		p.lastReleased = nil
		if p.flusher != nil {
			p.lastReleased = p.memtables[0]
		}
		p.memtables = slices.Delete(p.memtables, 0, 1)
	}
	if p.tree != nil || p.getBufferStartIndex() != p.group.CheckpointIndex() {
		p.group.Checkpoint(p.getBufferStartIndex(), format.EncodeManifest(manifest))
		p.checkpoint = manifest
	}
	p.replaceTree(opened)
	p.manager.updateAdmission()
	p.group.Wake()
}

// replaceTree keeps the old tree's files until the checkpoint that no longer needs them is durable.
func (p *partition) replaceTree(replacement *tree.Tree) {
	if old := p.tree; old != nil {
		p.manager.host.AfterSync(func() {
			old.Retire()
			p.manager.hasUnusedFiles = true
		})
	}
	p.tree = replacement
}
