package partition

import (
	"context"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// A replica that serves downloads index files at downloadRate, for at most timeouts.PacedDownload.
const downloadRate = 16 << 20

// openPublishedTree fetches the index files of the published manifest in the background.
func (p *partition) openPublishedTree() {
	if p.cancelOpen != nil || p.state.Tree != nil && p.state.Tree.Manifest().LogIndex == p.state.Published.LogIndex {
		return
	}
	manifest := p.state.Published
	// The first tree alternates between two manifests. The files of the checkpoint may have been collected, and
	// during an outage the other replicas may not have those of the published one.
	if p.state.Tree == nil && p.lastOpened == manifest {
		manifest = p.state.Checkpoint
	}
	p.lastOpened = manifest
	ctx, cancel := context.WithCancel(pacing.WithSchedule(p.shard.node.Context, p.newDownloadSchedule()))
	p.cancelOpen = cancel
	// A replica that could lead keeps its tree until the next one is local.
	open := p.shard.node.Trees.Open
	if p.state.Tree == nil || p.state.Tree.IsDownloading() {
		open = p.shard.node.Trees.OpenInBackground
	}
	waitForFill := p.cache.StartFinalFill(manifest.FlushedIndex)
	p.shard.node.StartTask(func() {
		opened, err := open(ctx, manifest)
		waitForFill(ctx)
		p.shard.host.Post(func() { p.handleOpenResult(ctx, opened, err) })
	})
}

// handleOpenResult ends the attempt with ctx, and starts the next one if the tree is still not the published one.
func (p *partition) handleOpenResult(ctx context.Context, opened *tree.Tree, err error) {
	const operation = "fetch index files"
	switch {
	case ctx.Err() != nil:
		if opened != nil {
			opened.Release()
		}
	case err == nil:
		p.state.RecordStoreResult(operation, nil)
		p.installTree(opened.Manifest(), opened)
		p.restartOpen()
	case errors.Is(err, objstore.ErrNotFound) && !p.MayApply() && p.state.IsPublished(p.state.Memtables[0]):
		// This follower lags so far that the files of its manifest are collected, and the entries with a later one
		// wait for memory. It would never reach them while its spills are slower than the commits. So it does what
		// a snapshot does: it releases the published memtables, and has no tree until it has caught up.
		p.installTree(p.state.Published, nil)
		p.restartOpen()
	default:
		p.shard.node.StartTask(func() {
			_ = sched.Sleep(ctx, p.shard.node.Runtime, timeouts.StoreRetryDelay) // The callback checks ctx.
			p.shard.host.Post(func() {
				if ctx.Err() == nil {
					p.state.RecordStoreResult(operation, err)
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
	p.shard.spiller.ReleaseFlushedMemtables(p.state, manifest.FlushedIndex)
	for p.state.Memtables[0].SealIndex != 0 && p.state.Memtables[0].SealIndex <= manifest.FlushedIndex {
		p.state.AddBufferedBytes(-p.state.Memtables[0].Size, 0)
		p.state.LastReleased = nil
		if p.writer != nil {
			p.state.LastReleased = p.state.Memtables[0]
		}
		p.state.Memtables = slices.Delete(p.state.Memtables, 0, 1)
	}
	if p.state.Tree != nil || p.state.GetBufferStartIndex() != p.state.Group.CheckpointIndex() {
		p.state.Group.Checkpoint(p.state.GetBufferStartIndex(), format.EncodeManifest(manifest))
		p.state.Checkpoint = manifest
	}
	p.replaceTree(opened)
	p.shard.updateBudget()
	p.state.Group.Wake()
}

// replaceTree keeps the old tree's files until the checkpoint that no longer needs them is durable.
func (p *partition) replaceTree(replacement *tree.Tree) {
	if old := p.state.Tree; old != nil {
		p.shard.host.AfterSync(func() {
			old.Retire()
			p.shard.manager.hasUnusedFiles.Store(true)
		})
	}
	if p.state.Tree == nil && replacement != nil {
		p.shard.manager.treelessReplicaCount.Add(-1)
	} else if p.state.Tree != nil && replacement == nil {
		p.shard.manager.treelessReplicaCount.Add(1)
	}
	p.state.Tree = replacement
}

// newDownloadSchedule paces the download of index files only if the replica is ready and not behind.
func (p *partition) newDownloadSchedule() *pacing.Schedule {
	deadline := p.shard.host.Now() + min(timeouts.PacedDownload, p.shard.node.GetFlushInterval()/4)
	schedule := pacing.NewSchedule(p.shard.node.Runtime, downloadRate, deadline)
	if p.state.Tree == nil || p.shard.node.NeedsFullSpeed() || len(p.state.Memtables) > flush.MaxUploadCount {
		schedule.RemoveLimit()
	}
	return schedule
}
