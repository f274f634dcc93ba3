package bucket

import (
	"context"
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// MaxManifestAttemptCount bounds how often the verification or copy of a partition continues with a newer manifest.
const MaxManifestAttemptCount = 100

// FindReplacingManifests follows GETs of files, or of objects of their runs, that found nothing. It returns the newest
// manifests of the range if one of them no longer uses one of files as manifest does. Otherwise the objects are lost.
func FindReplacingManifests(
	ctx context.Context, store objstore.Store, manifest *format.Manifest, files ...*formatpb.IndexFile,
) ([]*format.Manifest, error) {
	if len(files) == 0 {
		return nil, nil
	}
	successors, err := LoadManifests(ctx, store, keyspace.GetRange(manifest))
	for _, file := range files {
		isFile := func(other *formatpb.IndexFile) bool { return format.GetFileID(other) == format.GetFileID(file) }
		isRun := func(run *formatpb.Run) bool { return isFile(run.File) }
		for _, successor := range successors {
			// The file of a merged run can remain for its deduplication section.
			isMerged := slices.ContainsFunc(manifest.Runs, isRun) && !slices.ContainsFunc(successor.Runs, isRun)
			if isMerged || !slices.ContainsFunc(format.GetIndexFiles(successor), isFile) {
				return successors, nil
			}
		}
	}
	return nil, err
}

// VisitRunObjects passes each readable row of the object table of run to visit. It continues after a damaged page, and
// then returns the first damage.
func VisitRunObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, run *formatpb.Run, visit func(format.Object),
) error {
	var nextIndex int64
	damage := openRemoteRun(ctx, runtime, store, run).VisitObjects(func(_ int64, object format.Object) {
		nextIndex++
		visit(object)
	})
	if !tree.IsDamage(damage) {
		return damage
	}
	// The store need not have manifests, so every missing part counts as lost.
	losses := &lossChecker{store: store, manifest: &format.Manifest{Runs: []*formatpb.Run{run}}}
	losses.isLost = map[string]bool{}
	for partIndex := range format.GetPartCount(run.File) {
		losses.isLost[format.GetFileID(run.File).GetIndexKey(partIndex)] = true
	}
	reader := openDamagedRuns(ctx, losses)[0]
	for ; nextIndex < run.ObjectCount; nextIndex++ {
		object, err := reader.ReadObject(nextIndex)
		if err == nil {
			visit(object)
		} else if !tree.IsDamage(err) {
			return err
		}
	}
	return damage
}

// VisitMismatches passes to visit each object of manifest that a listing of store lacks, or has with another size.
// It holds the whole listing, in 16 bytes per object, and so reads each object table once.
func VisitMismatches(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	manifest *format.Manifest, visit func(tree.Mismatch),
) error {
	check := tree.ListingCheck{
		Manifest: manifest, BatchSize: math.MaxInt, OnMismatch: visit,
		OpenRun: func(runIndex int) tree.RunReader {
			return openRemoteRun(ctx, runtime, store, manifest.Runs[runIndex])
		},
	}
	_, err := check.CompareWithStore(ctx, store)
	return err
}

// VerifyRun checks the index of run, and its extents in hashRange whose objects isTrusted does not select.
// It returns the first defect of each data object by key. Damage of the index is an error.
func VerifyRun(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	hashRange keyspace.Range, run *formatpb.Run, isTrusted func(format.ObjectID) bool,
) (map[string]error, error) {
	v := &verifier{runtime: runtime, store: store, isTrusted: isTrusted}
	damagedKeys := map[string]error{}
	err := v.verifyRun(ctx, hashRange, run, damagedKeys)
	return damagedKeys, err
}

// VerifyRunObjects is VerifyRun without the check of the index's structure, so it reads the index only once.
func VerifyRunObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	hashRange keyspace.Range, run *formatpb.Run, isTrusted func(format.ObjectID) bool,
) (map[string]error, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader := openRemoteRun(ctx, runtime, store, run)
	objects, err := tree.ReadObjectTables([]tree.RunReader{reader})
	if err != nil {
		return nil, err
	}
	v := &verifier{runtime: runtime, store: store, isTrusted: isTrusted}
	damagedKeys := map[string]error{}
	err = v.verifyObjects(ctx, hashRange, reader, objects[0], damagedKeys)
	return damagedKeys, err
}
