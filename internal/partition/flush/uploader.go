package flush

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// MaxUploadCount bounds one partition's memtables that are uploading or waiting for an earlier one.
const MaxUploadCount = 3

// upload is the flush of one sealed memtable.
type upload struct {
	// previousIndex is the flushed index that the memtable continues.
	previousIndex, sealIndex uint64
	schedule                 *pacing.Schedule
	job                      *tree.Job
	// inflowRate is the result of estimateInflowRate.
	inflowRate float64
	// stored is set when an attempt has succeeded.
	stored *sched.Future[struct{}]
	// edit is set once the objects are stored, and editIndex once it is proposed.
	edit      *formatpb.Edit
	editIndex uint64
}

// uploader stores sealed memtables in parallel, and proposes their manifest edits in log order.
type uploader struct {
	flushTerm
	// uploads is in log order. An upload leaves it when its edit is applied.
	uploads      []*upload
	manifestSize manifestSizeCheck
	limiter      buffer.BacklogLimiter
	// isLoadDivisible is true if the last sealed memtable had no dominant session.
	isLoadDivisible bool
	// isUrgent gives late flushes the node's whole rate. The uploads' tasks read it.
	isUrgent atomic.Bool
	// isErasureAtRisk passes limiter.IsThrottling to those tasks.
	isErasureAtRisk atomic.Bool
}

// startUploads starts those of the memtables that follow the manifest.
func (u *uploader) startUploads() {
	manifest := u.state.Manifest
	startedIndex := manifest.FlushedIndex
	if len(u.uploads) > 0 {
		startedIndex = u.uploads[len(u.uploads)-1].sealIndex
	}
	for len(u.uploads) < MaxUploadCount {
		table := u.state.FindSealedMemtable(startedIndex)
		if table == nil || !u.checkManifestSize() {
			return
		}
		started := &upload{sealIndex: table.SealIndex, schedule: u.service.newFlushSchedule(table)}
		started.previousIndex, startedIndex = startedIndex, table.SealIndex
		started.inflowRate = u.service.estimateInflowRate(table)
		started.stored = sched.NewFuture[struct{}](u.node.Runtime)
		var previousStored *sched.Future[struct{}]
		if len(u.uploads) > 0 {
			previousStored = u.uploads[len(u.uploads)-1].stored
		}
		u.uploads = append(u.uploads, started)
		u.node.StartTask(func() { u.runUpload(started, previousStored, table, manifest) })
	}
}

// checkManifestSize reports whether a flush may start. Otherwise the status shows the reason as a store error.
func (u *uploader) checkManifestSize() bool {
	err := u.manifestSize.validateSize(u.state.Manifest, u.node.Trees.GetLayout().ManifestSizeLimit)
	if err != nil && u.state.LastStoreError == "" {
		u.state.RecordStoreResult("flush", err)
	}
	return err == nil
}

// runUpload retries until it succeeds or the flusher stops. It runs as its own task.
func (u *uploader) runUpload(
	target *upload, previousStored *sched.Future[struct{}], table *session.Memtable, manifest *formatpb.Manifest,
) {
	if !table.IsSpilled {
		pacer := pacing.NewPacer(pacing.WithSchedule(u.ctx, target.schedule))
		isLoadDivisible := !replica.HasDominantSession(table, pacer)
		u.post(func() { u.isLoadDivisible = isLoadDivisible })
	}
	for isRetry := false; ; isRetry = true {
		weight, err := u.acquireUploadSlot(previousStored, isRetry)
		if err != nil {
			return
		}
		schedule := target.schedule
		if isRetry || table.IsSpilled || u.node.Runtime.Elapsed() > table.SealedAt+timeouts.PacedFlush {
			schedule = u.waitForLateFlush(target, table.Size)
		} else {
			u.node.Scheduler.ChargeWork(pacing.Flush, table.Size)
		}
		err = u.measureUpload(table.Size, func(ctx context.Context) error {
			return u.attemptUpload(pacing.WithSchedule(ctx, schedule), target, table, manifest)
		})
		u.service.uploadSlots.Release(weight)
		if err == nil {
			target.stored.Set(struct{}{}, nil)
			return
		}
		if sched.Sleep(u.ctx, u.node.Runtime, timeouts.StoreRetryDelay) != nil {
			return
		}
		// Further attempts would fill the copy with orphans.
		for errors.Is(err, errBucketOutdated) && sched.Sleep(u.ctx, u.node.Runtime, timeouts.StoreRetryDelay) == nil {
			err = u.verifyContinuity(u.ctx)
		}
	}
}

func (u *uploader) attemptUpload(
	ctx context.Context, target *upload, table *session.Memtable, manifest *formatpb.Manifest,
) error {
	job := u.keys.BeginJob()
	edit, err := u.service.writeRun(ctx, job, u.state.Group.Log(), table, manifest)
	if err == nil {
		err = u.verifyEdit(u.ctx, edit, job.GetReplacements())
	}
	u.post(func() {
		u.state.RecordStoreResult("upload", err)
		if err == nil {
			edit.Flush.PreviousFlushedIndex = &target.previousIndex
			target.job, target.edit = job, edit
		}
	})
	if err != nil {
		job.End()
	}
	return err
}

// proposeEdits stops at the first unfinished upload, because a later edit would publish a history with a gap.
func (u *uploader) proposeEdits(propose func(*formatpb.Edit) (index uint64)) {
	for _, finished := range u.uploads {
		if finished.edit == nil {
			break
		}
		if finished.editIndex == 0 {
			finished.editIndex = propose(finished.edit)
		}
	}
}

func (u *uploader) handleAppliedEdit(index uint64, rejection error) {
	if len(u.uploads) == 0 || u.uploads[0].editIndex != index {
		return
	}
	if rejection != nil {
		// Later uploads are already proposed, and would publish a history with a gap.
		u.host.Fail(rejection)
		return
	}
	u.uploads[0].job.End()
	u.uploads = slices.Delete(u.uploads, 0, 1)
	u.service.metrics.flushes.Inc()
}
