package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// partitionTaskCount partitions are copied at once, each with fileTaskCount index files or runs.
	partitionTaskCount = 4
	fileTaskCount      = 16
	// maxAttemptCount bounds how often the copy of a partition continues with a newer manifest.
	maxAttemptCount = 100
	// typicalObjectSize stands for an unknown size, and maxVerificationSize is what the check of a run prefetches.
	typicalObjectSize   = 16 << 20
	maxVerificationSize = 80 << 20
)

var errCollected = errors.New("compaction has deleted objects before they were copied")

// copiedPartition is a manifest whose objects are in the target, and intact except for problems.
type copiedPartition struct {
	manifest *format.Manifest
	problems []string
}

// partitionCopier copies one partition, or its descendants if it splits meanwhile.
type partitionCopier struct {
	*transfer
	runtime sched.Runtime
	// These hold the IDs of the complete index files, and of the runs whose objects are copied or verified.
	copiedFiles, copiedRuns, trustedRuns sync.Map

	mutex sync.Mutex // guards trustedObjects
	// trustedObjects holds the data objects that the previous backup has verified.
	trustedObjects tree.ObjectSet
}

// copyCluster copies the objects of a published manifest of each partition. It neither copies nor verifies what
// the manifests in verified reference, if the target still lists that.
func copyCluster(
	ctx context.Context, source, target objstore.Store, verified []*format.Manifest, progress *Progress,
) ([]copiedPartition, error) {
	manifests, err := bucket.LoadManifests(ctx, source, format.AllHashes)
	if err != nil {
		return nil, err
	}
	progress.PartitionCount.Store(int64(len(manifests)))
	shared := &transfer{
		source: source, target: countingStore{target, progress}, memory: semaphore.NewWeighted(transferMemorySize),
	}
	results := make([][]copiedPartition, len(manifests))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionTaskCount)
	for index, manifest := range manifests {
		group.Go(func() (err error) {
			copier := &partitionCopier{transfer: shared, runtime: sched.NewSystemRuntime()}
			if err = copier.trustAncestor(ctx, manifest, verified); err == nil {
				results[index], err = copier.copyPartition(ctx, manifest, 1)
			}
			if err != nil {
				return fmt.Errorf("partition %v: %w", format.GetRange(manifest), err)
			}
			progress.FinishedPartitionCount.Add(1)
			return nil
		})
	}
	err = group.Wait()
	return slices.Concat(results...), err
}

// trustAncestor marks the content of the verified manifest whose range contains that of manifest as finished.
func (c *partitionCopier) trustAncestor(
	ctx context.Context, manifest *format.Manifest, verified []*format.Manifest,
) error {
	index := slices.IndexFunc(verified, func(candidate *format.Manifest) bool {
		return candidate.FirstHash <= manifest.FirstHash && manifest.LastHash <= candidate.LastHash
	})
	if index < 0 {
		return nil
	}
	missing, err := bucket.FindMissingObjects(ctx, c.runtime, c.target, verified[index:index+1])
	if err != nil || missing.IndexPartCount+missing.DataObjectCount > 0 {
		return err
	}
	for _, file := range format.GetIndexFiles(verified[index]) {
		c.copiedFiles.Store(format.GetFileID(file), true)
	}
	return runForEach(verified[index].Runs, func(run *formatpb.Run) error {
		c.copiedRuns.Store(format.GetFileID(run.File), true)
		c.trustedRuns.Store(format.GetFileID(run.File), true)
		return bucket.VisitRunObjects(ctx, c.runtime, c.target, run, func(object format.Object) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.trustedObjects.AddObject(object.ID, object.Size)
		})
	})
}

func (c *partitionCopier) isTrusted(id format.ObjectID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, wasAdded := c.trustedObjects.RemoveObject(id)
	return wasAdded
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
	var problems []string
	if err = c.copyManifest(ctx, manifest); err == nil {
		problems, err = c.verifyManifest(ctx, manifest)
	}
	if !errors.Is(err, errCollected) || attemptCount == maxAttemptCount {
		return []copiedPartition{{manifest, problems}}, err
	}
	successors, err := bucket.LoadManifests(ctx, c.source, format.GetRange(manifest))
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
func (c *partitionCopier) copyManifest(ctx context.Context, manifest *format.Manifest) error {
	runs := map[format.ObjectID]*formatpb.Run{}
	for _, run := range manifest.Runs {
		runs[format.GetFileID(run.File)] = run
	}
	return runForEach(format.GetIndexFiles(manifest), func(file *formatpb.IndexFile) error {
		id := format.GetFileID(file)
		err := runUnlessFinished(&c.copiedFiles, id, func() error { return c.copyIndexFile(ctx, file) })
		if errors.Is(err, objstore.ErrNotFound) {
			return errors.Join(err, c.confirmLoss(ctx, manifest, file))
		}
		if err != nil || runs[id] == nil {
			return err
		}
		return runUnlessFinished(&c.copiedRuns, id, func() error { return c.copyRunObjects(ctx, manifest, runs[id]) })
	})
}

func runUnlessFinished(finishedIDs *sync.Map, id format.ObjectID, run func() error) error {
	if _, isFinished := finishedIDs.Load(id); isFinished {
		return nil
	}
	err := run()
	if err == nil {
		finishedIDs.Store(id, true)
	}
	return err
}

// confirmLoss follows a GET of file, or of an object of its run, that found nothing. It returns errCollected unless
// the newest manifests still use file as manifest does.
func (c *partitionCopier) confirmLoss(ctx context.Context, manifest *format.Manifest, file *formatpb.IndexFile) error {
	isFile := func(other *formatpb.IndexFile) bool { return format.GetFileID(other) == format.GetFileID(file) }
	isRun := func(run *formatpb.Run) bool { return isFile(run.File) }
	successors, err := bucket.LoadManifests(ctx, c.source, format.GetRange(manifest))
	for _, successor := range successors {
		// The file of a merged run can remain for its deduplication section.
		isMerged := slices.ContainsFunc(manifest.Runs, isRun) && !slices.ContainsFunc(successor.Runs, isRun)
		if isMerged || !slices.ContainsFunc(format.GetIndexFiles(successor), isFile) {
			return errCollected
		}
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
	return errors.Join(err, group.Wait())
}

func (c *partitionCopier) verifyManifest(ctx context.Context, manifest *format.Manifest) ([]string, error) {
	var mutex sync.Mutex // guards problems
	var problems []string
	err := runForEach(manifest.Runs, func(run *formatpb.Run) error {
		if _, isTrusted := c.trustedRuns.Load(format.GetFileID(run.File)); isTrusted {
			return nil
		}
		damagedKeys, err := c.verifyAndRepairRun(ctx, manifest, run)
		mutex.Lock()
		defer mutex.Unlock()
		for key, damage := range damagedKeys {
			problems = append(problems, fmt.Sprintf("object %s: %v", key, damage))
		}
		return err
	})
	slices.Sort(problems)
	return problems, err
}

// verifyAndRepairRun copies each damaged object again, and returns the damage that remains.
func (c *partitionCopier) verifyAndRepairRun(
	ctx context.Context, manifest *format.Manifest, run *formatpb.Run,
) (damagedKeys map[string]error, err error) {
	memorySize := min(run.LiveBytes+run.File.Size, maxVerificationSize)
	verifyRun := func() (err error) {
		damagedKeys, err = bucket.VerifyRun(ctx, c.runtime, c.target, format.GetRange(manifest), run, c.isTrusted)
		return err
	}
	if err := c.runWithMemory(ctx, memorySize, verifyRun); err != nil || len(damagedKeys) == 0 {
		return nil, err
	}
	err = runForEach(slices.Collect(maps.Keys(damagedKeys)), func(key string) error {
		return c.ignoreLoss(ctx, manifest, run, c.copyObject(ctx, key, typicalObjectSize))
	})
	if err == nil {
		err = c.runWithMemory(ctx, memorySize, verifyRun)
	}
	return damagedKeys, err
}
