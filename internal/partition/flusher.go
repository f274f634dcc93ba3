package partition

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// maxUploadCount bounds one partition's memtables that are uploading or waiting for an earlier one.
const maxUploadCount = 3

// lateFlushDelay is the time after the flush interval at which a flush is late, so that compactions yield.
const lateFlushDelay = 5 * time.Second

// A split flushes again, up to maxSplitRetryCount times, while it would copy more than maxSplitCopySize.
// Each flush is shorter than the one before.
const (
	maxSplitCopySize   = 2 << 20
	maxSplitRetryCount = 2
)

var errFlusherStopped = errors.New("the partition split or its leader stepped down")

// upload is the flush of one sealed memtable.
type upload struct {
	sealIndex uint64
	schedule  *pacing.Schedule
	job       *tree.Job
	// stored is set when an attempt has succeeded.
	stored *sched.Future[struct{}]
	// edit is set once the objects are stored, and editIndex once it is proposed.
	edit      *formatpb.Edit
	editIndex uint64
}

// pendingEdit is a maintainer's edit. Its result is set once the local tree contains it.
type pendingEdit struct {
	edit *formatpb.Edit
	// index is 0 until the edit is proposed.
	index       uint64
	submittedAt time.Duration
	result      *sched.Future[struct{}]
}

// flushWaiter is a flush request for the log up to index.
type flushWaiter struct {
	index  uint64
	result *sched.Future[struct{}]
	// checkNumber is 0 if a publication, and therefore a check, follows the request.
	checkNumber uint64
	requestedAt time.Duration
}

// flusher moves a leader's buffer to the bucket, for one term and one range:
//
//  1. A seal entry ends the active memtable when it is large or old.
//  2. Sealed memtables are uploaded in parallel, and their edits are proposed in log order.
//  3. The resulting manifest is stored in the bucket, and a published entry records that.
//  4. Each replica opens that manifest's tree and only then releases its buffer.
//
// Steps 2 and 3 wait for a comparison of the log with the bucket; see lineageState.
type flusher struct {
	partition *partition
	ctx       context.Context
	cancel    context.CancelFunc
	keys      *tree.KeyAllocator
	startedAt time.Duration
	// confirmedTime passes Group.GetConfirmedTime, in microseconds, to the maintenance tasks.
	confirmedTime atomic.Int64
	// supportsRelocations tells those tasks whether all members decode newestEntryVersion.
	supportsRelocations atomic.Bool
	// maintainer is nil until the maintenance has started.
	maintainer atomic.Pointer[compaction.Maintainer]

	lineage      leaderLineage
	manifestSize manifestSizeCheck

	isMaintained bool
	// isLoadDivisible is true if the last sealed memtable had no dominant session.
	isLoadDivisible bool
	// sealIndex is the index of the last proposed seal.
	sealIndex uint64
	uploads   []*upload
	edits     []*pendingEdit
	waiters   []flushWaiter

	isPublishing bool
	// storedIndex and announcedIndex are the log indexes of the last manifest that this flusher
	// stored, and of the last that it proposed as published.
	storedIndex, announcedIndex uint64

	// splitRequestedAt is 0 unless a split is requested.
	splitRequestedAt time.Duration
	splitRetryCount  int
	// firstSplitRequestAt is splitRequestedAt before any retry.
	firstSplitRequestAt time.Duration
	// awaitedRemovalTime belongs to awaitsErasureRound.
	awaitedRemovalTime int64
	isSplitting        bool
}

func newFlusher(p *partition) *flusher {
	ctx, cancel := context.WithCancel(p.manager.ctx)
	keys := tree.NewKeyAllocator(p.manifest, p.group.Term())
	keys.StartAt(p.manager.options.Runtime.Now())
	return &flusher{
		partition: p, ctx: ctx, cancel: cancel, keys: keys, startedAt: p.manager.host.Now(),
		lineage: leaderLineage{firstNumber: p.lineage.requestCheck()},
	}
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
	for _, waiter := range f.waiters {
		waiter.result.Set(struct{}{}, errFlusherStopped)
	}
}

// post runs callback on the event loop unless the flusher has stopped by then.
func (f *flusher) post(callback func()) {
	f.partition.manager.host.Post(func() {
		if f.ctx.Err() == nil {
			callback()
			f.partition.group.Wake()
		}
	})
}

func (f *flusher) advance() {
	p := f.partition
	if p.tree == nil {
		// The published manifest's index files may have been collected, once a newer manifest was stored.
		// Only a published entry for that one lets the replicas open a tree.
		if f.startPublication(); p.group.CanPropose() {
			f.proposePublished()
		}
		return
	}
	if !f.isMaintained && f.mayWriteBucket() && p.tree.Manifest().Depth == p.manifest.Depth {
		f.isMaintained = true
		f.startMaintenance()
	}
	f.releaseWaiters()
	if f.mayWriteBucket() {
		f.startUploads()
	}
	f.expediteUrgentUploads()
	f.startPublication()
	needsSeal := f.needsSeal()
	if f.isSplitting || !needsSeal && !f.hasProposal() || !p.group.CanPropose() {
		return
	}
	if needsSeal {
		f.sealIndex = p.propose(appendEntryHeader(nil, sealEntry))
	}
	if f.mayWriteBucket() {
		f.proposeEdits()
		f.proposePublished()
		f.proposeSplit()
	}
}

func (f *flusher) proposePublished() {
	if f.storedIndex > f.announcedIndex {
		f.announcedIndex = f.storedIndex
		f.partition.propose(binary.AppendUvarint(appendEntryHeader(nil, publishedEntry), f.storedIndex))
	}
}

// hasProposal is a cheap test of whether advance may have something other than a seal to propose.
func (f *flusher) hasProposal() bool {
	return len(f.uploads) > 0 || len(f.edits) > 0 || f.storedIndex > f.announcedIndex || f.splitRequestedAt != 0
}

func (f *flusher) needsSeal() bool {
	p := f.partition
	active := p.getActiveMemtable()
	if active.size == 0 || f.sealIndex > p.group.AppliedIndex() || p.writer.largeWrites.current != nil {
		return false
	}
	if active.size >= f.getSealSize() {
		return true
	}
	// While uploads are behind, more small memtables would only add store calls.
	if len(f.uploads) >= maxUploadCount || f.manifestSize.err != nil {
		return false
	}
	isRequested := len(f.waiters) > 0 && f.waiters[len(f.waiters)-1].index > active.startIndex
	isUnderPressure := p.getMemtableCount() == 1 && p.manager.isBufferUnderPressure(p.group)
	return isRequested || isUnderPressure || f.splitRequestedAt > active.firstWriteAt || p.manager.host.Now()-active.firstWriteAt >= p.manager.getFlushInterval()
}

func (f *flusher) startUploads() {
	p := f.partition
	startedIndex := p.manifest.FlushedIndex
	if len(f.uploads) > 0 {
		startedIndex = f.uploads[len(f.uploads)-1].sealIndex
	}
	for len(f.uploads) < maxUploadCount {
		table := p.findSealedMemtable(startedIndex)
		if table == nil || !f.checkManifestSize() {
			return
		}
		startedIndex = table.sealIndex
		started := &upload{sealIndex: table.sealIndex, schedule: p.manager.newFlushSchedule(table)}
		started.stored = sched.NewFuture[struct{}](p.manager.options.Runtime)
		var predecessor *sched.Future[struct{}]
		if len(f.uploads) > 0 {
			predecessor = f.uploads[len(f.uploads)-1].stored
		}
		f.uploads = append(f.uploads, started)
		manifest := p.manifest
		p.manager.startTask(func() { f.runUpload(started, predecessor, table, manifest) })
	}
}

// checkManifestSize reports whether a flush may start. Otherwise the status shows the reason as a store error.
func (f *flusher) checkManifestSize() bool {
	p := f.partition
	err := f.manifestSize.validateSize(p.manifest, p.manager.options.Trees.GetLayout().ManifestSizeLimit)
	if err != nil && p.lastStoreError == "" {
		p.recordStoreResult("flush", err)
	}
	return err == nil
}

// runUpload retries until it succeeds or the flusher stops. It runs as its own task.
func (f *flusher) runUpload(
	target *upload, predecessor *sched.Future[struct{}], table *memtable, manifest *formatpb.Manifest,
) {
	m := f.partition.manager
	if !table.isSpilled {
		isLoadDivisible := !hasDominantSession(table, pacing.NewPacer(pacing.WithSchedule(f.ctx, target.schedule)))
		f.post(func() { f.isLoadDivisible = isLoadDivisible })
	}
	for isRetry := false; ; isRetry = true {
		weight, err := f.acquireUploadSlot(predecessor, isRetry)
		if err != nil {
			return
		}
		schedule := target.schedule
		if isRetry || table.isSpilled || m.options.Runtime.Elapsed() > table.sealedAt+maxPacedFlushTime {
			schedule = m.drain.waitForStart(f.ctx, m.options.Runtime, table.size)
		}
		err = m.measureUpload(table.size, func() error { return f.attemptUpload(target, schedule, table, manifest) })
		m.uploadSlots.Release(weight)
		if err == nil {
			target.stored.Set(struct{}{}, nil)
			return
		}
		if sched.Sleep(f.ctx, m.options.Runtime, storeRetryDelay) != nil {
			return
		}
	}
}

// hasDominantSession reports whether one session has more than half of the load of a sealed memtable.
func hasDominantSession(table *memtable, pacer *pacing.Pacer) bool {
	const bytesPerCommit = 2048 // as in the controller's load
	var totalLoad, highestLoad int64
	for _, last := range table.lastRecords {
		var load int64
		for index := last; index != noRecord; index = table.records.getElement(index).previous {
			load += bytesPerCommit + int64(table.records.getElement(index).payloadSize)
			pacer.CountBytes(recordCost)
		}
		totalLoad, highestLoad = totalLoad+load, max(highestLoad, load)
	}
	return 2*highestLoad > totalLoad
}

func (f *flusher) attemptUpload(
	target *upload, schedule *pacing.Schedule, table *memtable, manifest *formatpb.Manifest,
) error {
	p := f.partition
	job := f.keys.BeginJob()
	edit, err := p.manager.writeRun(pacing.WithSchedule(f.ctx, schedule), job, p.group.Log(), table, manifest)
	f.post(func() {
		p.recordStoreResult("upload", err)
		if err == nil {
			target.job, target.edit = job, edit
		}
	})
	if err != nil {
		job.End()
	}
	return err
}

func (f *flusher) proposeEdits() {
	for _, finished := range f.uploads {
		if finished.edit == nil {
			break
		}
		if finished.editIndex == 0 {
			finished.editIndex = f.proposeMessage(editEntry, finished.edit)
		}
	}
	for _, pending := range f.edits {
		if pending.index != 0 {
			continue
		}
		if err := validateEditSize(pending.edit); err != nil {
			pending.result.Set(struct{}{}, err)
		} else {
			pending.index = f.proposeMessage(editEntry, pending.edit)
		}
	}
	f.edits = slices.DeleteFunc(f.edits, func(pending *pendingEdit) bool { return pending.index == 0 })
}

func (f *flusher) proposeMessage(kind entryKind, message interface{ MarshalVT() ([]byte, error) }) uint64 {
	body, err := message.MarshalVT()
	if err != nil {
		f.partition.manager.host.Fail(err)
	}
	data := append(appendEntryHeader(nil, kind), body...)
	edit, _ := message.(*formatpb.Edit)
	if len(edit.GetRelocations()) > 0 || edit.GetCompaction().GetOutput().GetHasSegments() {
		data[0] = newestEntryVersion
	}
	return f.partition.propose(data)
}

func (f *flusher) handleAppliedEdit(index uint64, rejection error) {
	if len(f.uploads) > 0 && f.uploads[0].editIndex == index {
		if rejection != nil {
			// Later uploads are already proposed, and would publish a history with a gap.
			f.partition.manager.host.Fail(rejection)
			return
		}
		f.uploads[0].job.End()
		f.uploads = slices.Delete(f.uploads, 0, 1)
		f.partition.manager.metrics.flushes.Inc()
	}
	f.edits = slices.DeleteFunc(f.edits, func(pending *pendingEdit) bool {
		if pending.index == index && rejection != nil {
			pending.result.Set(struct{}{}, rejection)
		}
		return pending.result.IsSet()
	})
}

func (f *flusher) startPublication() {
	p, m := f.partition, f.partition.manager
	manifest := p.manifest
	if f.isPublishing || manifest.LogIndex <= max(p.published.LogIndex, f.storedIndex) && !f.lineage.needsRepublication {
		return
	}
	// A maintainer's edit shares the manifest of the next flush, if that is due soon. The rewrite of a single
	// run does not, because an erasure can consist of many in sequence.
	isFlushDue := p.getActiveMemtable().size > 0 || len(f.uploads) > 0
	maxDelay := min(m.options.FlushInterval, m.options.Settings.Get().GetEraseSchedule().MaxPause)
	if isFlushDue && manifest.FlushedIndex == p.published.FlushedIndex && len(f.edits) > 0 &&
		len(f.edits[len(f.edits)-1].edit.GetCompaction().GetInputs()) != 1 &&
		m.host.Now()-f.edits[0].submittedAt < maxDelay {
		return
	}
	if !f.takePublicationCheck() {
		return
	}
	f.isPublishing = true
	m.startTask(func() {
		err := bucket.PublishManifest(f.ctx, m.options.Store, manifest)
		if err != nil {
			_ = sched.Sleep(f.ctx, m.options.Runtime, storeRetryDelay)
		}
		f.post(func() {
			f.isPublishing = false
			p.recordStoreResult("publish the manifest", err)
			if err == nil {
				f.storedIndex = manifest.LogIndex
				f.lineage.needsRepublication = false
			}
		})
	})
}

func (f *flusher) releaseWaiters() {
	p := f.partition
	for len(f.waiters) > 0 && f.waiters[0].index <= p.published.FlushedIndex && f.isFlushConfirmed(f.waiters[0]) {
		f.waiters[0].result.Set(struct{}{}, nil)
		f.waiters = f.waiters[1:]
	}
	for len(f.edits) > 0 && f.edits[0].index != 0 && f.edits[0].index <= p.tree.Manifest().LogIndex {
		f.edits[0].result.Set(struct{}{}, nil)
		f.edits = f.edits[1:]
	}
}

// requestFlush returns a future that is set once every applied write is published.
func (f *flusher) requestFlush() *sched.Future[struct{}] {
	p := f.partition
	active := p.getActiveMemtable()
	index := active.startIndex
	if active.size > 0 {
		index++
	} else if p.getMemtableCount() == 1 {
		index = 0
	}
	if count := len(f.waiters); count == 0 || f.waiters[count-1].index != index {
		result := sched.NewFuture[struct{}](p.manager.options.Runtime)
		waiter := flushWaiter{index: index, result: result, requestedAt: p.manager.host.Now()}
		if index <= p.published.FlushedIndex {
			waiter.checkNumber = p.lineage.requestCheck()
		}
		f.waiters = append(f.waiters, waiter)
	}
	p.group.Wake()
	return f.waiters[len(f.waiters)-1].result
}

// proposeSplit waits for the end of a flush, because every replica copies the unflushed log.
func (f *flusher) proposeSplit() {
	p := f.partition
	active := p.getActiveMemtable()
	if f.splitRequestedAt == 0 || p.getMemtableCount() > 1 || len(p.unpublished) > 0 ||
		f.sealIndex > p.group.AppliedIndex() || active.size > 0 && active.firstWriteAt < f.splitRequestedAt {
		return
	}
	membership := p.group.Membership()
	if len(membership.Members) != p.group.GetVoterCount() || p.group.HasPendingMembership() || len(p.group.GetStatus().LaggingNodeIDs) > 0 {
		return
	}
	f.firstSplitRequestAt = cmp.Or(f.firstSplitRequestAt, f.splitRequestedAt)
	if f.shouldDelaySplit() {
		return
	}
	if active.size > maxSplitCopySize && f.splitRetryCount < maxSplitRetryCount {
		f.splitRequestedAt = p.manager.host.Now()
		f.splitRetryCount++
		return
	}
	f.isSplitting = true
	f.proposeMessage(splitEntry, &rpb.Membership{Members: membership.Members})
	left, _ := format.SplitManifest(p.manifest, p.manifest.LogIndex)
	p.writer.lastHash = left.LastHash
}
