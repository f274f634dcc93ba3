package compaction

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// keptStates tells one search for orphans which objects the history window keeps. It reads only the oldest kept
// manifest of each range. A later manifest of the same generation has no further object of an ancestor, and no further
// own object before the oldest one's fence.
type keptStates struct {
	options Options
	// now is the partition's confirmed time.
	now      time.Time
	retained bucket.RetainedRanges
	// oldest caches the results of KeptRange.ReadOldest.
	oldest map[format.ManifestID]*format.Manifest
	// writers caches the results of loadWriter.
	writers map[keyspace.Range]keptWriter
	// ranges has those that start within listedRange.
	ranges      []*bucket.KeptRange
	listedRange *keyspace.Range
}

func (c *collector) newKeptStates(retained bucket.RetainedRanges) *keptStates {
	return &keptStates{
		options: c.options, now: c.partition.GetConfirmedTime(), retained: retained,
		oldest: map[format.ManifestID]*format.Manifest{}, writers: map[keyspace.Range]keptWriter{},
	}
}

// listReplaced returns the ranges within writer that have a manifest before current, the newest ones of writer.
func (k *keptStates) listReplaced(
	ctx context.Context, writer keyspace.Range, current []*format.Manifest,
) (replaced []*bucket.KeptRange, hasEarlierGeneration bool, err error) {
	if k.options.getHistoryWindow() == 0 {
		return nil, false, nil
	}
	if k.listedRange == nil || !k.listedRange.ContainsRange(writer) {
		if k.ranges, err = bucket.ListKeptRanges(ctx, k.options.Store, writer, k.retained); err != nil {
			return nil, false, err
		}
		k.listedRange = &writer
	}
	for _, kept := range k.ranges {
		index := slices.IndexFunc(current, func(newest *format.Manifest) bool {
			return keyspace.GetRange(newest).OverlapsRange(kept.OldestID.Range)
		})
		if writer.ContainsRange(kept.OldestID.Range) && index >= 0 &&
			kept.OldestID.Compare(format.GetManifestID(current[index])) < 0 {
			replaced = append(replaced, kept)
			hasEarlierGeneration = hasEarlierGeneration || kept.OldestID.Generation != current[index].Generation
		}
	}
	return replaced, hasEarlierGeneration, nil
}

// keptWriter describes the history of the partition that wrote a key.
type keptWriter struct {
	// isKept is false if the history has no state of the writer itself. Any descendant can remove what the index files
	// and unencrypted objects of an ancestor hold, so those do not stay for the states of the descendants alone.
	isKept bool
	// oldest is the writer's oldest kept manifest. It is nil if any key may be needed: if that is unreadable, or if the
	// history has an earlier generation, to any state of which a restore can have returned.
	oldest *format.Manifest
}

// loadWriter takes the newest manifests of writer.
func (k *keptStates) loadWriter(
	ctx context.Context, writer keyspace.Range, current []*format.Manifest,
) (kept keptWriter, err error) {
	kept, isLoaded := k.writers[writer]
	if isLoaded {
		return kept, nil
	}
	replaced, hasEarlierGeneration, err := k.listReplaced(ctx, writer, current)
	index := slices.IndexFunc(replaced, func(kept *bucket.KeptRange) bool { return kept.OldestID.Range == writer })
	if kept.isKept = hasEarlierGeneration || index >= 0; kept.isKept && !hasEarlierGeneration {
		if keyspace.GetRange(current[0]) != writer {
			kept.isKept, err = k.isAncestorKept(ctx, replaced[index])
		}
		if kept.isKept && err == nil {
			kept.oldest, err = k.readManifest(ctx, replaced[index])
		}
	}
	if err != nil && !tree.IsDamage(err) {
		return kept, err
	}
	k.writers[writer] = kept
	return kept, nil
}

// isAncestorKept is false once the records of ancestor are due. A late erasure has no time to wait for their deletion,
// and then for another search.
func (k *keptStates) isAncestorKept(ctx context.Context, ancestor *bucket.KeptRange) (bool, error) {
	records := ancestor.Records
	if ancestor.NewestStoredID.Generation == 0 {
		isOld := k.now.Sub(time.UnixMicro(records.ArchiveTime)) >= k.options.getHistoryWindow()
		return !isOld && !bucket.IsRemovalDue(records, k.options.schedule, k.now), nil
	}
	ids := []format.ManifestID{ancestor.NewestStoredID}
	last, err := bucket.ReadIntactManifests(ctx, k.options.Runtime, k.options.Store, ids, nil)
	if len(last) > 0 {
		records.RemovalTime = format.GetOlderTime(records.RemovalTime, format.GetOldestPendingErasure(last[0]))
	}
	return !bucket.IsRemovalDue(records, k.options.schedule, k.now), err
}

func (k *keptStates) readManifest(ctx context.Context, kept *bucket.KeptRange) (*format.Manifest, error) {
	if manifest := k.oldest[kept.OldestID]; manifest != nil {
		return manifest, nil
	}
	return kept.ReadOldest(ctx, k.options.Store)
}

// readOldest returns the oldest manifest of each range that listReplaced returns. isComplete is false if one is
// unreadable, as it is when its record expires meanwhile.
func (k *keptStates) readOldest(
	ctx context.Context, writer keyspace.Range, current []*format.Manifest,
) (oldest []*format.Manifest, isComplete bool, err error) {
	replaced, _, err := k.listReplaced(ctx, writer, current)
	if err != nil {
		return nil, false, err
	}
	oldest = make([]*format.Manifest, len(replaced))
	err = sched.RunConcurrently(k.options.Runtime, successorCheckCount, len(replaced), func(index int) (err error) {
		oldest[index], err = k.readManifest(ctx, replaced[index])
		return err
	})
	if tree.IsDamage(err) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	for _, manifest := range oldest {
		k.oldest[format.GetManifestID(manifest)] = manifest
	}
	return oldest, true, nil
}

// removeKeptObjects follows loadWriter, and removes from objects those of writer that the history needs. It skips the
// runs that current has too. It returns false if a manifest or an object table is unreadable.
func (k *keptStates) removeKeptObjects(
	ctx context.Context, writer keyspace.Range, current []*format.Manifest, objects *tree.ObjectSet,
) (isComplete bool, err error) {
	kept, isEmpty := k.writers[writer], true
	for range objects.IterateIDs() {
		isEmpty = false
		break
	}
	// The descendants have inherited only what the writer's oldest manifest has, or what follows its fence.
	oldest := []*format.Manifest{kept.oldest}
	if isEmpty {
		return true, nil
	} else if !kept.isKept {
		if oldest, isComplete, err = k.readOldest(ctx, writer, current); !isComplete {
			return false, err
		}
	}
	for _, manifest := range oldest {
		index := slices.IndexFunc(current, func(newest *format.Manifest) bool {
			return keyspace.GetRange(newest) == keyspace.GetRange(manifest)
		})
		runs := slices.DeleteFunc(slices.Clone(manifest.Runs), func(run *formatpb.Run) bool {
			isSameRun := func(other *formatpb.Run) bool {
				return format.GetFileID(other.File) == format.GetFileID(run.File)
			}
			return !kept.isKept && !format.ContainsWriter(run.EncryptedRanges, writer) ||
				index >= 0 && hasRun(current[index:index+1], isSameRun)
		})
		err := bucket.RemoveRunObjects(ctx, k.options.Runtime, k.options.Store, runs, objects, !kept.isKept)
		if tree.IsDamage(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}
