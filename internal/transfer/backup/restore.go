package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// restoreKey holds the backup's ID in the target of an unfinished restore.
const restoreKey = bucket.UnfinishedRestoreKey

// RestoreOptions configure RestoreCluster.
type RestoreOptions struct {
	CopyOptions
	// AllowsDamage completes the restore of a backup with damaged objects or outdated partitions.
	AllowsDamage bool
	// OmitsLease is the parameter of AcquireRestoreLease.
	OmitsLease bool
}

// RestoreCluster copies a backup to the empty store target, for qcommit init --restore. It holds a lease.
// It writes no cluster marker or claim, so the new cluster neither contacts nor fences the original one.
// A worker never completes the restore, and returns an empty Summary.
func RestoreCluster(
	ctx context.Context, repository, target objstore.Store, id string, options RestoreOptions, progress *Progress,
) (Summary, error) {
	releaseLease, err := AcquireRestoreLease(ctx, repository, id, options.OmitsLease)
	if err != nil {
		return Summary{}, err
	}
	defer releaseLease()
	stored, err := readRecord(ctx, repository, id)
	if err != nil {
		return Summary{}, err
	}
	if len(stored.OmittedRanges) > 0 && !options.AllowsDamage {
		return Summary{}, fmt.Errorf("backup %s lacks the partitions %v; pass --allow-missing-data to restore the "+
			"others", stored.ID, stored.OmittedRanges)
	}
	if len(stored.OutdatedPartitions) > 0 && !options.AllowsDamage {
		return Summary{}, fmt.Errorf("backup %s lacks flushed commits or deletes (%s); restore another backup, or "+
			"pass --allow-missing-data to restore that older state", stored.ID, stored.OutdatedPartitions[0])
	}
	source, err := stored.openView(ctx, repository)
	if err != nil {
		return Summary{}, err
	}
	if err := claimRestoreTarget(ctx, target, stored.ID); err != nil {
		return Summary{}, err
	}
	job := copyJob{
		target: target, options: options.CopyOptions, progress: progress,
		previous: &record{}, taskStore: newTaskStore(target, "restore-"+stored.ID),
		checkIsUnfinished: func(ctx context.Context) error { return checkRestoreIsUnfinished(ctx, target, stored.ID) },
	}
	if err := job.setReadableSource(ctx, source, job.previous); err != nil {
		return Summary{}, err
	}
	if options.IsWorker {
		return Summary{}, newTransfer(job).executeSharedTasks(ctx)
	}
	copied, err := copyCluster(ctx, job)
	if err != nil {
		return Summary{}, fmt.Errorf("%w; the restore is incomplete, and --backup %s resumes it", err, stored.ID)
	}
	stored.Problems, stored.OtherProblems, stored.RepairedKeys = copied.problems, nil, nil
	return completeRestore(ctx, repository, target, stored, options)
}

// completeRestore publishes the state of stored in target, which has its objects except stored.Problems.
func completeRestore(
	ctx context.Context, repository, target objstore.Store, stored *record, options RestoreOptions,
) (Summary, error) {
	if len(stored.Problems) > 0 {
		if _, err := readRecord(ctx, repository, stored.ID); errors.Is(err, objstore.ErrNotFound) {
			return Summary{}, fmt.Errorf("backup %s was deleted during the restore; restore another", stored.ID)
		}
	}
	if len(stored.Problems) > 0 && !options.AllowsDamage {
		return Summary{}, fmt.Errorf("backup %s has %d damaged objects, such as %s; pass --allow-missing-data "+
			"to restore the other sessions", stored.ID, len(stored.Problems), stored.Problems[0])
	}
	if err := bucket.WriteOriginID(ctx, target, cmp.Or(stored.OriginID, stored.Cluster.ClusterID)); err != nil {
		return Summary{}, err
	}
	// Only the wall clock has measured the time spent in the backup. The samples have the age of the commits before it.
	backupAge := max(0, time.Since(stored.EndTime))
	for _, manifest := range stored.manifests {
		manifest.ClockSamples = format.AgeClockSamples(manifest.ClockSamples, backupAge.Microseconds())
	}
	// The ranges are disjoint, so init refuses the target until the last manifest exists.
	if err := stored.publishState(ctx, target); err != nil {
		return Summary{}, err
	}
	if err := target.Delete(ctx, []string{restoreKey}); err != nil {
		return Summary{}, err
	}
	_ = deleteTasks(ctx, target) // The restore is complete, and a cluster ignores these keys.
	return stored.Summary, nil
}

const restoreTargetAdvice = "a restore needs a new bucket or prefix in --to"

func claimRestoreTarget(ctx context.Context, target objstore.Store, id string) error {
	// The listing comes first, because another process of the same restore can store restoreKey at any time.
	contentError := requireNoKeys(ctx, target, "", restoreTargetAdvice)
	if err := checkRestoreIsUnfinished(ctx, target, id); !errors.Is(err, errCopyFinished) {
		return err
	}
	if contentError != nil {
		return contentError
	}
	return writeJSON(ctx, target, restoreKey, id)
}

// checkRestoreIsUnfinished returns errCopyFinished if target has no unfinished restore.
func checkRestoreIsUnfinished(ctx context.Context, target objstore.Store, id string) error {
	var unfinishedID string
	switch err := readJSON(ctx, target, restoreKey, &unfinishedID); {
	case errors.Is(err, objstore.ErrNotFound):
		return errCopyFinished
	case err != nil:
		return fmt.Errorf("target: %w", err)
	case unfinishedID != id:
		return fmt.Errorf("the target has an unfinished restore of backup %s; pass that ID or another --to",
			unfinishedID)
	}
	return requireNoKeys(ctx, target, bucket.InitPrefix+"claim-", restoreTargetAdvice)
}
