package tree

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// unreadableGetCount is the number of failed GETs, each with its retries, after which an object is unreadable.
const unreadableGetCount = 3

// ErrUnreadable means that the store refuses one object while it serves others. The object may be intact, so
// this error never permits its deletion.
var ErrUnreadable = errors.New("the store cannot read the object")

type unreadableDetector struct {
	objstore.Store
	runs []*formatpb.Run
}

// DetectUnreadableObjects returns a Store whose Get tells ErrUnreadable from an outage, for objects of manifest.
func DetectUnreadableObjects(store objstore.Store, manifest *format.Manifest) objstore.Store {
	return unreadableDetector{store, manifest.Runs}
}

// Get implements objstore.Store. After each failure it reads an index file, which exists as long as its run.
func (d unreadableDetector) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	for getCount := 1; ; getCount++ {
		data, err := d.Store.Get(ctx, key, offset, length)
		if !objstore.MayConcernOneObject(err) || len(d.runs) == 0 {
			return data, err
		}
		probeKey := format.GetFileID(d.runs[0].File).GetIndexKey(0)
		if _, probeError := d.Store.Get(ctx, probeKey, 0, 1); probeError != nil {
			return nil, err
		}
		id, _, _ := format.ParseObjectKey(key)
		isKnown := slices.ContainsFunc(d.runs, func(run *formatpb.Run) bool { return format.IsQuarantined(run, id) })
		if isKnown || getCount == unreadableGetCount {
			return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
}
