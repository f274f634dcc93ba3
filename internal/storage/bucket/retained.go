package bucket

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
)

// A restore starts a partition without a readable manifest empty. Its objects then look like orphans, although they
// are the only copy of its messages. An empty marker keeps them until the operator deletes it.
const (
	retainedPrefix    = InitPrefix + "retained-"
	retainedKeyLayout = retainedPrefix + "%016x-%016x-%d"
)

// retainedRange selects the keys that were written for hashRange before generation.
type retainedRange struct {
	hashRange  keyspace.Range
	generation uint64
}

func (r retainedRange) getMarkerKey() string {
	return fmt.Sprintf(retainedKeyLayout, r.hashRange.First, r.hashRange.Last, r.generation)
}

// RetainedRanges selects the manifests and objects that are not deleted for the lack of a reference.
type RetainedRanges []retainedRange

// ListRetainedRanges makes one LIST.
func ListRetainedRanges(ctx context.Context, store objstore.Store) (ranges RetainedRanges, err error) {
	err = objstore.ListAll(ctx, store, retainedPrefix, func(object objstore.ObjectInfo) error {
		var r retainedRange
		_, err := fmt.Sscanf(object.Key, retainedKeyLayout, &r.hashRange.First, &r.hashRange.Last, &r.generation)
		if err != nil {
			return fmt.Errorf("parse the key %q: %w", object.Key, err)
		}
		ranges = append(ranges, r)
		return nil
	})
	return ranges, err
}

// ContainsWriter reports whether the keys that the partition writer wrote in generation are retained. That
// includes the ancestors of a lost partition, whose objects it may have shared.
func (ranges RetainedRanges) ContainsWriter(writer keyspace.Range, generation uint64) bool {
	return slices.ContainsFunc(ranges, func(r retainedRange) bool {
		return generation < r.generation && r.hashRange.OverlapsRange(writer)
	})
}
