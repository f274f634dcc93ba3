package format

import (
	"slices"

	"github.com/qcommit/qcommit/internal/format/formatpb"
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
