package compaction

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// collectionInterval batches the deletes and the edits of a busy partition.
	collectionInterval = time.Minute
	// readerGracePeriod lets reads of a replaced object finish without starting again.
	readerGracePeriod = 5 * time.Second
	// orphanInterval is the period of the search for orphans, which lists all objects of the partition.
	orphanInterval = 6 * time.Hour
)

// collector deletes the keys on the published delete list and old manifests, and expires
// deduplication sections. It writes nothing once an idle partition is clean.
//
// It deletes a key only after it has read, in the bucket, the manifest and the objects that replace it.
type collector struct {
	options   Options
	partition Partition

	// The first two fields belong to the task of searchOrphans, and those after searchedAt to that of collect.
	nextOrphanSearchAt                 time.Duration
	isSearchFailing                    bool
	hasCollectedAncestors, hasSearched atomic.Bool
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
		options: options, partition: partition, lastCollectionAt: now - collectionInterval, changedAt: now,
		// Each split or change of leader starts a new collector, so both of its tasks start early.
		nextOrphanSearchAt: now + min(collectionInterval, options.schedule.MaxPause),
	}
	c.searchedAt.Store(int64(now))
	return c
}

func (c *collector) collect(ctx context.Context, current *tree.Tree) error {
	manifest, now := current.Manifest(), c.options.Runtime.Elapsed()
	if manifest.LogIndex != c.logIndex || c.firstSeenAt == nil {
		c.logIndex, c.changedAt, c.isCollected = manifest.LogIndex, now, false
		c.firstSeenAt = c.options.History.observeDedupSections(manifest, now)
	}
	if c.hasSearched.Swap(false) {
		c.isCollected = false // Each search is followed by a check for late manifests.
	}
	interval := min(collectionInterval, c.options.schedule.CheckInterval, c.options.DedupWindow)
	isDue := now-c.lastCollectionAt >= interval || now-c.changedAt >= idleTimeout/2 ||
		isDeleteListFull(manifest, c.options.Trees.GetLayout())
	expiredFiles := c.findExpiredSections(manifest, now)
	hasReplacedKeys := len(manifest.DeleteList) > 0 || len(manifest.InheritedReplacements) > 0
	if !isDue || c.isCollected && !hasReplacedKeys && len(expiredFiles) == 0 {
		return nil
	}
	edit := format.NewEdit(manifest)
	if len(expiredFiles) > 0 {
		edit.ExpiredDedupFiles, edit.ExpiryWindow = expiredFiles, c.options.DedupWindow.Microseconds()
	}
	keys, err := c.listOldManifests(ctx, manifest)
	if err != nil {
		return err
	}
	if len(keys) > 0 || len(manifest.DeleteList) > 0 {
		if err := sched.Sleep(ctx, c.options.Runtime, c.getGracePeriod(manifest)); err != nil {
			return err
		}
	}
	retentionCause := c.confirmReplacements(ctx, current)
	if retentionCause == nil {
		edit.ConfirmsInheritedReplacements = len(manifest.InheritedReplacements) > 0
		for _, batch := range manifest.DeleteList {
			keys, edit.DeletedLogIndex = append(keys, batch.Keys...), batch.LogIndex
		}
	}
	if err := c.deleteKeys(ctx, keys); err != nil {
		return err
	}
	c.isCollected, c.collectedFlushedIndex = true, manifest.FlushedIndex
	if len(keys) > 0 {
		c.lastCollectionAt = now
	}
	if edit.DeletedLogIndex == 0 && len(edit.ExpiredDedupFiles) == 0 && !edit.ConfirmsInheritedReplacements {
		return c.delayRetry(ctx, retentionCause)
	}
	return errors.Join(retentionCause, c.partition.CommitEdit(ctx, edit))
}

// listOldManifests returns the keys of the manifests that the published one supersedes.
func (c *collector) listOldManifests(ctx context.Context, published *format.Manifest) (keys []string, err error) {
	retained, err := c.listRetainedRanges(ctx, published)
	if err != nil {
		return nil, err
	}
	ids, err := bucket.ListManifests(ctx, c.options.Store, keyspace.GetRange(published).String()+"/")
	for _, id := range ids {
		if id.Compare(format.GetManifestID(published)) < 0 && !retained.ContainsWriter(id.Range, id.Generation) {
			keys = append(keys, id.GetKey())
		}
	}
	return keys, err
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
	if err := c.options.Store.Delete(ctx, keys); err != nil {
		return err
	}
	c.options.Trees.EvictObjects(keys)
	c.options.Metrics.deletedObjects.Add(float64(len(keys)))
	return nil
}
