package bucket

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// WriteHistoryRecord stores record. The two times have the meaning of those in format.HistoryRecordID.
func WriteHistoryRecord(
	ctx context.Context, store objstore.Store, record *formatpb.HistoryRecord, archiveTime, removalTime int64,
) (format.HistoryRecordID, error) {
	id := format.HistoryRecordID{
		ManifestID: format.GetManifestID(record.Manifests[0]), CommitTime: record.Manifests[0].LastCommitTime,
		ArchiveTime: archiveTime, RemovalTime: removalTime,
	}
	if err := store.Put(ctx, id.GetKey(), format.EncodeHistoryRecord(record)); err != nil {
		return id, fmt.Errorf("write %s: %w", id.GetKey(), err)
	}
	return id, nil
}

// ReadHistoryRecord returns an error for which tree.IsDamage is true if the record has expired or is corrupt.
func ReadHistoryRecord(
	ctx context.Context, store objstore.Store, id format.HistoryRecordID,
) (record *formatpb.HistoryRecord, err error) {
	data, err := store.Get(ctx, id.GetKey(), 0, objstore.WholeObject)
	if err == nil {
		record, err = format.DecodeHistoryRecord(data, id)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", id.GetKey(), err)
	}
	return record, nil
}

// VisitHistoryRecords visits the records of the partitions whose first hash is in hashRange, in key order.
func VisitHistoryRecords(
	ctx context.Context, store objstore.Store, hashRange keyspace.Range, visit func(format.HistoryRecordID),
) error {
	return ListRangeKeys(ctx, store, format.HistoryPrefix, hashRange, func(key string) error {
		if id, ok := format.ParseHistoryKey(key); ok {
			visit(id)
		}
		return nil
	})
}

// KeptRange summarizes the manifests that a store keeps of one range, under either prefix.
type KeptRange struct {
	OldestID format.ManifestID
	// NewestStoredID is the newest one outside a record. Its generation is 0 if there is none.
	NewestStoredID format.ManifestID
	// Records has the newest archive time and the oldest removal time of the range's records.
	Records format.HistoryRecordID
	// oldestRecord is nil if the range has no record.
	oldestRecord *format.HistoryRecordID
}

// ListKeptRanges summarizes the ranges whose first hash is in hashRange, in key order. Its memory does not grow with
// the number of records. It omits the manifests in retained, which belong to no history.
func ListKeptRanges(
	ctx context.Context, store objstore.Store, hashRange keyspace.Range, retained RetainedRanges,
) ([]*KeptRange, error) {
	ranges := map[keyspace.Range]*KeptRange{}
	addManifest := func(id format.ManifestID) *KeptRange {
		if ranges[id.Range] == nil {
			ranges[id.Range] = &KeptRange{OldestID: id}
		}
		return ranges[id.Range]
	}
	// A manifest moves from the first listing to the second, so this order misses none.
	if err := ListRangeKeys(ctx, store, format.ManifestPrefix, hashRange, func(key string) error {
		if id, ok := format.ParseManifestKey(key); ok && !retained.ContainsWriter(id.Range, id.Generation) {
			kept := addManifest(id)
			kept.OldestID = slices.MinFunc([]format.ManifestID{kept.OldestID, id}, format.ManifestID.Compare)
			kept.NewestStoredID = slices.MaxFunc([]format.ManifestID{kept.NewestStoredID, id},
				format.ManifestID.Compare)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	err := VisitHistoryRecords(ctx, store, hashRange, func(id format.HistoryRecordID) {
		// Only a late PUT puts a manifest before the first record.
		kept := addManifest(id.ManifestID)
		if kept.oldestRecord == nil {
			kept.OldestID, kept.oldestRecord = id.ManifestID, &id
		}
		kept.Records.ArchiveTime = max(kept.Records.ArchiveTime, id.ArchiveTime)
		kept.Records.RemovalTime = format.GetOlderTime(kept.Records.RemovalTime, id.RemovalTime)
	})
	return slices.SortedFunc(maps.Values(ranges), func(a, b *KeptRange) int {
		return compareRanges(a.OldestID.Range, b.OldestID.Range)
	}), err
}

// ReadOldest returns the manifest OldestID. The error is damage also if a collection has just moved or deleted it.
func (r *KeptRange) ReadOldest(ctx context.Context, store objstore.Store) (*format.Manifest, error) {
	if r.oldestRecord == nil {
		return readManifest(ctx, store, r.OldestID)
	}
	record, err := ReadHistoryRecord(ctx, store, *r.oldestRecord)
	if err != nil {
		return nil, err
	}
	return record.Manifests[0], nil
}

func compareRanges(a, b keyspace.Range) int {
	return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
}

// RemoveRunObjects removes from objects those that runs list, or only the encrypted ones. It reads the object tables
// from store.
func RemoveRunObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, runs []*formatpb.Run, objects *tree.ObjectSet,
	needsEncryption bool,
) error {
	var mutex sync.Mutex // guards objects
	return sched.RunConcurrently(runtime, indexReadCount, len(runs), func(index int) error {
		return openRemoteRun(ctx, runtime, store, runs[index]).VisitObjects(func(_ int64, object format.Object) {
			mutex.Lock()
			defer mutex.Unlock()
			if object.IsEncrypted || !needsEncryption {
				objects.RemoveObject(object.ID)
			}
		})
	})
}

// ReadIntactManifests returns the manifests with ids in that order, without the missing and the corrupt ones. It takes
// a manifest from known if it is there.
func ReadIntactManifests(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, ids []format.ManifestID,
	known map[format.ManifestID]*format.Manifest,
) ([]*format.Manifest, error) {
	manifests := make([]*format.Manifest, len(ids))
	err := sched.RunConcurrently(runtime, manifestTaskCount, len(ids), func(index int) (err error) {
		if manifests[index] = known[ids[index]]; manifests[index] == nil {
			manifests[index], err = readManifest(ctx, store, ids[index])
		}
		if tree.IsDamage(err) {
			return nil
		}
		return err
	})
	return slices.DeleteFunc(manifests, func(manifest *format.Manifest) bool { return manifest == nil }), err
}

// MaxExpiryBatchSize is the number of a partition's oldest history records that it deletes at once. Without a due
// removal, no later record has a DELETE in flight, because the next batch starts after this one has succeeded.
const MaxExpiryBatchSize = 16

// IsRemovalDue reports whether the erase deadline of schedule ends the record with id, and all older ones, at now.
func IsRemovalDue(id format.HistoryRecordID, schedule clustersettings.EraseSchedule, now time.Time) bool {
	return id.RemovalTime != 0 && now.Sub(time.UnixMicro(id.RemovalTime)) >= schedule.GetHistoryEnd()
}
