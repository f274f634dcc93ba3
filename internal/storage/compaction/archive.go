package compaction

import (
	"cmp"
	"context"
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
	// maxRecordManifestCount bounds the manifests in one history record, and those that an archive remembers.
	maxRecordManifestCount = 64
	// A due record waits for one part in expiryDelayDivisor of the window, so that one batch deletes several.
	expiryDelayDivisor = 16
)

// archive implements the history window. The collector passes it old manifests and replaced keys in place of deleting
// them. It stores them in a history record, and deletes the keys when the record has outlived the window.
// Its invariants:
//
//  1. A state needs only the keys of its own record and of later ones, so records are deleted oldest first.
//  2. A record is deleted after its keys, so its removal is pending for as long as the bytes exist.
//  3. The keys of an earlier generation's record are left to the search for orphans, because a restore of an earlier
//     state can use them again.
//  4. A record expires, together with all older ones, at the HistoryEnd of its oldest removal.
//  5. A used partition keeps a record. If its newest would expire, it first stores a base record. A replica of the
//     bucket therefore has a complete manifest, in whichever order it receives the next collection's calls.
//
// The records are in no manifest. One listing per expiry finds them, so a new leader needs no state.
type archive struct {
	options   Options
	partition Partition

	// needsListing is set if the bucket may have records that the fields below do not reflect.
	needsListing atomic.Bool
	// removalTime is the oldest removal in any record, or 0.
	removalTime atomic.Int64

	// The fields below belong to the task of the collection.
	// nextExpiryAt is 0 if there is no record.
	nextExpiryAt time.Duration
	// recentManifests saves the GETs of the manifests that this leader has published.
	recentManifests map[format.ManifestID]*format.Manifest
	// archivedID and archivedLogIndex are the newest manifest and delete batch that need no further record.
	archivedID       format.ManifestID
	archivedLogIndex uint64
}

func (o *Options) getHistoryWindow() time.Duration {
	if o.MayKeepHistory != nil && !o.MayKeepHistory() {
		return 0
	}
	return o.HistoryWindow
}

func newArchive(options Options, partition Partition) *archive {
	a := &archive{options: options, partition: partition, recentManifests: map[format.ManifestID]*format.Manifest{}}
	a.needsListing.Store(true)
	return a
}

func (a *archive) observeManifest(manifest *format.Manifest) {
	if a.options.getHistoryWindow() > 0 && len(a.recentManifests) < maxRecordManifestCount {
		a.recentManifests[format.GetManifestID(manifest)] = manifest
	}
}

// keepReplaced stores oldIDs, the sorted manifests that precede published, and the keys of batches. It returns the keys
// among those that the history does not need.
func (a *archive) keepReplaced(
	ctx context.Context, published *format.Manifest, oldIDs []format.ManifestID, batches []*formatpb.DeleteBatch,
) (unneededKeys []string, err error) {
	var keptKeys []string
	var id format.HistoryRecordID
	hasWindow := a.options.getHistoryWindow() > 0
	for _, batch := range batches {
		if batch.LogIndex > a.archivedLogIndex {
			id.RemovalTime = format.GetOlderTime(id.RemovalTime, batch.OldestRemovalTime)
		}
		for _, key := range batch.Keys {
			// The scrub takes a released object that outlives its batch for a restored one.
			if !hasWindow || format.IsReleasedKey(published, key) {
				unneededKeys = append(unneededKeys, key)
			} else if batch.LogIndex > a.archivedLogIndex {
				keptKeys = append(keptKeys, key)
			}
		}
	}
	if !hasWindow {
		return unneededKeys, nil
	}
	// A failed DELETE or a late PUT leaves a manifest that a record already has.
	oldIDs = slices.DeleteFunc(slices.Clone(oldIDs), func(id format.ManifestID) bool {
		return id.Compare(a.archivedID) <= 0
	})
	// The keys join the last manifests, if those have their generation.
	groups := groupManifests(oldIDs)
	hasKeys := len(keptKeys) > 0 || id.RemovalTime != 0
	if hasKeys && (len(oldIDs) == 0 || oldIDs[len(oldIDs)-1].Generation != published.Generation) {
		groups = append(groups, nil)
	}
	for index, ids := range groups {
		if index < len(groups)-1 {
			err = a.storeOwnRecord(ctx, published, ids, nil, 0)
		} else {
			err = a.storeOwnRecord(ctx, published, ids, keptKeys, id.RemovalTime)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(batches) > 0 {
		a.archivedLogIndex = batches[len(batches)-1].LogIndex
	}
	clear(a.recentManifests)
	a.observeManifest(published)
	a.options.Trees.EvictObjects(keptKeys)
	// The record is due already, and a late erasure has no time for the calls of an expiry.
	if bucket.IsRemovalDue(id, a.options.schedule, a.partition.GetConfirmedTime()) {
		return append(unneededKeys, keptKeys...), nil
	}
	return unneededKeys, nil
}

// groupManifests divides sorted ids among records. A record has one range and one generation, so that no other
// record's manifests lie between its own.
func groupManifests(ids []format.ManifestID) (groups [][]format.ManifestID) {
	for start, end := 0, 1; start < len(ids); end++ {
		if end == len(ids) || end-start == maxRecordManifestCount || ids[end].Range != ids[start].Range ||
			ids[end].Generation != ids[start].Generation {
			groups, start = append(groups, ids[start:end]), end
		}
	}
	return groups
}

func (a *archive) storeOwnRecord(
	ctx context.Context, published *format.Manifest, ids []format.ManifestID, keys []string, removalTime int64,
) error {
	manifests, err := bucket.ReadIntactManifests(ctx, a.options.Runtime, a.options.Store, ids, a.recentManifests)
	if err != nil {
		return err
	}
	if len(manifests) == 0 {
		manifests = []*format.Manifest{published}
	}
	id, err := a.storeRecord(ctx, published, &formatpb.HistoryRecord{Manifests: manifests, Keys: keys}, removalTime)
	if err != nil {
		a.needsListing.Store(true) // The PUT may have taken effect.
		return err
	}
	a.scheduleBase(id)
	a.scheduleExpiry(id)
	a.removalTime.Store(format.GetOlderTime(a.removalTime.Load(), id.RemovalTime))
	if len(ids) > 0 {
		a.archivedID = ids[len(ids)-1]
	}
	return nil
}

func (a *archive) storeRecord(
	ctx context.Context, published *format.Manifest, record *formatpb.HistoryRecord, removalTime int64,
) (format.HistoryRecordID, error) {
	// The commit time has the clocks of the followers, so a slow one of the leader does not shorten the window.
	archiveTime := max(a.options.Runtime.Now().UnixMicro(), published.LastCommitTime)
	if last := record.Manifests[len(record.Manifests)-1]; last.Generation != published.Generation ||
		keyspace.GetRange(last) != keyspace.GetRange(published) {
		// The record stands for the objects that its successors inherit, so it also waits for their replacement.
		archiveTime += a.options.schedule.CheckInterval.Microseconds()
		removalTime = format.GetOldestPendingErasure(last)
	}
	return bucket.WriteHistoryRecord(ctx, a.options.Store, record, archiveTime, removalTime)
}

// keepSuperseded stores the manifests among keys, which belong to ranges that no longer exist. The search for orphans
// calls it.
func (a *archive) keepSuperseded(ctx context.Context, published *format.Manifest, keys []string) error {
	var ids []format.ManifestID
	for _, key := range keys {
		if id, isManifest := format.ParseManifestKey(key); isManifest && a.options.getHistoryWindow() > 0 {
			ids = append(ids, id)
		}
	}
	groups := groupManifests(ids)
	return sched.RunConcurrently(a.options.Runtime, successorCheckCount, len(groups), func(index int) error {
		manifests, err := bucket.ReadIntactManifests(ctx, a.options.Runtime, a.options.Store, groups[index], nil)
		if err == nil && len(manifests) > 0 {
			_, err = a.storeRecord(ctx, published, &formatpb.HistoryRecord{Manifests: manifests}, 0)
			a.needsListing.Store(true)
		}
		return err
	})
}

// getMaxRecordAge includes the time that storeRecord adds.
func (a *archive) getMaxRecordAge() time.Duration {
	if window := a.options.getHistoryWindow(); window > 0 {
		return window + a.options.schedule.CheckInterval
	}
	return 0
}

// scheduleExpiry makes the next expiry no later than the record with id needs it.
func (a *archive) scheduleExpiry(id format.HistoryRecordID) {
	now, window := a.partition.GetConfirmedTime(), a.options.getHistoryWindow()
	delay := min(a.getMaxRecordAge(), time.UnixMicro(id.ArchiveTime).Add(window).Sub(now)) + window/expiryDelayDivisor
	if id.RemovalTime != 0 {
		delay = min(delay, time.UnixMicro(id.RemovalTime).Add(a.options.schedule.GetHistoryEnd()).Sub(now))
	}
	if dueAt := a.options.Runtime.Elapsed() + max(1, delay); a.nextExpiryAt == 0 || dueAt < a.nextExpiryAt {
		a.nextExpiryAt = dueAt
	}
}

// scheduleBase makes the next expiry no later than the time at which the record with id needs a successor.
func (a *archive) scheduleBase(id format.HistoryRecordID) {
	archiveTime := id.ArchiveTime - a.options.getHistoryWindow().Microseconds()/2
	a.scheduleExpiry(format.HistoryRecordID{ArchiveTime: archiveTime})
}

// recordListing summarizes the records for which a partition is responsible, in constant memory.
type recordListing struct {
	// oldest is sorted, and has one record more than a batch.
	oldest []format.HistoryRecordID
	// lastDueRemoval is the newest record with a due removal, and oldestRemoval the one with the oldest removal.
	newest, lastDueRemoval, oldestRemoval format.HistoryRecordID
}

func compareRecords(a, b format.HistoryRecordID) int {
	return cmp.Or(a.Compare(b.ManifestID), cmp.Compare(a.ArchiveTime, b.ArchiveTime))
}

// listRecords covers the same ranges as the search for orphans.
func (a *archive) listRecords(ctx context.Context, manifest *format.Manifest) (listing recordListing, err error) {
	own, now := keyspace.GetRange(manifest), a.partition.GetConfirmedTime()
	err = bucket.VisitHistoryRecords(ctx, a.options.Store, own, func(id format.HistoryRecordID) {
		// The other records belong to successors of this maintainer.
		if id.Generation > manifest.Generation || id.Generation == manifest.Generation && !id.Range.ContainsRange(own) {
			return
		}
		index, _ := slices.BinarySearchFunc(listing.oldest, id, compareRecords)
		listing.oldest = slices.Insert(listing.oldest, index, id)
		listing.oldest = listing.oldest[:min(len(listing.oldest), bucket.MaxExpiryBatchSize+1)]
		if compareRecords(id, listing.newest) > 0 {
			listing.newest = id
		}
		if bucket.IsRemovalDue(id, a.options.schedule, now) && compareRecords(id, listing.lastDueRemoval) > 0 {
			listing.lastDueRemoval = id
		}
		oldestTime := listing.oldestRemoval.RemovalTime
		if format.GetOlderTime(oldestTime, id.RemovalTime) != oldestTime {
			listing.oldestRemoval = id
		}
		if id.Range == own && !id.IsBase() && id.Compare(a.archivedID) > 0 {
			a.archivedID = id.ManifestID
		}
	})
	return listing, err
}

// expireRecords deletes one batch of due records, if an expiry is scheduled. It returns them. isCollected says that
// no manifest before manifest awaits its record.
func (a *archive) expireRecords(
	ctx context.Context, manifest *format.Manifest, isCollected bool,
) ([]format.HistoryRecordID, error) {
	now := a.options.Runtime.Elapsed()
	if !a.needsListing.Swap(false) && (a.nextExpiryAt == 0 || now < a.nextExpiryAt) {
		return nil, nil
	}
	a.nextExpiryAt = max(1, now) // applies after a failure
	listing, err := a.listRecords(ctx, manifest)
	if err != nil {
		return nil, err
	}
	a.removalTime.Store(listing.oldestRemoval.RemovalTime)
	due, window := a.selectDueRecords(manifest, listing), a.options.getHistoryWindow()
	hasRecentRecord := a.partition.GetConfirmedTime().Sub(time.UnixMicro(listing.newest.ArchiveTime)) < window/2 &&
		len(due) < len(listing.oldest)
	if len(due) > 0 {
		if err := a.deleteRecords(ctx, manifest, due); err != nil {
			return nil, err
		}
	}
	base := format.HistoryRecordID{ManifestID: format.GetManifestID(manifest), CommitTime: manifest.LastCommitTime}
	hasState := manifest.LogIndex > 0 || len(manifest.Runs) > 0
	if window > 0 && isCollected && hasState && !hasRecentRecord && listing.newest != base {
		record := &formatpb.HistoryRecord{Manifests: []*format.Manifest{manifest}}
		if _, err := bucket.WriteHistoryRecord(ctx, a.options.Store, record, 0, 0); err != nil {
			return due, err
		}
	}
	a.nextExpiryAt = 0
	if hasRecentRecord {
		a.scheduleBase(listing.newest)
	}
	remaining := slices.DeleteFunc(slices.Clone(listing.oldest[len(due):]), format.HistoryRecordID.IsBase)
	if len(remaining) > 0 {
		a.scheduleExpiry(remaining[0])
	}
	// Only another listing shows which removal is now the oldest.
	if removal := listing.oldestRemoval; slices.Contains(due, removal) || len(due) == bucket.MaxExpiryBatchSize {
		a.needsListing.Store(true)
	} else if removal.RemovalTime != 0 {
		a.scheduleExpiry(removal)
	}
	return due, nil
}

// selectDueRecords returns a prefix of listing.oldest. A base record is due with its successor, or if that is one too.
func (a *archive) selectDueRecords(manifest *format.Manifest, listing recordListing) []format.HistoryRecordID {
	window := a.options.getHistoryWindow()
	cutoff := a.partition.GetConfirmedTime().Add(-window).UnixMicro()
	// A record that a fast clock has dated expires once the node has known it for long enough.
	outlived := a.options.History.observeRecords(manifest, listing.newest, a.options.Runtime.Elapsed(),
		a.getMaxRecordAge())
	dueCount := 0
	for index, id := range listing.oldest {
		isDue := id.ArchiveTime <= cutoff || compareRecords(id, outlived) <= 0 ||
			compareRecords(id, listing.lastDueRemoval) <= 0
		if !isDue {
			break
		}
		if dueCount = index + 1; id.IsBase() && window > 0 {
			dueCount--
		}
	}
	return listing.oldest[:min(dueCount, bucket.MaxExpiryBatchSize)]
}

func (a *archive) deleteRecords(ctx context.Context, manifest *format.Manifest, ids []format.HistoryRecordID) error {
	keysByRecord, recordKeys := make([][]string, len(ids)), make([]string, len(ids))
	if err := sched.RunConcurrently(a.options.Runtime, successorCheckCount, len(ids), func(index int) error {
		if recordKeys[index] = ids[index].GetKey(); ids[index].Generation != manifest.Generation {
			return nil
		}
		record, err := bucket.ReadHistoryRecord(ctx, a.options.Store, ids[index])
		if keysByRecord[index] = record.GetKeys(); tree.IsDamage(err) {
			return nil // The search for orphans finds its keys.
		}
		return err
	}); err != nil {
		return err
	}
	if err := a.partition.ConfirmPublication(ctx); err != nil {
		return err
	}
	for _, keys := range [][]string{slices.Concat(keysByRecord...), recordKeys} {
		if err := deleteObjects(ctx, a.options, keys); err != nil {
			return err
		}
	}
	return nil
}
