package bucket

import (
	"cmp"
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// AdoptFlushes takes the result of LoadManifests. It adds to each manifest the completely uploaded flushes that
// continue it without a gap, and returns the changes that the results still lack. Only committed ones are flushed.
//
// It also replaces the empty manifest of a range whose newest one is corrupt, if an older one and such flushes account
// for the corrupt manifests and for every version in the range's index files.
func (c *IndexCheck) AdoptFlushes(
	ctx context.Context, manifests []*format.Manifest,
) (adopted []*format.Manifest, unpublished []UnpublishedChanges, err error) {
	storedIDs, err := ListManifests(ctx, c.store, "")
	if err != nil {
		return nil, nil, err
	}
	adopted, unpublished = slices.Clone(manifests), make([]UnpublishedChanges, len(manifests))
	mayLackFlush := make([]bool, len(manifests))
	err = sched.RunConcurrently(c.runtime, referenceTaskCount, len(manifests), func(index int) (err error) {
		if c.lostRanges[keyspace.GetRange(manifests[index])] != nil {
			adopted[index], mayLackFlush[index], err = c.rebuildManifest(ctx, manifests[index], storedIDs)
		} else {
			adopted[index], unpublished[index], err = c.advanceManifest(ctx, manifests[index], storedIDs)
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	c.rebuiltRanges = map[keyspace.Range]rebuiltRange{}
	for index, manifest := range manifests {
		if hashRange := keyspace.GetRange(manifest); c.lostRanges[hashRange] != nil && adopted[index] != manifest {
			c.rebuiltRanges[hashRange] = rebuiltRange{c.lostRanges[hashRange], mayLackFlush[index]}
			delete(c.lostRanges, hashRange)
		}
	}
	return adopted, slices.DeleteFunc(unpublished, UnpublishedChanges.isEmpty), nil
}

// advanceManifest is adoptPartitionFlushes, but continues from the copy of a lost successor of manifest if that
// accounts for more changes. A flush of release 0.4.0 beside a full voter has no trailer.
func (c *IndexCheck) advanceManifest(
	ctx context.Context, manifest *format.Manifest, storedIDs []format.ManifestID,
) (*format.Manifest, UnpublishedChanges, error) {
	adopted, unpublished, err := c.adoptPartitionFlushes(ctx, manifest, storedIDs)
	if err != nil || unpublished.isEmpty() || c.findRollback(manifest) != nil {
		return adopted, unpublished, err
	}
	hashRange := keyspace.GetRange(manifest)
	copied, err := c.readUsableCopy(ctx, hashRange, selectOverlappingIDs(storedIDs, hashRange))
	if copied == nil || copied.Generation != manifest.Generation {
		return adopted, unpublished, err
	}
	rebuilt, remaining, err := c.adoptPartitionFlushes(ctx, copied, storedIDs)
	if err != nil || !remaining.isEmpty() && rebuilt.LastVersion <= adopted.LastVersion {
		return adopted, unpublished, err
	}
	missing, err := checkReferences(ctx, c.runtime, c.store, rebuilt, ignoreQuarantined)
	if err != nil || len(missing.Examples) > 0 && !c.AllowsLostManifests {
		return adopted, unpublished, err
	}
	return rebuilt, remaining, nil
}

// rebuildManifest returns empty unless the copy or the newest readable manifest of its range is usable.
func (c *IndexCheck) rebuildManifest(
	ctx context.Context, empty *format.Manifest, storedIDs []format.ManifestID,
) (rebuilt *format.Manifest, mayLackFlush bool, err error) {
	ids := selectOverlappingIDs(storedIDs, keyspace.GetRange(empty))
	if rebuilt, err := c.rebuildFromCopy(ctx, empty, ids); err != nil || rebuilt != empty {
		return rebuilt, false, err
	}
	if rebuilt, err = c.rebuildFromOlderManifest(ctx, empty, ids, storedIDs); err != nil || rebuilt == empty {
		return rebuilt, false, err
	}
	// One manifest can publish several flushes, and a lost index file leaves no trace. A further flush needs three log
	// entries: a write, its own edit, and the edit of the last adopted flush.
	return rebuilt, ids[0].LogIndex >= rebuilt.FlushedIndex+3, nil
}

// rebuildFromOlderManifest takes the IDs that overlap empty, newest first.
func (c *IndexCheck) rebuildFromOlderManifest(
	ctx context.Context, empty *format.Manifest, ids, storedIDs []format.ManifestID,
) (*format.Manifest, error) {
	for index, id := range ids {
		if id.Range != keyspace.GetRange(empty) || id.Generation != ids[0].Generation {
			break
		}
		older, err := readManifest(ctx, c.store, id)
		if tree.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		// A collected file shows that a merge may have dropped the tombstone of one of its sessions.
		if isIntact, err := c.areFilesIntact(ctx, older); !isIntact {
			return empty, err
		}
		rebuilt, unpublished, err := c.adoptPartitionFlushes(ctx, older, storedIDs)
		if err != nil || !unpublished.isEmpty() {
			return empty, err
		}
		// Unless a flush follows its predecessor, the newest manifest may have published one whose index file is lost.
		if rebuilt == older || index > 1 && rebuilt.FlushedIndex < ids[1].LogIndex {
			return empty, nil
		}
		if isIntact, err := c.areUnreferencedFilesIntact(ctx, rebuilt); !isIntact {
			return empty, err
		}
		return rebuilt, nil
	}
	return empty, nil
}

func (c *IndexCheck) adoptPartitionFlushes(
	ctx context.Context, manifest *format.Manifest, storedIDs []format.ManifestID,
) (*format.Manifest, UnpublishedChanges, error) {
	files, err := listUnreferencedFiles(ctx, c.store, manifest, findStoredRange(storedIDs, manifest))
	if err != nil {
		return nil, UnpublishedChanges{}, err
	}
	edits, err := c.readFlushEdits(ctx, files)
	for index := 0; index < len(edits) && err == nil; index++ {
		manifest, err = c.adoptFlush(ctx, manifest, edits[index])
	}
	if err != nil {
		return nil, UnpublishedChanges{}, err
	}
	unpublished, err := readNewerSessions(ctx, c.runtime, c.store, manifest, files)
	return manifest, unpublished, err
}

// readFlushEdits returns the edits in the readable trailers of files, in log order.
func (c *IndexCheck) readFlushEdits(ctx context.Context, files []*formatpb.IndexFile) ([]*formatpb.Edit, error) {
	var edits []*formatpb.Edit
	for _, file := range files {
		edit, err := format.ReadFlushTrailer(newRemoteReader(ctx, c.runtime, c.store, file), file)
		if err != nil && !tree.IsDamage(err) {
			return nil, err
		} else if edit != nil {
			edits = append(edits, edit)
		}
	}
	slices.SortStableFunc(edits, func(a, b *formatpb.Edit) int {
		return cmp.Compare(a.Flush.FlushedIndex, b.Flush.FlushedIndex)
	})
	return edits, nil
}

// adoptFlush returns manifest unchanged unless edit continues it, and the store has all objects of edit.
func (c *IndexCheck) adoptFlush(
	ctx context.Context, manifest *format.Manifest, edit *formatpb.Edit,
) (*format.Manifest, error) {
	flush := edit.Flush
	// ApplyEdit also rejects a job before the fence, whose objects a delayed deletion may yet remove.
	next, rejection := format.ApplyEdit(manifest, edit, manifest.LogIndex+1)
	if isNext := rejection == nil && flush.Run.CompleteAfterVersion == format.GetVersionCounter(manifest); !isNext {
		return manifest, nil
	}
	added := &format.Manifest{Runs: []*formatpb.Run{flush.Run}}
	added.DedupSections = next.DedupSections[len(manifest.DedupSections):]
	if isComplete, err := c.hasAllObjects(ctx, added); !isComplete {
		return manifest, err
	}
	return next, nil
}

func (c *IndexCheck) areFilesIntact(ctx context.Context, manifest *format.Manifest) (bool, error) {
	check := NewIndexCheck(c.runtime, c.store)
	err := check.checkFiles(ctx, []*format.Manifest{manifest})
	return err == nil && len(check.ListDamage(manifest)) == 0, err
}

// areUnreferencedFilesIntact reports whether every index file that can be newer than manifest is readable.
func (c *IndexCheck) areUnreferencedFilesIntact(ctx context.Context, manifest *format.Manifest) (bool, error) {
	files, err := listUnreferencedFiles(ctx, c.store, manifest, keyspace.GetRange(manifest))
	for index := 0; index < len(files) && err == nil; index++ {
		err = format.VerifyFile(newRemoteReader(ctx, c.runtime, c.store, files[index]), files[index])
		if tree.IsDamage(err) || files[index].Size < format.HeaderSize {
			return false, nil
		}
	}
	return err == nil, err
}
