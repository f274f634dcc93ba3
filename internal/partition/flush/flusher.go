package flush

import (
	"context"
	"errors"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

var ErrFlusherStopped = errors.New("the partition split or its leader stepped down")

// flushTerm is what the stages of a flusher share. Its context ends with the leader's term, a split or a blockage.
type flushTerm struct {
	owner *Replica
	// The next four fields abbreviate those of owner.
	service *Service
	state   *replica.State
	node    *replica.Node
	host    *shard.Loop

	writer Writer
	ctx    context.Context
	cancel context.CancelFunc
	keys   *tree.KeyAllocator
}

// post runs callback on the event loop unless the flusher has stopped by then.
func (t *flushTerm) post(callback func()) {
	t.host.Post(func() {
		if t.ctx.Err() == nil {
			callback()
			t.state.Group.Wake()
		}
	})
}

func (t *flushTerm) proposeMessage(kind logentry.Kind, message interface{ MarshalVT() ([]byte, error) }) uint64 {
	body, err := message.MarshalVT()
	if err != nil {
		t.host.Fail(err)
	}
	data := append(logentry.AppendHeader(nil, kind), body...)
	if edit, isEdit := message.(*formatpb.Edit); isEdit {
		data[0] = getEditVersion(edit)
	}
	return t.state.Propose(data)
}

func (t *flushTerm) proposeEdit(edit *formatpb.Edit) uint64 {
	edit.BaseLogIndex = t.state.Manifest.LogIndex
	edit.BaseAge = (t.node.Runtime.Elapsed() - t.state.ManifestAppliedAt).Microseconds()
	return t.proposeMessage(logentry.Edit, edit)
}

// flusher moves a leader's buffer to the bucket, for one term and one range:
//
//  1. sealer: a seal entry ends the active memtable when it is large or old.
//  2. uploader: sealed memtables are uploaded in parallel, and their edits are proposed in log order.
//  3. publisher: the resulting manifest is stored in the bucket, and a published entry records that.
//  4. Each replica opens that manifest's tree and only then releases its buffer.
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
	expirer     ttlExpirer
	// firstManifestIndex is the manifest's log index at the start. Maintenance of an older tree would have the range
	// from before a split, or repeat the compactions of the previous leader.
	firstManifestIndex uint64
}

func (r *Replica) newFlushTerm(writer Writer) flushTerm {
	ctx, cancel := context.WithCancel(objstore.WithPriority(r.state.Node.Context, objstore.FlushPriority))
	keys := tree.NewKeyAllocator(r.state.Manifest, r.state.Group.Term())
	keys.StartAt(r.state.Node.Runtime.Now())
	keys.StartAfter(r.lastKeys)
	r.lastKeys = keys
	return flushTerm{
		owner: r, service: r.service, state: r.state, node: r.state.Node, host: r.state.Host,
		writer: writer, ctx: ctx, cancel: cancel, keys: keys,
	}
}

func newFlusher(r *Replica, writer Writer) *flusher {
	term := r.newFlushTerm(writer)
	f := &flusher{
		flushTerm: term,
		sealer:    sealer{firstHash: r.state.Group.ID()},
		uploader:  uploader{flushTerm: term},
		publisher: publisher{flushTerm: term},
		splitter:  splitter{flushTerm: term, startedAt: term.host.Now()},
	}
	f.firstManifestIndex = r.state.Manifest.LogIndex
	f.lineage = leaderLineage{flushTerm: term, checks: &r.lineage}
	f.lineage.firstNumber = r.lineage.requestCheck()
	f.maintenance = maintenance{
		flushTerm: term, addEdit: f.edits.addEdit, confirmPublication: f.lineage.confirmPublication,
	}
	f.expirer = ttlExpirer{maintenance: &f.maintenance, hasChanged: term.node.Runtime.NewSignal()}
	f.splitter.hasCollectedAncestors = func() bool { return f.maintenance.maintainer.Load().HasCollectedAncestors() }
	return f
}

func (r *Replica) isFlushLate() bool { return r.flusher != nil && r.state.HasLateWrite() }

func (f *flusher) stop() {
	f.cancel()
	for _, pending := range f.edits {
		pending.result.Set(struct{}{}, ErrFlusherStopped)
	}
	f.requests.failAll(ErrFlusherStopped)
}

func (f *flusher) advance() {
	if f.state.Tree == nil {
		// The published manifest's index files may have been collected, once a newer manifest was stored.
		// Only a published entry for that one lets the replicas open a tree.
		f.publishIfDue()
		if f.state.Group.CanPropose() {
			f.publisher.proposePublished()
		}
		return
	}
	if !f.maintenance.isStarted && f.lineage.mayWriteBucket() &&
		f.state.Tree.Manifest().LogIndex >= f.firstManifestIndex {
		f.maintenance.startTasks()
		f.node.StartTask(f.expirer.run)
	}
	f.expirer.observeState()
	if !f.state.IsPublicationPending {
		f.requests.releaseWaiters(f.state.Published.FlushedIndex, &f.lineage, f.host.Now())
	}
	f.edits.releaseEdits(f.state.Tree.Manifest().LogIndex)
	if len(f.state.Memtables) > 1 || len(f.state.Spilled.Memtables) > 0 {
		f.updateUrgency(f.state.Group.GetQuorumLevel().Fill)
	}
	if f.lineage.mayWriteBucket() {
		f.uploader.startUploads()
	}
	f.expediteUrgentUploads()
	f.publishIfDue()
	needsSeal := f.needsSeal()
	if f.splitter.isProposed || !needsSeal && !f.hasProposal() || !f.state.Group.CanPropose() {
		return
	}
	if f.lineage.mayWriteBucket() {
		f.uploader.proposeEdits(f.proposeEdit)
		f.edits.proposeEdits(f.proposeEdit)
		f.publisher.proposePublished()
		f.splitter.proposeSplit(f.hasPendingSeal())
	}
	if needsSeal && !f.splitter.isProposed {
		f.sealer.sealIndex = f.state.Propose(logentry.AppendHeader(nil, logentry.Seal))
	}
}

// hasProposal is a cheap test of whether advance may have something other than a seal to propose.
func (f *flusher) hasProposal() bool {
	return len(f.uploader.uploads) > 0 || len(f.edits) > 0 || f.publisher.hasProposal() || f.splitter.requestedAt != 0
}

func (f *flusher) hasPendingSeal() bool { return f.sealer.sealIndex > f.state.Group.AppliedIndex() }

func (f *flusher) needsSeal() bool {
	active := f.state.GetActiveMemtable()
	if active.Size == 0 || f.hasPendingSeal() || f.writer.IsWritingFragments() {
		return false
	}
	age, splitDelay := f.host.Now()-active.FirstWriteAt, f.splitter.getSealDelay()
	hasWaiter := f.requests.hasWaiterAfter(active.StartIndex) && age >= splitDelay
	isUnderPressure := f.state.GetMemtableCount() == 1 && (f.node.Budget.GetUsage().ExceedsFill(buffer.FullFill) ||
		f.state.Group.GetQuorumLevel().ExceedsFill(buffer.FullFill))
	return f.uploader.needsEarlySeal(age, splitDelay) || f.sealer.isDue(sealConditions{
		size: active.Size, sizeLimit: f.node.GetMemtableSize(),
		age: age, ageLimit: f.node.GetFlushInterval() + splitDelay,
		isRequested: hasWaiter || isUnderPressure || f.splitter.requestedAt > active.FirstWriteAt,
		canUpload:   len(f.uploader.uploads) < MaxUploadCount && f.uploader.manifestSize.err == nil,
	})
}

func (f *flusher) publishIfDue() {
	if f.publisher.isPublishing || !f.publisher.hasUnstoredManifest() && !f.lineage.needsRepublication {
		return
	}
	isFlushDue := f.state.GetActiveMemtable().Size > 0 || len(f.uploader.uploads) > 0
	hasNewFlush := f.state.Manifest.FlushedIndex != f.state.Published.FlushedIndex || f.state.IsPublicationPending
	maxDelay := min(f.node.FlushInterval, f.node.Settings.Get().GetEraseSchedule().MaxPause)
	if isFlushDue && !hasNewFlush && f.edits.mayWaitForFlush(f.host.Now(), maxDelay) {
		return
	}
	if !f.lineage.takePublicationCheck() {
		return
	}
	f.publisher.startPublication(func() { f.lineage.needsRepublication = false })
}
