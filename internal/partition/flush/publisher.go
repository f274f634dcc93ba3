package flush

import (
	"encoding/binary"
	"errors"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// publisher stores manifests in the bucket, one at a time, and proposes the entries that record it.
//
// A publication is complete once its manifest was read back and copied. copySchedule says when that is needed. In
// between, the bucket still has the previous manifests and the trailers of the flushes, and the next comparison with
// the log publishes a missing manifest again.
type publisher struct {
	flushTerm
	isPublishing bool
	// storedIndex and announcedIndex are the log indexes of the last manifest that it has stored, and of the
	// last that it has proposed as published.
	storedIndex, announcedIndex uint64
	// stored has storedIndex.
	stored publication
	copies copySchedule
	// completeFlushedIndex is the flushed index of the last publication that it has completed.
	completeFlushedIndex uint64
}

func (b *publisher) hasUnstoredManifest() bool {
	return b.state.Manifest.LogIndex > b.storedIndex &&
		(b.state.Manifest.LogIndex > b.state.Published.LogIndex || b.state.IsPublicationPending)
}

// publicationSteps selects the store calls of one task.
type publicationSteps struct {
	storesManifest, isRepublication bool
	// copyKey is a result of copySchedule.selectKey.
	copyKey int
}

// startPublication stores the partition's manifest. onStored runs on the event loop if that succeeds. isAwaited is true
// if a flush request is pending.
func (b *publisher) startPublication(isAwaited bool, onStored func(hasNewFile bool)) {
	target := newPublication(b.state.Published, b.state.Manifest, b.host.Now())
	steps := publicationSteps{storesManifest: true, isRepublication: !b.hasUnstoredManifest()}
	if steps.isRepublication {
		b.copies.mainIndex, b.copies.newestIndex = 0, 0 // The bucket may have lost the copies too.
	}
	b.copies.isMainRequested = b.copies.isMainRequested || b.copies.mainIndex == 0
	steps.copyKey = b.copies.selectKey(target.id.LogIndex, isAwaited, b.host.Now())
	b.startSteps(target, steps, func(err error) {
		if err == nil {
			b.stored, b.storedIndex = target, target.id.LogIndex
			b.service.publications.own.Store(&target)
			onStored(target.newIndexKey != "")
		}
	})
}

// getLastPublication can return that of an earlier leader.
func (b *publisher) getLastPublication() publication {
	if b.stored.content == nil {
		return b.owner.lineage.observed
	}
	return b.stored
}

// completeIfDue completes the last publication. onMissing runs on the event loop if the bucket lacks it.
func (b *publisher) completeIfDue(isAwaited bool, onMissing func()) {
	target := b.getLastPublication()
	if target.id.Range != keyspace.GetRange(b.state.Manifest) {
		return // A half of a split publishes its own manifest first.
	}
	if key := b.copies.selectKey(target.id.LogIndex, isAwaited, b.host.Now()); key != noCopy {
		b.startSteps(target, publicationSteps{copyKey: key}, func(err error) {
			if errors.Is(err, errBucketOutdated) {
				onMissing()
			}
		})
	}
}

func (b *publisher) startSteps(target publication, steps publicationSteps, onFinished func(error)) {
	b.isPublishing = true
	b.node.StartTask(func() {
		err := b.runSteps(target, steps)
		if err != nil {
			_ = sched.Sleep(b.ctx, b.node.Runtime, timeouts.StoreRetryDelay) // post checks the context.
		}
		b.post(func() {
			b.isPublishing = false
			b.state.RecordStoreResult("publish the manifest", err)
			if err == nil && steps.copyKey != noCopy {
				b.copies.recordCopy(steps.copyKey, target.id.LogIndex, b.host.Now())
				b.completeFlushedIndex = target.content.FlushedIndex
			}
			onFinished(err)
		})
	})
}

// runSteps writes the manifest copy last, because it is evidence that the bucket has passed the check.
func (b *publisher) runSteps(target publication, steps publicationSteps) error {
	store := b.node.Store
	if steps.storesManifest {
		if err := bucket.PublishManifest(b.ctx, store, target.content); err != nil {
			return err
		}
	}
	if !steps.isRepublication && !b.hasNewIndexFile(b.ctx, target) {
		if err := b.verifyContinuity(b.ctx); err != nil {
			return err
		}
	}
	tasks := sched.NewGroup(b.node.Runtime, 0)
	if steps.copyKey == mainCopy {
		tasks.Go(func() error { return bucket.WriteManifestCopy(b.ctx, store, target.content) })
	} else if steps.copyKey != noCopy {
		tasks.Go(func() error { return bucket.WriteSpareManifestCopy(b.ctx, store, target.content, steps.copyKey) })
	}
	// Without a new flush, the bucket has nothing else from which a restore could rebuild the manifest.
	if steps.copyKey != noCopy || target.newIndexKey == "" {
		tasks.Go(func() error { return b.verifyManifestKey(b.ctx, target.id.GetKey()) })
	}
	return tasks.Wait()
}

func (b *publisher) hasProposal() bool { return b.storedIndex > b.announcedIndex }

func (b *publisher) proposePublished() {
	if b.hasProposal() {
		b.announcedIndex = b.storedIndex
		b.state.Propose(binary.AppendUvarint(logentry.AppendHeader(nil, logentry.Published), b.storedIndex))
	}
}
