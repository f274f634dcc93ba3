package compaction

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/bucket"
	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/format/formatpb"
	"github.com/qcommit/qcommit/internal/tree"
)

const (
	// maxOrphanCount bounds the keys that one edit adds to the delete list.
	maxOrphanCount = 4096
	// ancestorInterval is the period of the search while an ancestor's objects remain.
	ancestorInterval = 5 * time.Minute
)

// listedObject is a data object or a part of an index file.
type listedObject struct {
	key string
	id  format.ObjectID
}

// searchOrphans puts on the delete list the keys that nothing can reference again. A partition is
// responsible for every range that starts within its own: its failed or late uploads, the ancestors
// with the same first hash, and the ranges of earlier generations. The search repeats, because a PUT
// can arrive long after it timed out.
func (c *collector) searchOrphans(ctx context.Context, current *tree.Tree) error {
	now := c.options.Runtime.Elapsed()
	manifest, history := current.Manifest(), c.options.History
	// A search that an earlier maintainer scheduled does not replace this one's first search, which
	// leaves time for the uploads of the previous leader to arrive.
	isScheduled := now >= c.nextOrphanSearchAt
	if !isScheduled && (c.isSearchFailing || now < history.limitOrphanSearchTime(manifest, c.nextOrphanSearchAt)) {
		return nil
	}
	if c.isSearchFailing = true; isScheduled {
		c.nextOrphanSearchAt = now + min(collectionInterval, c.options.EraseDeadline/8) // applies after a failure
	}
	fence := c.partition.GetKeyAllocator().GetFence()
	var own []listedObject
	others := newSupersededRanges(c.options, manifest)
	ownRange := format.GetRange(manifest)
	err := bucket.ListRangeKeys(ctx, c.options.Store, format.ObjectPrefix, ownRange, func(key string) error {
		id, isData, ok := format.ParseObjectKey(key)
		switch {
		case !ok || id.Generation > manifest.Generation:
		case id.Range != format.GetRange(manifest):
			return others.addObject(ctx, key, id, isData)
		case id.Generation < manifest.Generation || format.ComparePositions(id.GetPosition(), fence) < 0:
			own = append(own, listedObject{key, id})
		}
		return nil
	})
	if err == nil {
		err = bucket.ListRangeKeys(ctx, c.options.Store, format.ManifestPrefix, ownRange, func(key string) error {
			return others.addManifest(ctx, key)
		})
	}
	if err != nil {
		return err
	}
	keys, err := c.findOwnOrphans(ctx, current, own, fence)
	if err != nil {
		return err
	}
	keys = append(keys, others.keys...)
	interval := min(orphanInterval, c.options.EraseDeadline/4)
	if others.hasNeededKeys || len(keys) >= maxOrphanCount {
		interval = min(ancestorInterval, c.options.EraseDeadline/16)
	}
	if c.isSearchFailing = false; isScheduled {
		c.nextOrphanSearchAt = c.options.Runtime.Elapsed() + interval
	}
	history.finishOrphanSearch(manifest)
	c.hasSearched.Store(true)
	if len(keys) == 0 {
		return nil
	}
	edit := format.NewEdit(manifest)
	edit.OrphanKeys = keys[:min(len(keys), maxOrphanCount)]
	if err := c.partition.CommitEdit(ctx, edit); err != nil || len(others.keys) == 0 {
		return err
	}
	// A split discards the delete list, so each one could make an ancestor's keys miss another collection.
	return c.deleteKeys(ctx, edit.OrphanKeys)
}

// findOwnOrphans commits fence before it trusts the result: an edit of a finished job could still be
// in the log, and is either in the tree afterwards or rejected.
func (c *collector) findOwnOrphans(ctx context.Context, current *tree.Tree, candidates []listedObject, fence *formatpb.KeyPosition) ([]string, error) {
	candidates, err := removeReferenced(current, candidates)
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	edit := format.NewEdit(current.Manifest())
	edit.Fence = fence
	if err := c.partition.CommitEdit(ctx, edit); err != nil {
		return nil, err
	}
	fenced, err := c.partition.AcquireTree(ctx)
	if err != nil {
		return nil, err
	}
	defer fenced.Release()
	candidates, err = removeReferenced(fenced, candidates)
	var keys []string
	for _, object := range candidates {
		keys = append(keys, object.key)
	}
	return keys, err
}

// removeReferenced drops the objects that current uses or already has on its delete list.
func removeReferenced(current *tree.Tree, objects []listedObject) ([]listedObject, error) {
	tables, err := tree.ReadObjectTables(current.GetRuns())
	if err != nil {
		return nil, err
	}
	isReferenced, isListed := map[format.ObjectID]bool{}, collectListedKeys(current.Manifest())
	for _, file := range format.GetIndexFiles(current.Manifest()) {
		isReferenced[format.GetFileID(file)] = true
	}
	for _, object := range slices.Concat(tables...) {
		isReferenced[object.ID] = true
	}
	return slices.DeleteFunc(objects, func(object listedObject) bool {
		return isReferenced[object.id] || isListed[object.key] ||
			format.IsKeptInQuarantine(current.Manifest(), object.key)
	}), nil
}

func collectListedKeys(manifest *format.Manifest) map[string]bool {
	isListed := map[string]bool{}
	for _, batch := range manifest.DeleteList {
		for _, key := range batch.Keys {
			isListed[key] = true
		}
	}
	return isListed
}
