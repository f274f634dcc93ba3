package partition

import (
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Apply implements replication.StateMachine.
func (p *partition) Apply(index uint64, data []byte) error {
	effect, err := logentry.Interpret(p.state.Group.ID(), p.state.Manifest, index, data)
	switch {
	case err != nil:
	case effect.Kind == logentry.Writes, effect.Kind == logentry.Fragment:
		err = p.applyData(index, effect.Kind, data)
	case effect.Kind == logentry.Seal:
		p.applySeal(index)
	default:
		if err = p.applyManifestEffect(index, effect); err == nil {
			p.state.RecordManifestEntry(index, data)
		}
	}
	if err != nil {
		return fmt.Errorf("apply index %d: %w", index, err)
	}
	return nil
}

// applyData adds a Writes or Fragment entry to the active memtable.
func (p *partition) applyData(index uint64, kind logentry.Kind, data []byte) (err error) {
	active, size := p.state.GetActiveMemtable(), session.EntryOverhead+int64(len(data))
	if active.Size == 0 {
		active.FirstWriteAt = p.shard.host.Now()
	}
	if kind == logentry.Writes {
		reader := logentry.NewRecordReader(data)
		for batch := &p.shard.appliedRecords; batch.ReadRecords(&reader); {
			size += active.AddRecords(index, batch)
			p.commitCount += uint64(len(batch.GetRecords()))
			p.reads.WakeWatches(batch.GetRecords())
		}
		p.state.LastVersion, err = max(p.state.LastVersion, active.LastVersion), reader.Err
		p.publishWrites(data)
	}
	active.Size += size
	p.writtenBytes += uint64(len(data))
	p.state.AddBufferedBytes(size, 0)
	switch {
	case p.writer == nil:
	case kind == logentry.Writes:
		p.writer.completeProposal(index, size)
	default:
		p.writer.largeWrites.window.completeFragment(index, p.shard.host.Now())
	}
	return err
}

func (p *partition) applySeal(index uint64) {
	sealed := p.state.GetActiveMemtable()
	sealed.SealIndex, sealed.SealedAt = index, p.shard.host.Now()
	if sealed.Size == 0 { // Only a recovery seals an empty memtable.
		sealed.FirstWriteAt = sealed.SealedAt
	}
	p.state.Memtables = append(p.state.Memtables, session.NewMemtable(index, sealed))
	p.cache.StartEarlyFill(sealed)
	p.publishProgress()
}

func (p *partition) applyManifestEffect(index uint64, effect logentry.Effect) error {
	switch {
	case effect.RightHalf != nil:
		return p.applySplit(index, effect)
	case effect.Manifest != nil:
		p.setManifest(effect.Manifest)
	case effect.Kind == logentry.Published:
		p.applyPublished(effect.PublishedIndex)
	}
	if effect.Kind == logentry.Edit {
		p.flushes.HandleAppliedEdit(index, effect.Rejection)
	}
	return nil
}

func (p *partition) setManifest(manifest *format.Manifest) {
	p.state.Manifest, p.state.Unpublished = manifest, append(p.state.Unpublished, manifest)
	p.recordManifestTime()
}

func (p *partition) applyPublished(manifestIndex uint64) {
	p.state.IsPublicationPending = p.state.IsPublicationPending && manifestIndex < p.state.Published.LogIndex
	for len(p.state.Unpublished) > 0 && p.state.Unpublished[0].LogIndex <= manifestIndex {
		p.state.Published = p.state.Unpublished[0]
		p.state.Unpublished = slices.Delete(p.state.Unpublished, 0, 1)
	}
	p.openPublishedTree()
}

// applySplit creates the right half. Both halves skip the other's sessions in the memtables from before the split.
func (p *partition) applySplit(index uint64, effect logentry.Effect) error {
	state, rightID := p.state, effect.RightHalf.FirstHash
	// The checkpoint can lag by the whole buffer, which a full disk could not hold twice.
	isUnpublished := func(table *session.Memtable) bool { return !state.IsPublished(table) }
	startIndex := state.Memtables[slices.IndexFunc(state.Memtables, isUnpublished)].StartIndex
	if err := state.Group.PrepareSplit(startIndex, index); err != nil {
		return err
	}
	p.endWatches()
	p.setManifest(effect.Manifest)
	state.Group.Split(rightID, index, effect.RightMembers, startIndex, format.EncodeManifest(state.Published))
	state.Group.BroadcastCommitIndex()
	if p.writer != nil {
		state.Logger.Info("split the partition", "right_half", fmt.Sprintf("%016x", rightID))
		p.shard.manager.leaderships.SetLeading(state.Group.ID(), state.Manifest.LastHash, true)
		p.flushes.StopTerm()
		p.flushes.StartTerm(p.writer)
	}
	return nil
}
