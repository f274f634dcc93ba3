package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// findAncestor returns the manifest of r whose range contains that of manifest, or nil.
func (r *record) findAncestor(manifest *format.Manifest) *format.Manifest {
	for _, candidate := range r.manifests {
		if candidate.FirstHash <= manifest.FirstHash && manifest.LastHash <= candidate.LastHash {
			return candidate
		}
	}
	return nil
}

// findListedDamage adds to damage the objects of manifest that repository does not list with their sizes, and the
// index parts that make an object table unreadable. It reads no data object.
func findListedDamage(
	ctx context.Context, repository objstore.Store, manifest *format.Manifest, damage *damageSet,
) error {
	runtime := sched.NewSystemRuntime()
	var mutex sync.Mutex // guards readable
	readable := &format.Manifest{DedupSections: manifest.DedupSections}
	err := runForEach(manifest.Runs, func(run *formatpb.Run) error {
		err := bucket.VisitRunObjects(ctx, runtime, repository, run, func(format.Object) {})
		if tree.IsDamage(err) {
			return findDamagedParts(ctx, repository, run.File, damage)
		}
		mutex.Lock()
		defer mutex.Unlock()
		readable.Runs = append(readable.Runs, run)
		return err
	})
	if err != nil {
		return err
	}
	return bucket.VisitMismatches(ctx, runtime, repository, readable, func(found tree.Mismatch) {
		damage.addCause(found.Key, fmt.Errorf("%d of its %d bytes exist", found.ListedSize, found.ExpectedSize))
	})
}

func findDamagedParts(ctx context.Context, store objstore.Store, file *formatpb.IndexFile, damage *damageSet) error {
	for partIndex := range format.GetPartCount(file) {
		_, err := tree.FetchBucketPart(ctx, store, file, partIndex)
		if ignoreDamage(err) != nil {
			return err
		}
		damage.addCause(format.GetFileID(file).GetIndexKey(partIndex), err)
	}
	return nil
}

// trustAncestor marks as finished what the previous backup has verified for the range of manifest.
func (c *partitionCopier) trustAncestor(ctx context.Context, manifest *format.Manifest, recheck indexRecheck) error {
	ancestor := c.previous.findAncestor(manifest)
	if ancestor == nil {
		return nil
	}
	var listedDamage damageSet
	if err := findListedDamage(ctx, c.target, ancestor, &listedDamage); err != nil {
		return err
	}
	wasDamaged := getDamagedKeys(c.previous.Problems)
	for key, cause := range listedDamage.iterateCauses {
		if !wasDamaged[key] {
			c.targetDamage.addCause(key, cause)
		}
	}
	isDamaged := func(key string) bool { return wasDamaged[key] || listedDamage.containsKey(key) }
	wasReported := getDamagedKeys(c.previous.OtherProblems)
	isSuspect := func(key string) bool { return isDamaged(key) || wasReported[key] }
	for _, file := range format.GetIndexFiles(ancestor) {
		if id := format.GetFileID(file); !recheck.isSelected[id] && !hasDamagedPart(file, isSuspect) {
			c.copiedFiles.Store(id, true)
		}
	}
	verifiedRuns := slices.DeleteFunc(slices.Clone(ancestor.Runs), func(run *formatpb.Run) bool {
		return hasDamagedPart(run.File, isDamaged)
	})
	return runForEach(verifiedRuns, func(run *formatpb.Run) error { return c.trustRun(ctx, run, isDamaged) })
}

func (c *partitionCopier) trustRun(ctx context.Context, run *formatpb.Run, isDamaged func(key string) bool) error {
	isComplete := true
	err := bucket.VisitRunObjects(ctx, c.runtime, c.target, run, func(object format.Object) {
		// A prune erases parts of a quarantined object, so its size proves nothing.
		if isDamaged(object.ID.GetDataKey()) || format.IsQuarantined(run, object.ID) {
			isComplete = false
			return
		}
		c.trustedObjects.addObject(object.ID, object.Size)
	})
	if isComplete && err == nil {
		c.copiedRuns.Store(format.GetFileID(run.File), true)
		c.trustedRuns.Store(format.GetFileID(run.File), true)
	}
	return err
}

func (c *partitionCopier) isTrusted(id format.ObjectID) bool {
	return c.trustedObjects.containsObject(id)
}

// trustReceipts marks as finished what tasks have verified for the range of manifest, if the target still lists it.
func (c *partitionCopier) trustReceipts(ctx context.Context, manifest *format.Manifest, listing taskListing) error {
	receipts, err := c.taskStore.loadReceipts(ctx, listing, keyspace.GetRange(manifest))
	if err != nil {
		return err
	}
	var partSizes sync.Map
	err = receipts.visitListedObjects(ctx, c.target, func(object objstore.ObjectInfo) {
		id, isData, _ := format.ParseObjectKey(object.Key)
		if !isData {
			partSizes.Store(object.Key, object.Size)
		} else if receipts.objects.containsObject(id) && receipts.objects.getSize(id) == object.Size {
			c.trustedObjects.addObject(id, object.Size)
		}
	})
	if err != nil {
		return err
	}
	return runForEach(manifest.Runs, func(run *formatpb.Run) error {
		id := format.GetFileID(run.File)
		for partIndex := range format.GetPartCount(run.File) {
			size, _ := partSizes.Load(id.GetIndexKey(partIndex))
			if !receipts.hasIndexFile[id] || size != format.GetPartSize(run.File, partIndex) {
				return nil
			}
		}
		return c.trustVerifiedIndex(ctx, run)
	})
}

// trustVerifiedIndex marks the index file of run as finished, and also the run if all its objects are trusted.
func (c *partitionCopier) trustVerifiedIndex(ctx context.Context, run *formatpb.Run) error {
	isComplete := len(run.QuarantinedObjects) == 0
	err := bucket.VisitRunObjects(ctx, c.runtime, c.target, run, func(object format.Object) {
		isComplete = isComplete && c.isTrusted(object.ID)
	})
	if err != nil {
		return ignoreDamage(err)
	}
	c.copiedFiles.Store(format.GetFileID(run.File), true)
	if isComplete {
		c.copiedRuns.Store(format.GetFileID(run.File), true)
		c.trustedRuns.Store(format.GetFileID(run.File), true)
	}
	return nil
}
