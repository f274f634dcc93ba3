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
// late PUT cannot revive what it revokes. Only its existence counts.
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

func getTombstoneKey(id uint64) string { return fmt.Sprintf("revoked/%016x", id) }

func hasTombstone(ctx context.Context, store objstore.Store, id uint64) (bool, error) {
	_, err := store.Get(ctx, getTombstoneKey(id), 0, objstore.WholeObject)
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func writeTombstone(ctx context.Context, store objstore.Store, id uint64) error {
	return store.Put(ctx, getTombstoneKey(id), []byte{formatVersion})
}

// ReadTombstone implements replication.Tombstones.
func (t *Tombstones) ReadTombstone(id uint64, onResult func(exists bool, err error)) {
	t.tasks.Go(func() error {
		exists, err := hasTombstone(t.ctx, t.store, id)
		onResult(exists, t.delayFailure(err))
		return nil
	})
}

// WriteTombstone implements replication.Tombstones.
func (t *Tombstones) WriteTombstone(id uint64, onResult func(err error)) {
	t.tasks.Go(func() error {
		onResult(t.delayFailure(writeTombstone(t.ctx, t.store, id)))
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
