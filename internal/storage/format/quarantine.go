package format

import (
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// GetQuarantinedObjects returns the quarantined objects of runs.
func GetQuarantinedObjects(runs ...*formatpb.Run) (objects []*formatpb.QuarantinedObject) {
	for _, run := range runs {
		objects = append(objects, run.QuarantinedObjects...)
	}
	return objects
}

// IsQuarantined reports whether the data object id of run is known to be damaged or missing.
func IsQuarantined(run *formatpb.Run, id ObjectID) bool {
	if len(run.QuarantinedObjects) == 0 {
		return false
	}
	key := id.GetDataKey()
	return slices.ContainsFunc(run.QuarantinedObjects, func(object *formatpb.QuarantinedObject) bool {
		return object.Key == key
	})
}

// IsKeptInQuarantine reports whether key is a quarantined object of manifest, or the copy of one, that
// must not be deleted.
func IsKeptInQuarantine(manifest *Manifest, key string) bool {
	isKept := func(object *formatpb.QuarantinedObject) bool {
		return object.CopyKey == key || object.Key == key && object.State != formatpb.QuarantinedObject_RELEASED
	}
	return slices.ContainsFunc(manifest.Runs, func(run *formatpb.Run) bool {
		return slices.ContainsFunc(run.QuarantinedObjects, isKept)
	})
}

// IsOwnKey reports whether the partition of manifest wrote the object key. Others may need the rest.
func IsOwnKey(manifest *Manifest, key string) bool {
	id, _, ok := ParseObjectKey(key)
	return ok && id.Range == keyspace.GetRange(manifest)
}

// NeedsRelease reports whether a corrupt object may hold removed bytes. Those of an inherited one can
// belong to another partition.
func NeedsRelease(manifest *Manifest, object *formatpb.QuarantinedObject) bool {
	return object.OldestRemovalTime != 0 || !IsOwnKey(manifest, object.Key)
}

// getPendingRemovalTime returns the oldest removal whose bytes may be in run or its corrupt objects.
func getPendingRemovalTime(run *formatpb.Run) int64 {
	oldestTime := run.OldestRemovalTime
	for _, object := range run.QuarantinedObjects {
		oldestTime = GetOlderTime(oldestTime, object.OldestRemovalTime)
	}
	return oldestTime
}

// ContainsRuns reports whether newer has every run of older, so that none of their objects was collected.
func ContainsRuns(newer, older *Manifest) bool {
	isSameRun := func(first, second *formatpb.Run) bool { return GetFileID(first.File) == GetFileID(second.File) }
	return slices.EqualFunc(newer.Runs[:min(len(newer.Runs), len(older.Runs))], older.Runs, isSameRun)
}

// ListDamagedSharedObjects returns the quarantined objects of ancestors that still exist. The keys of
// their damaged extents cannot be replaced, so only the deletion of such an object erases its messages.
func ListDamagedSharedObjects(manifest *Manifest) (ids []ObjectID) {
	for _, object := range GetQuarantinedObjects(manifest.Runs...) {
		id, _, _ := ParseObjectKey(object.Key)
		if id.Range != keyspace.GetRange(manifest) && object.State != formatpb.QuarantinedObject_MISSING {
			ids = append(ids, id)
		}
	}
	return ids
}
