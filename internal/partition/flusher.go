package partition

import (
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// lateFlushDelay is the time after the flush interval at which a flush is late, so that compactions yield.
const lateFlushDelay = 5 * time.Second

var errFlusherStopped = errors.New("the partition split or its leader stepped down")

// flushTerm is what the stages of a flusher share. Its context ends with the leader's term, a split or a blockage.
type flushTerm struct {
	partition *partition
	ctx       context.Context
	cancel    context.CancelFunc
	keys      *tree.KeyAllocator
}

// post runs callback on the event loop unless the flusher has stopped by then.
func (t *flushTerm) post(callback func()) {
	t.partition.manager.host.Post(func() {
		if t.ctx.Err() == nil {
			callback()
			t.partition.group.Wake()
		}
	})
}

func (t *flushTerm) proposeMessage(kind logentry.Kind, message interface{ MarshalVT() ([]byte, error) }) uint64 {
	body, err := message.MarshalVT()
	if err != nil {
		t.partition.manager.host.Fail(err)
	}
	data := append(logentry.AppendHeader(nil, kind), body...)
	if edit, isEdit := message.(*formatpb.Edit); isEdit {
		data[0] = getEditVersion(edit)
	}
	return t.partition.propose(data)
}

func (t *flushTerm) proposeEdit(edit *formatpb.Edit) uint64 {
	p := t.partition
	edit.BaseLogIndex = p.manifest.LogIndex
	edit.BaseAge = (p.manager.options.Runtime.Elapsed() - p.manifestAppliedAt).Microseconds()
	return t.proposeMessage(logentry.Edit, edit)
}

// flusher moves a leader's buffer to the bucket, for one term and one range:
//
//  1. sealer: a seal entry ends the active memtable when it is large or old.
//  2. uploader: sealed memtables are uploaded in parallel, and their edits are proposed in log order.
//  3. publisher: the resulting manifest is stored in the bucket, and a published entry records that.
//  4. partition.installTree: each replica opens that manifest's tree and only then releases its buffer.
//
// Steps 2 and 3 wait for a comparison of the log with the bucket; see lineageState. The stages do not know
// each other: advance passes on what one needs of another.
type flusher struct {
	flushTerm
	sealer      sealer
	uploader    uploader
	publisher   publisher
	splitter    splitter
	edits       editQueue
	requests    flushRequests
	lineage     leaderLineage
	maintenance maintenance
	// firstManifestIndex is the manifest's log index at the start. Maintenance of an older tree would have the range
	// from before a split, or repeat the compactions of the previous leader.
	firstManifestIndex uint64
}

func (p *partition) newFlushTerm() flushTerm {
	ctx, cancel := context.WithCancel(p.manager.ctx)
	keys := tree.NewKeyAllocator(p.manifest, p.group.Term())
	keys.StartAt(p.manager.options.Runtime.Now())
	keys.StartAfter(p.lastKeys)
	p.lastKeys = keys
	return flushTerm{partition: p, ctx: ctx, cancel: cancel, keys: keys}
}

func newFlusher(p *partition) *flusher {
	term := p.newFlushTerm()
	f := &flusher{
		flushTerm: term,
		sealer:    sealer{firstHash: p.group.ID()},
		uploader:  uploader{flushTerm: term},
		publisher: publisher{flushTerm: term},
		splitter:  splitter{flushTerm: term, startedAt: p.manager.host.Now()},
	}
	f.firstManifestIndex = p.manifest.LogIndex
	f.lineage = leaderLineage{flushTerm: term, checks: &p.lineage}
	f.lineage.firstNumber = p.lineage.requestCheck()
	f.maintenance = maintenance{
		flushTerm: term, addEdit: f.edits.addEdit, confirmPublication: f.lineage.confirmPublication,
	}
	f.splitter.hasCollectedAncestors = func() bool { return f.maintenance.maintainer.Load().HasCollectedAncestors() }
	return f
}

func (p *partition) isFlushLate() bool { return p.flusher != nil && p.hasLateWrite() }

func (p *partition) hasLateWrite() bool {
	return p.getOldestUnflushedAge() > p.manager.getFlushInterval()+lateFlushDelay
}

func (f *flusher) stop() {
	f.cancel()
	for _, pending := range f.edits {
		pending.result.Set(struct{}{}, errFlusherStopped)
	}
	f.requests.failAll(errFlusherStopped)
}

func (f *flusher) advance() {
	p := f.partition
	if p.tree == nil {
		// The published manifest's index files may have been collected, once a newer manifest was stored.
		// Only a published entry for that one lets the replicas open a tree.
		f.publishIfDue()
		if p.group.CanPropose() {
			f.publisher.proposePublished()
		}
		return
	}
	if !f.maintenance.isStarted && f.lineage.mayWriteBucket() && p.tree.Manifest().LogIndex >= f.firstManifestIndex {
		f.maintenance.startTasks()
	}
	if !p.isPublicationPending {
		f.requests.releaseWaiters(p.published.FlushedIndex, &f.lineage, p.manager.host.Now())
	}
	f.edits.releaseEdits(p.tree.Manifest().LogIndex)
	if len(p.memtables) > 1 || len(p.backlog.memtables) > 0 {
		f.updateUrgency(p.group.GetQuorumLevel().Fill)
	}
	if f.lineage.mayWriteBucket() {
		f.uploader.startUploads()
	}
	f.expediteUrgentUploads()
	f.publishIfDue()
	needsSeal := f.needsSeal()
	if f.splitter.isProposed || !needsSeal && !f.hasProposal() || !p.group.CanPropose() {
		return
	}
	if f.lineage.mayWriteBucket() {
		f.uploader.proposeEdits(f.proposeEdit)
		f.edits.proposeEdits(f.proposeEdit)
		f.publisher.proposePublished()
		f.splitter.proposeSplit(f.hasPendingSeal())
	}
	if needsSeal && !f.splitter.isProposed {
		f.sealer.sealIndex = p.propose(logentry.AppendHeader(nil, logentry.Seal))
	}
}

// hasProposal is a cheap test of whether advance may have something other than a seal to propose.
func (f *flusher) hasProposal() bool {
	return len(f.uploader.uploads) > 0 || len(f.edits) > 0 || f.publisher.hasProposal() || f.splitter.requestedAt != 0
}

func (f *flusher) hasPendingSeal() bool { return f.sealer.sealIndex > f.partition.group.AppliedIndex() }

func (f *flusher) needsSeal() bool {
	p, m := f.partition, f.partition.manager
	active := p.getActiveMemtable()
	if active.Size == 0 || f.hasPendingSeal() || p.writer.largeWrites.current != nil {
		return false
	}
	age, splitDelay := m.host.Now()-active.FirstWriteAt, f.splitter.getSealDelay()
	hasWaiter := f.requests.hasWaiterAfter(active.StartIndex) && age >= splitDelay
	isUnderPressure := p.getMemtableCount() == 1 && m.isBufferUnderPressure(p.group)
	return f.uploader.needsEarlySeal(age, splitDelay) || f.sealer.isDue(sealConditions{
		size: active.Size, sizeLimit: m.getMemtableSize(),
		age: age, ageLimit: m.getFlushInterval() + splitDelay,
		isRequested: hasWaiter || isUnderPressure || f.splitter.requestedAt > active.FirstWriteAt,
		canUpload:   len(f.uploader.uploads) < maxUploadCount && f.uploader.manifestSize.err == nil,
	})
}

func (f *flusher) publishIfDue() {
	p, m := f.partition, f.partition.manager
	if f.publisher.isPublishing || !f.publisher.hasUnstoredManifest() && !f.lineage.needsRepublication {
		return
	}
	isFlushDue := p.getActiveMemtable().Size > 0 || len(f.uploader.uploads) > 0
	hasNewFlush := p.manifest.FlushedIndex != p.published.FlushedIndex || p.isPublicationPending
	maxDelay := min(m.options.FlushInterval, m.options.Settings.Get().GetEraseSchedule().MaxPause)
	if isFlushDue && !hasNewFlush && f.edits.mayWaitForFlush(m.host.Now(), maxDelay) {
		return
	}
	if !f.lineage.takePublicationCheck() {
		return
	}
	f.publisher.startPublication(func() { f.lineage.needsRepublication = false })
}

func (f *flusher) handleAppliedEdit(index uint64, rejection error) {
	f.uploader.handleAppliedEdit(index, rejection)
	f.edits.handleAppliedEdit(index, rejection)
}
