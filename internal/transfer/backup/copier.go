package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// partitionTaskCount partitions are copied at once, each with fileTaskCount index files or runs.
	partitionTaskCount = 4
	fileTaskCount      = 16
	// maxVerificationSize is what the check of a run prefetches.
	maxVerificationSize = 80 << 20
)

var errCollected = errors.New("compaction has deleted objects before they were copied")

// copiedPartition is a manifest whose objects are in the target, and intact except for problems.
type copiedPartition struct {
	manifest *format.Manifest
	problems []string
}

// copyResult describes a finished copy of a cluster.
type copyResult struct {
	partitions []copiedPartition
	// These are the fields of Summary with the same names.
	problems, otherProblems, repairedKeys []string
	// lastRecheckedKey is the field of record with the same name.
	lastRecheckedKey string
}

// partitionCopier copies one partition, or its descendants if it splits meanwhile.
type partitionCopier struct {
	*transfer
	runtime sched.Runtime
	// These hold the IDs of the intact index files, and of the runs whose objects are copied or verified.
	copiedFiles, copiedRuns, trustedRuns sync.Map
	// trustedObjects holds the data objects that the previous backup or a task has verified.
	trustedObjects objectSet
}

// copyCluster copies the objects of a published manifest of each partition. It neither copies nor verifies the intact
// objects of job.previous, if the target still lists them.
func copyCluster(ctx context.Context, job copyJob) (copyResult, error) {
	t := newTransfer(job)
	if err := t.executeSharedTasks(ctx); err != nil {
		return copyResult{}, err
	}
	return t.completeCopy(ctx)
}

// completeCopy is the second phase of a copy. worker.go describes the first.
func (t *transfer) completeCopy(ctx context.Context) (copyResult, error) {
	// A receipt covers the extents that its run needs, so it must not come from a newer run than the manifests have.
	listing, err := t.taskStore.listTasks(ctx, "")
	if err != nil {
		return copyResult{}, err
	}
	manifests, err := bucket.LoadManifests(ctx, t.source, keyspace.AllHashes)
	if err != nil {
		return copyResult{}, err
	}
	t.progress.PartitionCount.Store(int64(len(manifests)))
	recheck := selectRecheckedFiles(t.previous, manifests, t.options.recheckSize)
	results := make([][]copiedPartition, len(manifests))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(partitionTaskCount)
	for index, manifest := range manifests {
		group.Go(func() (err error) {
			copier := &partitionCopier{transfer: t, runtime: sched.NewSystemRuntime()}
			if err = copier.trustAncestor(groupCtx, manifest, recheck); err == nil {
				err = copier.trustReceipts(groupCtx, manifest, listing)
			}
			if err == nil {
				results[index], err = copier.copyPartition(groupCtx, manifest, 1)
			}
			if err != nil {
				return fmt.Errorf("partition %v: %w", keyspace.GetRange(manifest), err)
			}
			t.progress.FinishedPartitionCount.Add(1)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return copyResult{}, err
	}
	if err := t.verifyEarlierBackups(ctx); err != nil {
		return copyResult{}, fmt.Errorf("verify the earlier backups: %w", err)
	}
	result := t.summarizeCopy(slices.Concat(results...))
	result.lastRecheckedKey = recheck.lastKey
	return result, nil
}

func (t *transfer) summarizeCopy(partitions []copiedPartition) copyResult {
	result := copyResult{partitions: partitions}
	for _, partition := range partitions {
		result.problems = append(result.problems, partition.problems...)
	}
	isDamaged := getDamagedKeys(result.problems)
	for key, cause := range t.targetDamage.iterateCauses {
		switch {
		case isDamaged[key] || t.earlierDamage.containsKey(key):
		case t.replaced.getCause(key) != nil:
			result.repairedKeys = append(result.repairedKeys, key)
		default:
			t.earlierDamage.addCause(key, cause)
		}
	}
	for key, cause := range t.earlierDamage.iterateCauses {
		if !isDamaged[key] {
			result.otherProblems = append(result.otherProblems, "earlier backup: "+formatProblem(key, cause))
		}
	}
	for key, cause := range t.sourceDamage.iterateCauses {
		if !isDamaged[key] {
			result.otherProblems = append(result.otherProblems, "source: "+formatProblem(key, cause))
		}
	}
	return result
}

// runForEach continues after errCollected, because a newer manifest still needs most of the other elements.
func runForEach[Element any](elements []Element, run func(Element) error) error {
	group := sched.NewGroup(sched.NewSystemRuntime(), fileTaskCount)
	for _, element := range elements {
		if err := group.Err(); err == nil || errors.Is(err, errCollected) {
			group.Go(func() error { return run(element) })
		}
	}
	return group.Wait()
}

// copyPartition continues with the newest manifests of the range when the source no longer has this one's objects.
func (c *partitionCopier) copyPartition(
	ctx context.Context, manifest *format.Manifest, attemptCount int,
) (partitions []copiedPartition, err error) {
	var damage damageSet
	if err = c.copyManifest(ctx, manifest, &damage); err == nil {
		err = c.verifyManifest(ctx, manifest, &damage)
	}
	if !errors.Is(err, errCollected) || attemptCount == bucket.MaxManifestAttemptCount {
		copied := copiedPartition{manifest: manifest}
		for key, cause := range damage.iterateCauses {
			copied.problems = append(copied.problems, formatProblem(key, cause))
		}
		return []copiedPartition{copied}, err
	}
	successors, err := bucket.LoadManifests(ctx, c.source, keyspace.GetRange(manifest))
	if err != nil {
		return nil, err
	}
	for _, successor := range successors {
		copied, err := c.copyPartition(ctx, successor, attemptCount+1)
		if err != nil {
			return nil, err
		}
		partitions = append(partitions, copied...)
	}
	return partitions, nil
}

// copyManifest copies each run's index just before its objects, so that the old, stable runs make progress even
// if the recent ones are gone already.
func (c *partitionCopier) copyManifest(ctx context.Context, manifest *format.Manifest, damage *damageSet) error {
	runs := map[format.ObjectID]*formatpb.Run{}
	for _, run := range manifest.Runs {
		runs[format.GetFileID(run.File)] = run
	}
	return runForEach(format.GetIndexFiles(manifest), func(file *formatpb.IndexFile) error {
		id := format.GetFileID(file)
		runUnlessFinished := func(finishedIDs *sync.Map, run func() error) error {
			if _, isFinished := finishedIDs.Load(id); isFinished {
				return nil
			}
			err := run()
			if err == nil && !hasDamagedPart(file, damage.containsKey) {
				finishedIDs.Store(id, true)
			}
			return err
		}
		confirmLoss := func() error { return c.confirmLoss(ctx, manifest, file) }
		err := runUnlessFinished(&c.copiedFiles, func() error {
			return c.copyIndexFile(ctx, file, confirmLoss, damage)
		})
		if err != nil || runs[id] == nil {
			return err
		}
		return runUnlessFinished(&c.copiedRuns, func() error { return c.copyRunObjects(ctx, manifest, runs[id]) })
	})
}

// confirmLoss follows a GET of file, or of an object of its run, that found nothing. It returns errCollected unless
// the newest manifests still use file as manifest does.
func (c *partitionCopier) confirmLoss(ctx context.Context, manifest *format.Manifest, file *formatpb.IndexFile) error {
	successors, err := bucket.FindReplacingManifests(ctx, c.source, manifest, file)
	if len(successors) > 0 {
		return errCollected
	}
	return err
}

// ignoreLoss drops the error for a data object that the source has lost, which the verification reports.
func (c *partitionCopier) ignoreLoss(
	ctx context.Context, manifest *format.Manifest, run *formatpb.Run, err error,
) error {
	if errors.Is(err, objstore.ErrNotFound) {
		return c.confirmLoss(ctx, manifest, run.File)
	}
	return err
}

func (c *partitionCopier) copyRunObjects(ctx context.Context, manifest *format.Manifest, run *formatpb.Run) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(fileTransferCount)
	startCopy := func(key string, size int64) {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			return c.ignoreLoss(groupCtx, manifest, run, c.copyMissingObject(groupCtx, key, size))
		})
	}
	for _, object := range run.QuarantinedObjects {
		if object.CopyKey != "" {
			startCopy(object.CopyKey, max(1, object.CopiedBytes))
		}
	}
	err := bucket.VisitRunObjects(ctx, c.runtime, c.target, run, func(object format.Object) {
		if !c.isTrusted(object.ID) {
			startCopy(object.ID.GetDataKey(), object.Size)
		}
	})
	// copyIndexFile or verifyManifest reports damage of the object table.
	return errors.Join(ignoreDamage(err), group.Wait())
}

func (c *partitionCopier) verifyManifest(ctx context.Context, manifest *format.Manifest, damage *damageSet) error {
	return runForEach(manifest.Runs, func(run *formatpb.Run) error {
		_, isTrusted := c.trustedRuns.Load(format.GetFileID(run.File))
		if isTrusted || hasDamagedPart(run.File, damage.containsKey) {
			return nil
		}
		ignoreLoss := func(err error) error { return c.ignoreLoss(ctx, manifest, run, err) }
		damagedKeys, err := c.verifyAndRepairRun(ctx, manifest, run, c.isTrusted, ignoreLoss)
		for key, cause := range damagedKeys {
			damage.addCause(key, cause)
		}
		return err
	})
}

// verifyAndRepairRun returns the damage that remains. filterError receives the result of each repair.
func (t *transfer) verifyAndRepairRun(
	ctx context.Context, manifest *format.Manifest, run *formatpb.Run,
	isTrusted func(format.ObjectID) bool, filterError func(error) error,
) (damagedKeys map[string]error, err error) {
	runtime, memorySize := sched.NewSystemRuntime(), min(run.LiveBytes+run.File.Size, maxVerificationSize)
	verifyRun := func() (err error) {
		damagedKeys, err = bucket.VerifyRun(ctx, runtime, t.target, keyspace.GetRange(manifest), run, isTrusted)
		return err
	}
	if err := t.runWithMemory(ctx, memorySize, verifyRun); err != nil || len(damagedKeys) == 0 {
		return nil, err
	}
	initialDamage := damagedKeys
	err = runForEach(slices.Collect(maps.Keys(damagedKeys)), func(key string) error {
		return filterError(t.repairObject(ctx, run, key))
	})
	if err == nil {
		err = t.runWithMemory(ctx, memorySize, verifyRun)
	}
	for key, cause := range initialDamage {
		if err == nil && damagedKeys[key] == nil {
			t.targetDamage.addCause(key, cause)
			t.replaced.addCause(key, cause)
		}
	}
	return damagedKeys, err
}
