package compaction

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// collectionInterval batches the deletes and the edits of a busy partition.
	collectionInterval = time.Minute
	// A partition whose flushes are small waits for collectedManifestCount manifests, up to maxCollectionInterval.
	collectedManifestCount = 16
	maxCollectionInterval  = 5 * time.Minute
	// readerGracePeriod lets reads of a replaced object finish without starting again.
	readerGracePeriod = 5 * time.Second
	// orphanInterval is the period of the search for orphans, which lists all objects of the partition.
	orphanInterval = 6 * time.Hour
)

// collector deletes the keys on the published delete list and old manifests, and expires
// deduplication sections. With a history window, its archive delays the deletion. It writes nothing once an idle
// partition is clean.
//
// It deletes a key only after it has read, in the bucket, the manifest and the objects that replace it.
type collector struct {
	options   Options
	partition Partition
	archive   *archive

	// The first two fields belong to the task of searchOrphans, and those after searchedAt to that of collect.
	nextOrphanSearchAt                 time.Duration
	isSearchFailing                    bool
	hasCollectedAncestors, hasSearched atomic.Bool
	// keepsAncestors is true if the last search has left keys of an ancestor for the history window.
	keepsAncestors atomic.Bool
	// needsSearch is set when the history has released keys that only a search finds.
	needsSearch atomic.Bool
	// oldestAncestor is nil, or that of the last search that has deleted all other keys of ancestors.
	oldestAncestor atomic.Pointer[keyspace.Range]
	// hasRetainedObjects is true if the last search has found objects that a restore has retained.
	hasRetainedObjects atomic.Bool
	// searchedAt is the time.Duration at which the last search succeeded, or the collector started.
	searchedAt atomic.Int64

	lastCollectionAt time.Duration
	// logIndex is that of the newest manifest seen, which was first seen at changedAt.
	logIndex  uint64
	changedAt time.Duration
	// manifestCount is the number of manifests seen since the last collection.
	manifestCount int
	// isCollected is true if a collection has run since the last new manifest and search for orphans.
	isCollected bool
	// collectedFlushedIndex is that of the manifest of the last collection.
	collectedFlushedIndex uint64
	// firstSeenAt holds when each deduplication section was first seen.
	firstSeenAt map[format.ObjectID]time.Duration
}

func newCollector(options Options, partition Partition) *collector {
	now := options.Runtime.Elapsed()
	c := &collector{
		options: options, partition: partition, lastCollectionAt: now - maxCollectionInterval, changedAt: now,
		// Each split or change of leader starts a new collector, so both of its tasks start early.
		nextOrphanSearchAt: now + min(collectionInterval, options.schedule.MaxPause),
		archive:            newArchive(options, partition),
	}
	c.searchedAt.Store(int64(now))
	return c
}

func (c *collector) isCollectionDue(manifest *format.Manifest, now time.Duration) bool {
	interval, runs := maxCollectionInterval, manifest.Runs
	hasLargeFlush := len(runs) > 0 && runs[len(runs)-1].LiveBytes >= tree.SmallFlushSize
	if hasLargeFlush || c.manifestCount >= collectedManifestCount {
		interval = collectionInterval
	}
	isIdle := now-c.changedAt >= idleTimeout/2 && (c.options.HasUnflushedWrite == nil || !c.options.HasUnflushedWrite())
	return now-c.lastCollectionAt >= min(interval, c.options.schedule.CheckInterval, c.options.DedupWindow) || isIdle ||
		isDeleteListFull(manifest, c.options.Trees.GetLayout())
}

// collect lets neither part stop the other. The expiry comes first, because its listing shows what is archived.
func (c *collector) collect(ctx context.Context, current *tree.Tree) error {
	return errors.Join(c.expireHistory(ctx, current.Manifest()), c.collectReplaced(ctx, current))
}

func (c *collector) expireHistory(ctx context.Context, manifest *format.Manifest) error {
	expired, err := c.archive.expireRecords(ctx, manifest, c.isCollected && c.logIndex == manifest.LogIndex)
	for _, id := range expired {
		if id.Generation != manifest.Generation || id.Range != keyspace.GetRange(manifest) {
			c.needsSearch.Store(true)
		}
	}
	return err
}

func (c *collector) collectReplaced(ctx context.Context, current *tree.Tree) error {
	manifest, now := current.Manifest(), c.options.Runtime.Elapsed()
	if manifest.LogIndex != c.logIndex || c.firstSeenAt == nil {
		c.logIndex, c.changedAt, c.isCollected = manifest.LogIndex, now, false
		c.manifestCount++
		c.archive.observeManifest(manifest)
		c.firstSeenAt = c.options.History.observeDedupSections(manifest, now)
	}
	if c.hasSearched.Swap(false) {
		c.isCollected = false // Each search is followed by a check for late manifests and history records.
		c.archive.needsListing.Store(true)
	}
	isDue := c.isCollectionDue(manifest, now)
	expiredFiles := c.findExpiredSections(manifest, now)
	hasReplacedKeys := len(manifest.DeleteList) > 0 || len(manifest.InheritedReplacements) > 0
	if !isDue || c.isCollected && !hasReplacedKeys && len(expiredFiles) == 0 {
		return nil
	}
	edit := format.NewEdit(manifest)
	if len(expiredFiles) > 0 {
		edit.ExpiredDedupFiles, edit.ExpiryWindow = expiredFiles, c.options.DedupWindow.Microseconds()
	}
	oldIDs, err := c.listOldManifests(ctx, manifest)
	if err != nil {
		return err
	}
	if len(oldIDs) > 0 || len(manifest.DeleteList) > 0 {
		if err := sched.Sleep(ctx, c.options.Runtime, c.getGracePeriod(manifest)); err != nil {
			return err
		}
	}
	retentionCause := c.confirmReplacements(ctx, current)
	var batches []*formatpb.DeleteBatch
	if retentionCause == nil {
		edit.ConfirmsInheritedReplacements, batches = len(manifest.InheritedReplacements) > 0, manifest.DeleteList
	}
	if err := c.releaseReplaced(ctx, manifest, oldIDs, batches, edit); err != nil {
		return err
	}
	c.isCollected, c.collectedFlushedIndex = true, manifest.FlushedIndex
	if len(oldIDs) > 0 || len(batches) > 0 {
		c.lastCollectionAt, c.manifestCount = now, 0
	}
	if edit.DeletedLogIndex == 0 && len(edit.ExpiredDedupFiles) == 0 && !edit.ConfirmsInheritedReplacements {
		return c.delayRetry(ctx, retentionCause)
	}
	return errors.Join(retentionCause, c.partition.CommitEdit(ctx, edit))
}

// releaseReplaced archives or deletes the manifests oldIDs and the keys of batches, and records that in edit.
func (c *collector) releaseReplaced(
	ctx context.Context, published *format.Manifest, oldIDs []format.ManifestID, batches []*formatpb.DeleteBatch,
	edit *formatpb.Edit,
) error {
	if len(oldIDs) == 0 && len(batches) == 0 {
		return nil
	}
	// A record causes a later deletion, so it needs the same check.
	if err := c.partition.ConfirmPublication(ctx); err != nil {
		return err
	}
	keys, err := c.archive.keepReplaced(ctx, published, oldIDs, batches)
	if err != nil {
		return err
	}
	for _, id := range oldIDs {
		keys = append(keys, id.GetKey())
	}
	if len(batches) > 0 {
		edit.DeletedLogIndex = batches[len(batches)-1].LogIndex
		if c.options.getHistoryWindow() > 0 {
			// Readers and the search for orphans tell the kept objects from newer ones by the fence.
			edit.Fence = c.partition.GetKeyAllocator().GetFence()
		}
	}
	return deleteObjects(ctx, c.options, keys)
}

// listOldManifests returns the manifests that the published one supersedes, oldest first.
func (c *collector) listOldManifests(ctx context.Context, published *format.Manifest) ([]format.ManifestID, error) {
	retained, err := c.listRetainedRanges(ctx, published)
	if err != nil {
		return nil, err
	}
	ids, err := bucket.ListManifests(ctx, c.options.Store, keyspace.GetRange(published).String()+"/")
	slices.SortFunc(ids, format.ManifestID.Compare)
	return slices.DeleteFunc(ids, func(id format.ManifestID) bool {
		return id.Compare(format.GetManifestID(published)) >= 0 || retained.ContainsWriter(id.Range, id.Generation)
	}), err
}

// listRetainedRanges makes no call in a cluster that has never been restored.
func (c *collector) listRetainedRanges(ctx context.Context, manifest *format.Manifest) (bucket.RetainedRanges, error) {
	if manifest.HistoryVersion == 0 {
		return nil, nil
	}
	return bucket.ListRetainedRanges(ctx, c.options.Store)
}

// getGracePeriod returns 0 once an erasure has used half of its deadline, because leaderships that are
// shorter than the period would postpone it forever. Readers then start again.
func (c *collector) getGracePeriod(manifest *format.Manifest) time.Duration {
	cutoff := c.partition.GetConfirmedTime().Add(-c.options.schedule.GetCollectionStart()).UnixMicro()
	if removalTime := format.GetOldestPendingErasure(manifest); removalTime != 0 && removalTime < cutoff {
		return 0
	}
	return min(readerGracePeriod, c.options.schedule.MaxPause)
}

func (c *collector) deleteKeys(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	if err := c.partition.ConfirmPublication(ctx); err != nil {
		return err
	}
	return deleteObjects(ctx, c.options, keys)
}

// deleteObjects must follow Partition.ConfirmPublication.
func deleteObjects(ctx context.Context, options Options, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	if err := options.Store.Delete(ctx, keys); err != nil {
		return err
	}
	options.Trees.EvictObjects(keys)
	options.Metrics.deletedObjects.Add(float64(len(keys)))
	return nil
}
