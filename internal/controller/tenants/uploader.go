package tenants

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// uploadTarget is the zero value unless the node leads and has the committed table.
type uploadTarget struct {
	term    *term
	version uint64
	// isAwaited is set while a caller waits for the bucket.
	isAwaited bool
}

// uploader keeps the bucket's table current while this node leads the controller.
//
// It bases batches only on a snapshot of its own term. A replaced leader, which deletes only what is older than its own
// objects, therefore cannot delete that base.
type uploader struct {
	*Options
	replica *replica
	// signal wakes runUploads, which notifies uploadedSignal.
	signal, uploadedSignal sched.Signal
	target                 atomic.Pointer[uploadTarget]
	uploadedVersion        atomic.Uint64
	// initialVersion is that of the bucket after the node's start, or nil until it is known. If the log's head is
	// lower, all disks have returned to an earlier state.
	initialVersion atomic.Pointer[uint64]

	// The fields below belong to the task of runUploads.
	term *term
	// written is the last object of this term, or the zero value if the next must be a snapshot.
	written               bucket.TenantObject
	checkTime, uploadTime time.Duration
	isComplete            bool
	// listedVersion is that of the bucket at the last check, and listedTime the first check that found it.
	listedVersion uint64
	listedTime    time.Duration
}

func (u *uploader) setTarget(target uploadTarget) {
	if previous := u.target.Swap(&target); previous != nil && *previous != target {
		u.signal.Notify()
	}
}

func (u *uploader) runUploads(ctx context.Context) error {
	for ctx.Err() == nil {
		delay, err := u.takeStep(ctx)
		if err == nil {
			u.signal.Wait(ctx, delay)
		} else if ctx.Err() == nil {
			u.Logger.Warn("cannot store the tokens and policies in the bucket", "error", err)
			_ = sched.Sleep(ctx, u.Runtime, timeouts.ControlResendInterval) // The loop condition checks ctx.
		}
	}
	return nil
}

// takeStep returns the time until the next step is due.
func (u *uploader) takeStep(ctx context.Context) (time.Duration, error) {
	if u.initialVersion.Load() == nil {
		if u.Agent.GetMap().Version == 0 {
			return timeouts.ReportInterval, nil // The node has not joined, so the store is not its cluster's yet.
		}
		objects, err := bucket.ListTenantObjects(ctx, u.Store)
		if err != nil {
			return 0, err
		}
		u.initialVersion.Store(new(objects.GetVersion()))
		u.uploadedSignal.Notify()
	}
	target, now := u.target.Load(), u.Runtime.Elapsed()
	if target == nil || target.term == nil {
		return sched.NoTimeout, nil
	}
	if target.term != u.term || now >= u.checkTime {
		objects, err := bucket.ListTenantObjects(ctx, u.Store)
		if err != nil {
			return 0, err
		}
		u.isComplete = objects.IsComplete() && objects.GetVersion() >= max(u.uploadedVersion.Load(), 1)
		if version := objects.GetVersion(); u.isComplete && version <= target.version {
			if err := u.confirmUpload(ctx, version); err != nil {
				return 0, err
			}
		}
		if target.term != u.term || !u.isComplete {
			u.written = bucket.TenantObject{}
		}
		u.term, u.checkTime = target.term, now+timeouts.SettingsCheckInterval
		if err := u.pruneUnchangedTable(ctx, objects, now); err != nil {
			return 0, err
		}
	}
	switch dueTime := u.uploadTime + timeouts.TenantUploadDelay; {
	case u.isComplete && u.uploadedVersion.Load() >= target.version:
		return u.checkTime - now, nil
	case now < dueTime && !target.isAwaited:
		return dueTime - now, nil
	}
	u.uploadTime = now
	return 0, u.uploadTable(ctx)
}

// pruneUnchangedTable deletes the earlier tables once the newest of objects has been in the bucket for the history
// window. No upload may follow that would delete them.
func (u *uploader) pruneUnchangedTable(ctx context.Context, objects bucket.TenantObjects, now time.Duration) error {
	if version := objects.GetVersion(); version != u.listedVersion {
		u.listedVersion, u.listedTime = version, u.Runtime.Elapsed()
	}
	if !u.isComplete || u.listedVersion != u.uploadedVersion.Load() ||
		now-u.listedTime < u.Settings.Get().GetHistoryWindow() {
		return nil
	}
	return bucket.DeleteTenantObjects(ctx, u.Store, objects, cmp.Or(u.written, objects[len(objects)-1]))
}

func (u *uploader) confirmUpload(ctx context.Context, version uint64) error {
	if version == u.uploadedVersion.Load() {
		return nil
	} else if err := u.Store.VerifyOwner(ctx); err != nil {
		return err
	}
	u.uploadedVersion.Store(version)
	u.uploadedSignal.Notify()
	return nil
}

// uploadTable writes all changes since the term's snapshot, or a new snapshot if the history no longer has them.
func (u *uploader) uploadTable(ctx context.Context) error {
	snapshotVersion := u.written.BaseVersion
	if snapshotVersion == 0 {
		snapshotVersion = u.written.Version
	}
	var batch tenanttable.Batch
	table, batches, _ := u.replica.listBatchesSince(snapshotVersion)
	if snapshotVersion != 0 && len(batches) > 0 {
		batch = tenanttable.MergeBatches(batches)
	} else {
		batch = table.GetSnapshot()
	}
	if err := bucket.WriteTenantBatch(ctx, u.Runtime, u.Store, batch); err != nil {
		return err
	}
	u.written, u.isComplete = bucket.TenantObject{Version: batch.Version, BaseVersion: batch.BaseVersion}, true
	if err := u.confirmUpload(ctx, batch.Version); err != nil {
		return err
	}
	return bucket.PruneTenantObjects(ctx, u.Store, u.written, u.Settings.Get().GetHistoryWindow())
}

// StoreNewestTable precedes the end of the nodes' logs in a recovery from the bucket. It writes the newest table of any
// node that answers, unless store has that one.
func (s *Service) StoreNewestTable(ctx context.Context, store objstore.Store) error {
	tasks := sched.NewGroup(s.options.Runtime, 0)
	newest, _, _ := newDistributor(s.options, tasks, s.sequencer.signal).findNewestTable(ctx, timeouts.ControllerCall)
	_ = tasks.Wait() // No call returns an error.
	if err := s.replica.obtainVersion(ctx, newest.version, nil, newest.address); err != nil {
		return err
	}
	table := s.options.Current.GetTable()
	if table.GetVersion() == 0 {
		return nil
	}
	objects, err := bucket.ListTenantObjects(ctx, store)
	if err != nil || objects.GetVersion() > table.GetVersion() {
		return err
	}
	return bucket.WriteTenantBatch(ctx, s.options.Runtime, store, table.GetSnapshot())
}
