package partition

import (
	"context"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// blockedFlusher drains the log of a leader that can commit nothing, because its quorum needs a full voter:
//
//  1. It reads the unapplied entries, and seals their last memtable.
//  2. It uploads every memtable, and proposes the edits without waiting for their commit.
//  3. It offers the voter the resulting manifest as a snapshot, which commits the log. The next flusher publishes it.
//
// The voter therefore discards its entries only for a manifest whose objects are stored and hold all of them.
type blockedFlusher struct {
	flushTerm
	uploader uploader
	// tail is nil until the unapplied entries are read.
	tail *logTail
	// checkedIndex is 0, or the end of the log at the start of the last comparison with the bucket that has passed.
	checkedIndex  uint64
	isTaskRunning bool
}

// offeredFlush describes the snapshots that the blockedFlushers of one term have sent.
type offeredFlush struct {
	term, flushedIndex uint64
	// The snapshots commit the versions in (appliedVersion, lastVersion].
	appliedVersion, lastVersion uint64
	// isRecipient is keyed by replica ID.
	isRecipient map[uint64]bool
}

// SetBlocked implements replication.StateMachine.
func (p *partition) SetBlocked(isBlocked bool) {
	if !isBlocked {
		p.blockedFlusher.cancel()
		p.blockedFlusher, p.lastStoreError = nil, ""
		p.wakeAllWatches()
		return
	}
	term := p.newFlushTerm()
	p.blockedFlusher = &blockedFlusher{flushTerm: term, uploader: uploader{flushTerm: term}}
	p.blockedFlusher.uploader.isUrgent.Store(true)
}

func (f *blockedFlusher) advance() {
	p, tail := f.partition, f.tail
	switch {
	case f.isTaskRunning || !p.group.CanProposeWhileBlocked():
	case tail == nil:
		unread := p.newLogTail()
		f.startTask("read the log", unread.readEntries, func() { f.tail = unread })
	case f.checkedIndex == 0:
		f.startCheck()
	case tail.getManifest().Depth != p.manifest.Depth: // The right half of a split starts from a copy of the entries.
	case f.isSuspended():
	case !f.advanceUploads():
	case f.checkedIndex < tail.lastIndex:
		f.startCheck()
	default:
		f.offerSnapshot()
	}
}

func (f *blockedFlusher) offerSnapshot() {
	p, manifest := f.partition, f.tail.getManifest()
	encodeState := func() []byte { return format.EncodeManifest(manifest) }
	for _, recipient := range p.group.OfferSnapshot(f.tail.membershipEntry, encodeState) {
		offered := &p.offeredFlush
		if !p.hasUnreplicatedWrites() {
			*offered = offeredFlush{term: f.tail.term, appliedVersion: p.lastVersion, isRecipient: map[uint64]bool{}}
		}
		offered.flushedIndex, offered.lastVersion = manifest.FlushedIndex, manifest.LastVersion
		offered.isRecipient[recipient.ReplicaId] = true
	}
}

// advanceUploads reports whether the log has an edit for each of its writes.
func (f *blockedFlusher) advanceUploads() (isFinished bool) {
	p, tail, u := f.partition, f.tail, &f.uploader
	if tail.active.size > 0 {
		tail.lastIndex = p.propose(logentry.AppendHeader(nil, logentry.Seal))
		tail.sealMemtable(tail.lastIndex)
	}
	for len(u.uploads) > 0 && u.uploads[0].edit != nil {
		finished := u.uploads[0]
		finished.editIndex = f.proposeEdit(finished.edit)
		manifest, rejection := format.ApplyEdit(tail.getManifest(), finished.edit, finished.editIndex)
		u.handleAppliedEdit(finished.editIndex, rejection)
		if rejection != nil {
			return false
		}
		tail.lastIndex, tail.editedManifest = finished.editIndex, manifest
	}
	u.startUploads(tail.getManifest(), f.findSealedMemtable)
	return f.findSealedMemtable(tail.getManifest().FlushedIndex) == nil
}

// findSealedMemtable extends partition.findSealedMemtable to the unapplied entries.
func (f *blockedFlusher) findSealedMemtable(index uint64) *memtable {
	if table := f.partition.findSealedMemtable(index); table != nil {
		return table
	}
	position := slices.IndexFunc(f.tail.sealed, func(table *memtable) bool { return table.sealIndex > index })
	if position < 0 {
		return nil
	}
	return f.tail.sealed[position]
}

// startCheck compares the whole log with the bucket; see lineageState.
func (f *blockedFlusher) startCheck() {
	m, lineage, lastIndex := f.partition.manager, f.tail.lineage, f.tail.lastIndex
	check := func() error { return m.verifyLineage(f.ctx, lineage) }
	f.startTask("compare the log with the bucket", check, func() { f.checkedIndex = lastIndex })
}

// verifyLineage fails if the bucket has a manifest that lineage lacks, or is an older copy.
func (m *Manager) verifyLineage(ctx context.Context, lineage bucket.Lineage) error {
	result := m.compareWithBucket(ctx, lineage, true)
	if result.err != nil {
		return result.err
	}
	if mismatch := describeDivergence(lineage, result.stored) + result.gap; mismatch != "" {
		_ = sched.Sleep(ctx, m.options.Runtime, mismatchInterval) // The caller checks ctx.
		return errors.New(mismatch)
	}
	return nil
}

// startTask runs attempt outside the event loop, and then onSuccess on it. advance repeats a failed attempt.
func (f *blockedFlusher) startTask(operation string, attempt func() error, onSuccess func()) {
	m := f.partition.manager
	f.isTaskRunning = true
	m.startTask(func() {
		err := attempt()
		if err != nil {
			_ = sched.Sleep(f.ctx, m.options.Runtime, storeRetryDelay) // post checks the context.
		}
		f.post(func() {
			f.isTaskRunning = false
			f.partition.recordStoreResult(operation, err)
			if err == nil {
				onSuccess()
			}
		})
	})
}

// hasUnreplicatedWrites reports whether the writes of offeredFlush are neither published nor in a second log.
func (p *partition) hasUnreplicatedWrites() bool {
	offered := &p.offeredFlush
	return offered.term == p.group.Term() && p.published.GetFlushedIndex() < offered.flushedIndex &&
		!p.group.HasFollowerSynced(offered.flushedIndex, offered.isRecipient)
}

// checkRetry implements committedState.
func (p *partition) checkRetry(version uint64) *pb.Error {
	if version <= p.offeredFlush.appliedVersion || version > p.offeredFlush.lastVersion || !p.hasUnreplicatedWrites() {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"partition %016x has the write with this commit_id on one disk only, and has not published it", p.group.ID())
}
