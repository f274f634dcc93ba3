// Package partition is the state machine of one hash range: it proposes writes on the leader, and applies the log on
// every replica. Its subpackages serve the reads, flush, spill and fill the disk cache.
//
// A Manager has the state that a node's event loops share, and a Shard has the partitions of one event loop.
package partition

import (
	"context"

	"github.com/qcommit/qcommit/internal/partition/cachefill"
	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/partition/read"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// partition is the state machine of one replica. Its methods run on the event loop.
type partition struct {
	shard   *Shard
	state   *replica.State
	reads   *read.Replica
	flushes *flush.Replica
	cache   *cachefill.Replica

	// cancelOpen is not nil while a tree is being opened.
	cancelOpen context.CancelFunc
	// lastOpened is the manifest of the last attempt to open a tree.
	lastOpened *format.Manifest

	queue []queuedWrite
	// writer is nil unless the replica is leading.
	writer *writer

	commitCount, readCount, writtenBytes uint64
}

// SetLeading implements replication.StateMachine.
func (p *partition) SetLeading(isLeading bool) {
	p.shard.manager.leaderships.SetLeading(p.state.Group.ID(), p.state.Manifest.LastHash, isLeading)
	if isLeading {
		p.shard.node.LeaderCount.Add(1)
		p.writer = newWriter(p)
		p.flushes.StartTerm(p.writer)
		p.startHistoryAfterRecovery()
		return
	}
	p.shard.node.LeaderCount.Add(-1)
	p.writer.abandonProposals()
	p.flushes.StopTerm()
	p.writer, p.state.LastStoreError = nil, ""
	p.endWatches()
}

// Process implements replication.StateMachine.
func (p *partition) Process() {
	if p.writer == nil && !p.state.Group.IsBlocked() {
		p.endWatches() // A blocked leader accepts watches, and loses its leadership without SetLeading.
	}
	p.flushes.Advance()
	p.processWrites()
}

// Restore implements replication.StateMachine. The state is an encoded manifest.
func (p *partition) Restore(index uint64, state []byte) error {
	manifest, err := format.DecodeManifest(state)
	if err != nil {
		return err
	}
	p.createSkippedHalves(manifest.Depth)
	p.releaseState()
	p.state.Manifest, p.state.Published, p.state.Unpublished = manifest, manifest, nil
	p.state.IsPublicationPending = logentry.PrecedesPublication(manifest, index)
	p.recordManifestTime()
	p.state.Memtables, p.state.LastVersion = []*session.Memtable{session.NewMemtable(index, nil)}, manifest.LastVersion
	p.state.Spilled, p.state.Checkpoint = replica.NewSpilledMemtables(p.shard.node.Context), manifest
	p.cache.RequestWarming(index)
	p.openPublishedTree()
	return nil
}

func (p *partition) releaseState() {
	p.endWatches()
	if p.cancelOpen != nil {
		p.cancelOpen()
		p.cancelOpen = nil
	}
	p.cache.CancelTasks()
	p.replaceTree(nil)
	p.state.AddBufferedBytes(-p.state.BufferedBytes, -p.shard.spiller.ReleaseTables(p.state))
	p.state.LastReleased, p.state.ManifestEntries = nil, nil
}

// Close implements replication.StateMachine.
func (p *partition) Close() {
	p.releaseState()
	p.shard.removePartition(p)
	p.refuseQueue(p.shard.newNotLeaderError(p.state.Group.ID()))
}

// IsReady implements replication.StateMachine.
func (p *partition) IsReady() bool {
	return p.state.Tree != nil && !p.lacksIndex() && p.flushes.MayServe()
}

// IsLoading implements replication.LoadingStateMachine.
func (p *partition) IsLoading() bool {
	return p.state.Tree != nil && p.lacksIndex() && p.flushes.MayServe()
}

func (p *partition) lacksIndex() bool {
	return p.state.Tree.IsDownloading() || p.state.Spilled.FindDamagedTable() != nil
}

// createSkippedHalves creates the right halves of the splits between the applied manifest and depth.
func (p *partition) createSkippedHalves(depth uint32) {
	for manifest := p.state.Manifest; manifest != nil && manifest.Depth < depth; {
		left, right := format.SplitManifest(manifest, manifest.LogIndex)
		manifest = right
		if p.state.Group.ID() < right.FirstHash {
			p.state.Group.SplitEmpty(right.FirstHash, left.LogIndex+1)
			manifest = left
		}
	}
}

// GetLastChildID implements replication.StateMachine. A group's ID is its first hash.
func (p *partition) GetLastChildID() uint64 { return p.state.Manifest.GetLastHash() }

// NewChildInitializer implements replication.StateMachine.
func (p *partition) NewChildInitializer() func(replication.StateMachine) {
	inheritLineage := p.flushes.NewLineageInitializer()
	return func(child replication.StateMachine) { inheritLineage(child.(*partition).flushes) }
}

// MayApply implements replication.StateMachine. A replay can outrun the spills.
func (p *partition) MayApply() bool {
	return !p.shard.spiller.IsBehind() || len(p.state.Memtables) <= 1 ||
		p.state.Group.IsLeading()
}

// IsDrained implements replication.StateMachine.
func (p *partition) IsDrained() bool { return p.state.BufferedBytes == 0 }

// GetBufferLimit implements replication.StateMachine.
func (p *partition) GetBufferLimit() int64 { return p.shard.node.Budget.GetResidentLimit() }

// SkipReplay implements replication.StateMachine.
func (p *partition) SkipReplay() (uint64, error) {
	return p.shard.spiller.AdoptTables(p.state, p.Apply)
}
