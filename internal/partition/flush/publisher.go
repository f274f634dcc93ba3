package flush

import (
	"encoding/binary"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// publisher stores manifests in the bucket, one at a time, and proposes the entries that record it.
type publisher struct {
	flushTerm
	isPublishing bool
	// storedIndex and announcedIndex are the log indexes of the last manifest that it has stored, and of the
	// last that it has proposed as published.
	storedIndex, announcedIndex uint64
}

func (b *publisher) hasUnstoredManifest() bool {
	return b.state.Manifest.LogIndex > b.storedIndex &&
		(b.state.Manifest.LogIndex > b.state.Published.LogIndex || b.state.IsPublicationPending)
}

// startPublication stores the partition's manifest. onStored runs on the event loop if that succeeds.
func (b *publisher) startPublication(onStored func()) {
	manifest, isRepublication := b.state.Manifest, !b.hasUnstoredManifest()
	b.isPublishing = true
	b.node.StartTask(func() {
		err := b.storeManifest(manifest, isRepublication)
		if err != nil {
			_ = sched.Sleep(b.ctx, b.node.Runtime, timeouts.StoreRetryDelay) // post checks the context.
		}
		b.post(func() {
			b.isPublishing = false
			b.state.RecordStoreResult("publish the manifest", err)
			if err == nil {
				b.storedIndex = manifest.LogIndex
				b.service.manifestKeys.own.Store(format.GetManifestID(manifest).GetKey())
				onStored()
			}
		})
	})
}

// storeManifest writes the manifest copy last, because it is evidence that the bucket has passed the check.
func (b *publisher) storeManifest(manifest *format.Manifest, isRepublication bool) error {
	options := b.node
	if err := bucket.PublishManifest(b.ctx, options.Store, manifest); err != nil {
		return err
	}
	if !isRepublication {
		if err := b.verifyContinuity(b.ctx); err != nil {
			return err
		}
	}
	tasks := sched.NewGroup(options.Runtime, 0)
	tasks.Go(func() error { return bucket.WriteManifestCopy(b.ctx, options.Store, manifest) })
	tasks.Go(func() error { return b.verifyManifestKey(b.ctx, format.GetManifestID(manifest).GetKey()) })
	return tasks.Wait()
}

func (b *publisher) hasProposal() bool { return b.storedIndex > b.announcedIndex }

func (b *publisher) proposePublished() {
	if b.hasProposal() {
		b.announcedIndex = b.storedIndex
		b.state.Propose(binary.AppendUvarint(logentry.AppendHeader(nil, logentry.Published), b.storedIndex))
	}
}
