package rollback

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// Tombstones implements replication.Tombstones. A tombstone has one key and one content, and is never deleted, so a
// late PUT cannot revive an exclusion. Only its existence counts.
type Tombstones struct {
	ctx     context.Context
	runtime sched.Runtime
	tasks   *sched.Group
	store   objstore.Store
}

// NewTombstones returns Tombstones whose calls run in tasks until ctx is canceled.
func NewTombstones(ctx context.Context, runtime sched.Runtime, tasks *sched.Group, store objstore.Store) *Tombstones {
	return &Tombstones{ctx, runtime, tasks, store}
}

func getTombstoneKey(exclusionID uint64) string { return fmt.Sprintf("revoked/%016x", exclusionID) }

// ReadTombstone implements replication.Tombstones.
func (t *Tombstones) ReadTombstone(exclusionID uint64, onResult func(exists bool, err error)) {
	t.tasks.Go(func() error {
		_, err := t.store.Get(t.ctx, getTombstoneKey(exclusionID), 0, objstore.WholeObject)
		if errors.Is(err, objstore.ErrNotFound) {
			onResult(false, nil)
		} else {
			onResult(true, t.delayFailure(err))
		}
		return nil
	})
}

// WriteTombstone implements replication.Tombstones.
func (t *Tombstones) WriteTombstone(exclusionID uint64, onResult func(err error)) {
	t.tasks.Go(func() error {
		onResult(t.delayFailure(t.store.Put(t.ctx, getTombstoneKey(exclusionID), []byte{formatVersion})))
		return nil
	})
}

// delayFailure separates the attempts of a caller that repeats a failed call at once.
func (t *Tombstones) delayFailure(err error) error {
	if err == nil {
		return nil
	}
	return errors.Join(err, sched.Sleep(t.ctx, t.runtime, timeouts.PositionRecordInterval))
}
