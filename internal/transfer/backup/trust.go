package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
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

// trustAncestor marks as finished the data objects that previous has verified for the range of manifest.
func (c *partitionCopier) trustAncestor(ctx context.Context, manifest *format.Manifest, previous *record) error {
	ancestor := previous.findAncestor(manifest)
	if ancestor == nil {
		return nil
	}
	var listedDamage damageSet
	if err := findListedDamage(ctx, c.target, ancestor, &listedDamage); err != nil {
		return err
	}
	wasDamaged := getDamagedKeys(previous.Problems)
	for key, cause := range listedDamage.iterateCauses {
		if !wasDamaged[key] {
			c.targetDamage.addCause(key, cause)
		}
	}
	isDamaged := func(key string) bool { return wasDamaged[key] || listedDamage.containsKey(key) }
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
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.trustedObjects.AddObject(object.ID, object.Size)
	})
	if isComplete && err == nil {
		c.copiedRuns.Store(format.GetFileID(run.File), true)
		c.trustedRuns.Store(format.GetFileID(run.File), true)
	}
	return err
}

func (c *partitionCopier) isTrusted(id format.ObjectID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, wasAdded := c.trustedObjects.RemoveObject(id)
	return wasAdded
}
