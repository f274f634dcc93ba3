package compaction

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// ancestorInterval is the period of the search while an ancestor's objects remain.
const ancestorInterval = 5 * time.Minute

// searchOrphans puts on the delete list the keys that nothing can reference again. A partition is
// responsible for every range that starts within its own: its failed or late uploads, the ancestors
// with the same first hash, and the ranges of earlier generations. The search repeats, because a PUT
// can arrive long after it timed out.
func (c *collector) searchOrphans(ctx context.Context, current *tree.Tree) (err error) {
	now := c.options.Runtime.Elapsed()
	manifest, history := current.Manifest(), c.options.History
	if isDeleteListFull(manifest, c.options.Trees.GetLayout()) {
		return nil
	}
	// A search that an earlier maintainer scheduled does not replace this one's first search, which
	// leaves time for the uploads of the previous leader to arrive.
	isScheduled := now >= c.nextOrphanSearchAt
	if !isScheduled && (c.isSearchFailing || now < history.limitDueTime(manifest, orphanSearch, c.nextOrphanSearchAt)) {
		return nil
	}
	c.isSearchFailing = true
	if isScheduled {
		c.nextOrphanSearchAt = now + min(collectionInterval, c.options.schedule.JobDuration) // applies after a failure
	}
	fence := c.partition.GetKeyAllocator().GetFence()
	own := newReferenceFilter(current, c.options.Trees.GetLayout().ListingBatchSize)
	others := newSupersededRanges(c.options, manifest)
	if err := c.listKeys(ctx, own, others, fence); err != nil {
		return err
	}
	// Erasures wait for an ancestor's keys, so those do not wait for the fence, which takes one more publication.
	// Their edit has the fence instead, so no own key is deferred by more than one search.
	edit, defersOwnKeys := format.NewEdit(manifest), len(others.keys) > 0
	if err := own.finishBatch(); err != nil {
		return err
	}
	ownKeys := own.listFencedKeys()
	if needsFence := len(ownKeys) < len(own.keys); needsFence && defersOwnKeys {
		edit.Fence = fence
	} else if needsFence {
		ownKeys, err = c.findOwnOrphans(ctx, own, fence)
	}
	if err != nil {
		return err
	}
	keys := slices.Concat(others.keys, ownKeys)
	edit.OrphanKeys = keys[:min(len(keys), maxOrphanCount)]
	// An orphan can hold removed bytes, so the next search and its deletes must end within the stage too.
	interval := min(orphanInterval, c.options.schedule.CollectionStage-c.options.schedule.JobDuration)
	if others.hasNeededKeys || others.hasNeededDedupFiles || own.isFull() || len(keys) >= maxOrphanCount ||
		c.hasRetainedObjects.Load() {
		interval = min(ancestorInterval, c.options.schedule.CheckInterval)
	} else if defersOwnKeys {
		interval = 0
	}
	c.isSearchFailing = false
	if isScheduled {
		c.nextOrphanSearchAt = c.options.Runtime.Elapsed() + interval
	}
	history.clearDueTime(manifest, orphanSearch)
	c.hasSearched.Store(true)
	c.hasCollectedAncestors.Store(!others.hasNeededKeys && len(others.keys) == 0)
	if err := c.collectOrphans(ctx, edit, others.keys); err != nil {
		return err
	}
	c.hasCollectedAncestors.Store(!others.hasNeededKeys)
	if others.retentionCause != nil {
		return others.retentionCause // The search counts as failed, so that the erasures remain pending.
	}
	c.searchedAt.Store(int64(c.options.Runtime.Elapsed()))
	if len(keys) < maxOrphanCount {
		c.oldestAncestor.Store(new(others.oldestAncestor))
	}
	return nil
}

// listKeys passes the partition's keys from before fence to own, and those of superseded ranges to others.
func (c *collector) listKeys(
	ctx context.Context, own *referenceFilter, others *supersededRanges, fence *formatpb.KeyPosition,
) error {
	manifest := own.current.Manifest()
	ownRange := keyspace.GetRange(manifest)
	retained, err := c.listRetainedRanges(ctx, manifest)
	if err != nil {
		return err
	}
	hasRetainedObjects := false
	err = bucket.ListRangeKeys(ctx, c.options.Store, format.ObjectPrefix, ownRange, func(key string) error {
		id, isData, ok := format.ParseObjectKey(key)
		switch {
		case !ok || id.Generation > manifest.Generation:
		case retained.ContainsWriter(id.Range, id.Generation):
			hasRetainedObjects = true
		case id.Range != keyspace.GetRange(manifest):
			return others.addObject(ctx, key, id, isData)
		case id.Generation < manifest.Generation || format.ComparePositions(id.GetPosition(), fence) < 0:
			return own.addObject(key, id, isData)
		}
		return nil
	})
	if err == nil {
		c.hasRetainedObjects.Store(hasRetainedObjects)
		err = others.finishBatch(ctx)
	}
	if err == nil {
		err = bucket.ListRangeKeys(ctx, c.options.Store, format.ManifestPrefix, ownRange, func(key string) error {
			return others.addManifest(ctx, key, retained)
		})
	}
	return err
}

// collectOrphans commits edit unless it has no orphans, and then deletes ancestorKeys, which are among them.
func (c *collector) collectOrphans(ctx context.Context, edit *formatpb.Edit, ancestorKeys []string) error {
	if len(edit.OrphanKeys) == 0 {
		return nil
	}
	if err := c.partition.CommitEdit(ctx, edit); err != nil {
		return err
	}
	// A split discards the delete list, so each one could make an ancestor's keys miss another collection.
	return c.deleteKeys(ctx, ancestorKeys)
}

// findOwnOrphans commits fence before it trusts candidates: an edit of a finished job could still be
// in the log, and is either in the tree afterwards or rejected.
func (c *collector) findOwnOrphans(
	ctx context.Context, candidates *referenceFilter, fence *formatpb.KeyPosition,
) ([]string, error) {
	edit := format.NewEdit(candidates.current.Manifest())
	edit.Fence = fence
	if err := c.partition.CommitEdit(ctx, edit); err != nil {
		return nil, err
	}
	fenced, err := c.partition.AcquireTree(ctx)
	if err != nil {
		return nil, err
	}
	defer fenced.Release()
	orphans := newReferenceFilter(fenced, candidates.batchSize)
	for _, key := range candidates.keys {
		id, isData, _ := format.ParseObjectKey(key)
		if err := orphans.addObject(key, id, isData); err != nil {
			return nil, err
		}
	}
	err = orphans.finishBatch()
	return orphans.keys, err
}

// referenceFilter collects up to maxOrphanCount keys that a tree neither uses nor has on its delete list.
type referenceFilter struct {
	current     *tree.Tree
	isIndexFile map[format.ObjectID]bool
	isListed    map[string]bool
	// batch holds the data objects that await their comparison with the object tables.
	batch     tree.ObjectSet
	batchSize int
	keys      []string
}

func newReferenceFilter(current *tree.Tree, batchSize int) *referenceFilter {
	f := &referenceFilter{current: current, batchSize: batchSize, isIndexFile: map[format.ObjectID]bool{}}
	f.isListed = collectListedKeys(current.Manifest())
	for _, file := range format.GetIndexFiles(current.Manifest()) {
		f.isIndexFile[format.GetFileID(file)] = true
	}
	return f
}

func (f *referenceFilter) isFull() bool { return len(f.keys) == maxOrphanCount }

func (f *referenceFilter) addObject(key string, id format.ObjectID, isData bool) error {
	if !isData && !f.isIndexFile[id] {
		f.addUnreferencedKey(key)
	} else if isData && !f.isFull() {
		f.batch.AddObject(id, 0)
	}
	if f.batch.GetAddedCount() < f.batchSize {
		return nil
	}
	return f.finishBatch()
}

func (f *referenceFilter) addUnreferencedKey(key string) {
	if !f.isFull() && !f.isListed[key] && !format.IsKeptInQuarantine(f.current.Manifest(), key) {
		f.keys = append(f.keys, key)
	}
}

func (f *referenceFilter) finishBatch() error {
	if f.batch.GetAddedCount() == 0 {
		return nil
	}
	removeObject := func(_ int64, object format.Object) { f.batch.RemoveObject(object.ID) }
	for index := range f.current.Manifest().Runs {
		if err := f.current.OpenRun(index).VisitObjects(removeObject); err != nil {
			return err
		}
	}
	for id := range f.batch.IterateIDs() {
		f.addUnreferencedKey(id.GetDataKey())
	}
	f.batch = tree.ObjectSet{}
	return nil
}

// listFencedKeys returns the keys that no later edit of the tree can add.
func (f *referenceFilter) listFencedKeys() []string {
	manifest := f.current.Manifest()
	return slices.DeleteFunc(slices.Clone(f.keys), func(key string) bool {
		id, _, _ := format.ParseObjectKey(key)
		return id.Generation == manifest.Generation && format.ComparePositions(id.GetPosition(), manifest.Fence) >= 0
	})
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
