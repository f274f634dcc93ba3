package backup

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// verifyEarlierBackups adds to t.earlierDamage the damage of t.verifiedEntries that their records omit. It reads
// an object once per hash range, in the oldest backup that has it, because later ones need no other extents of it.
func (t *transfer) verifyEarlierBackups(ctx context.Context) error {
	verifiedObjects := map[keyspace.Range]*objectSet{}
	newestFirst := slices.Clone(t.verifiedEntries)
	slices.Reverse(newestFirst)
	for earlier, err := range iterateRecords(ctx, t.target, newestFirst) {
		if err != nil {
			return err
		}
		var damage damageSet
		for _, manifest := range earlier.manifests {
			hashRange := keyspace.GetRange(manifest)
			if verifiedObjects[hashRange] == nil {
				verifiedObjects[hashRange] = &objectSet{}
			}
			if err := t.verifyEarlierManifest(ctx, manifest, verifiedObjects[hashRange], &damage); err != nil {
				return err
			}
		}
		wasDamaged := getDamagedKeys(earlier.Problems)
		for key, cause := range damage.iterateCauses {
			if !wasDamaged[key] {
				t.earlierDamage.addCause(key, cause)
			}
		}
	}
	return nil
}

// verifyEarlierManifest omits the index files and data objects in verified, and adds the others to it.
func (t *transfer) verifyEarlierManifest(
	ctx context.Context, manifest *format.Manifest, verified *objectSet, damage *damageSet,
) error {
	return runForEach(format.GetIndexFiles(manifest), func(file *formatpb.IndexFile) error {
		id := format.GetFileID(file)
		if verified.containsObject(id) {
			return nil
		}
		verified.addObject(id, file.Size)
		err := findDamagedParts(ctx, t.target, file, damage)
		index := slices.IndexFunc(manifest.Runs, func(run *formatpb.Run) bool {
			return format.GetFileID(run.File) == id
		})
		if err != nil || index < 0 || hasDamagedPart(file, damage.containsKey) {
			return err
		}
		return t.verifyEarlierRun(ctx, manifest, manifest.Runs[index], verified, damage)
	})
}

func (t *transfer) verifyEarlierRun(
	ctx context.Context, manifest *format.Manifest, run *formatpb.Run, verified *objectSet, damage *damageSet,
) error {
	// The source may have collected the objects of an earlier backup.
	damagedKeys, err := t.verifyAndRepairRun(ctx, manifest, run, verified.containsObject, ignoreDamage)
	if err != nil {
		return err
	}
	for key, cause := range damagedKeys {
		damage.addCause(key, cause)
	}
	var objects []format.Object
	err = bucket.VisitRunObjects(ctx, sched.NewSystemRuntime(), t.target, run, func(object format.Object) {
		if !verified.containsObject(object.ID) && damagedKeys[object.ID.GetDataKey()] == nil {
			objects = append(objects, object)
		}
	})
	for _, object := range objects {
		verified.addObject(object.ID, object.Size)
	}
	return err
}
