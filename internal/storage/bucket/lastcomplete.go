package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxReplicationLag bounds the commits that a selection drops. An object that older manifests also lack is lost, and a
// replica that keeps deleted keys would offer a manifest from before that object, however old.
const maxReplicationLag = time.Hour

// SelectCompleteManifests takes the result of LoadManifests. It replaces each manifest that names a missing or damaged
// object by the newest older one that names none, if there is one. A replica of a bucket receives keys in any order.
func (c *IndexCheck) SelectCompleteManifests(
	ctx context.Context, manifests []*format.Manifest,
) ([]*format.Manifest, error) {
	storedIDs, err := ListManifests(ctx, c.store, "")
	if err != nil {
		return nil, err
	}
	selected := slices.Clone(manifests)
	err = sched.RunConcurrently(c.runtime, referenceTaskCount, len(manifests), func(index int) (err error) {
		if c.lostRanges[keyspace.GetRange(manifests[index])] == nil {
			selected[index], err = c.findCompleteManifest(ctx, manifests[index], storedIDs)
		}
		return err
	})
	c.rollbacks = nil
	for index, manifest := range manifests {
		if selected[index] != manifest {
			c.rollbacks = append(c.rollbacks, manifest)
		}
	}
	return selected, err
}

// findCompleteManifest returns newest if that is complete, or if no recent manifest of its generation is.
func (c *IndexCheck) findCompleteManifest(
	ctx context.Context, newest *format.Manifest, storedIDs []format.ManifestID,
) (*format.Manifest, error) {
	if len(c.ListDamage(newest)) == 0 {
		missing, err := checkReferences(ctx, c.runtime, c.store, newest, ignoreQuarantined)
		if err != nil || len(missing.Examples) == 0 {
			return newest, err
		}
	}
	// The writes after recentVersion are within maxReplicationLag. An idle partition's last manifest can be much older.
	newestID, recentVersion := format.GetManifestID(newest), getVersionBeforeLastFlush(newest)
	for _, id := range selectOverlappingIDs(storedIDs, newestID.Range) {
		isOlder := id.Generation == newestID.Generation && id.Compare(newestID) < 0
		if !isOlder || !id.Range.ContainsRange(newestID.Range) {
			continue
		}
		older, err := readManifest(ctx, c.store, id)
		if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
			continue
		} else if err != nil {
			return newest, err
		}
		for keyspace.GetRange(older) != newestID.Range {
			left, right := format.SplitManifest(older, older.LogIndex)
			if older = left; newest.FirstHash > left.LastHash {
				older = right
			}
		}
		if newest.LastCommitTime-older.LastCommitTime <= maxReplicationLag.Microseconds() {
			recentVersion = min(recentVersion, getVersionBeforeLastFlush(older))
		} else if format.GetVersionCounter(older) < recentVersion {
			break
		}
		if isComplete, err := c.hasAllObjects(ctx, older); err != nil {
			return newest, err
		} else if isComplete {
			return older, nil
		}
	}
	return newest, nil
}

// getVersionBeforeLastFlush returns the last version of manifest if a merge has replaced the run of that flush.
func getVersionBeforeLastFlush(manifest *format.Manifest) uint64 {
	for _, run := range manifest.Runs {
		if run.FlushCount == 1 && run.LastVersion == manifest.LastVersion {
			return run.CompleteAfterVersion
		}
	}
	return manifest.LastVersion
}

// hasAllObjects reports whether the index files of manifest are intact, and its data objects exist.
func (c *IndexCheck) hasAllObjects(ctx context.Context, manifest *format.Manifest) (bool, error) {
	if isIntact, err := c.areFilesIntact(ctx, manifest); !isIntact {
		return false, err
	}
	missing, err := checkReferences(ctx, c.runtime, c.store, manifest, ignoreQuarantined)
	return err == nil && len(missing.Examples) == 0, err
}

// findRollback returns the incomplete manifest in place of which manifest is restored, or nil.
func (c *IndexCheck) findRollback(manifest *format.Manifest) *format.Manifest {
	for _, incomplete := range c.rollbacks {
		if keyspace.GetRange(incomplete) == keyspace.GetRange(manifest) {
			return incomplete
		}
	}
	return nil
}

// DescribeRollbacks returns a warning for each manifest that SelectCompleteManifests has replaced.
func (c *IndexCheck) DescribeRollbacks() (warnings []string) {
	for _, incomplete := range c.rollbacks {
		warnings = append(warnings, fmt.Sprintf("Partition %v continues from an older manifest, because %s is "+
			"incomplete. Any of its sessions may lack its last commits or its delete.",
			keyspace.GetRange(incomplete), format.GetManifestID(incomplete).GetKey()))
	}
	return warnings
}
