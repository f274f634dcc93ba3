package compaction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/scrub"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// getSharingRange returns the range of all partitions that can list the encrypted objects of manifest.
func getSharingRange(manifest *format.Manifest) keyspace.Range {
	widest := keyspace.GetRange(manifest)
	for _, run := range manifest.Runs {
		for _, writer := range run.EncryptedRanges {
			if keyspace.GetRange(writer).ContainsRange(widest) {
				widest = keyspace.GetRange(writer)
			}
		}
	}
	return widest
}

func (m *Maintainer) isSharingCheckDue() bool {
	return m.options.Runtime.Elapsed() >= m.nextSharingCheckAt
}

// findSharedDamage asks the merges to copy this partition's part of each object that another descendant
// of its writer has quarantined. Only then can the object be deleted, which that partition's erasure needs.
func (m *Maintainer) findSharedDamage(ctx context.Context, current *tree.Tree) error {
	manifest, history := current.Manifest(), m.options.History
	interval := m.options.schedule.CheckInterval
	m.nextSharingCheckAt = history.limitDueTime(manifest, sharingCheck, m.options.Runtime.Elapsed()+interval)
	if !m.isSharingCheckDue() {
		return nil
	}
	isDamaged, err := m.loadSharedDamage(ctx, manifest, maxReloadCount)
	rewrites := map[format.ObjectID][]format.ObjectID{}
	for index := 0; index < len(manifest.Runs) && len(isDamaged) > 0 && err == nil; index++ {
		run := manifest.Runs[index]
		err = current.OpenRun(index).VisitObjects(func(_ int64, object format.Object) {
			if runID := format.GetFileID(run.File); isDamaged[object.ID] && !format.IsQuarantined(run, object.ID) {
				rewrites[runID] = append(rewrites[runID], object.ID)
			}
		})
	}
	if err == nil {
		m.sharedRewrites.Store(&rewrites)
		history.clearDueTime(manifest, sharingCheck)
	}
	return err
}

// loadSharedDamage makes one listing, and reads only the manifests that no maintainer of the node has read. All
// descendants of a partition would otherwise read each other's manifests in each check. It lists again, up to
// reloadCount times, if a manifest was collected after the listing.
func (m *Maintainer) loadSharedDamage(
	ctx context.Context, own *format.Manifest, reloadCount int,
) (map[format.ObjectID]bool, error) {
	isDamaged, sharingRange := map[format.ObjectID]bool{}, getSharingRange(own)
	if sharingRange == keyspace.GetRange(own) {
		return isDamaged, nil
	}
	var newestIDs []format.ManifestID
	err := bucket.ListRangeKeys(ctx, m.options.Store, format.ManifestPrefix, sharingRange, func(key string) error {
		id, isValid := format.ParseManifestKey(key)
		// The keys of one range are adjacent.
		if lastIndex := len(newestIDs) - 1; isValid && (lastIndex < 0 || newestIDs[lastIndex].Range != id.Range) {
			newestIDs = append(newestIDs, id)
		} else if isValid && id.Compare(newestIDs[lastIndex]) > 0 {
			newestIDs[lastIndex] = id
		}
		return nil
	})
	var collectedError error
	for index := 0; index < len(newestIDs) && err == nil; index++ {
		var objectIDs []format.ObjectID
		objectIDs, err = m.loadDamagedObjects(ctx, newestIDs[index])
		if errors.Is(err, objstore.ErrNotFound) {
			collectedError, err = err, nil
		}
		for _, id := range objectIDs {
			isDamaged[id] = true
		}
	}
	if err == nil && collectedError != nil && reloadCount > 0 {
		return m.loadSharedDamage(ctx, own, reloadCount-1)
	}
	return isDamaged, cmp.Or(err, collectedError)
}

// loadDamagedObjects returns format.ListDamagedSharedObjects of the manifest with id.
func (m *Maintainer) loadDamagedObjects(ctx context.Context, id format.ManifestID) ([]format.ObjectID, error) {
	if known := m.options.History.getSharedDamage(id.Range); known.manifestID == id {
		return known.objectIDs, nil
	}
	data, err := m.options.Store.Get(ctx, id.GetKey(), 0, objstore.WholeObject)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", id.GetKey(), err)
	}
	manifest, err := format.DecodeManifest(data)
	if err != nil {
		return nil, nil //nolint:nilerr // Its leader publishes it again, and it must not hide the damage of the others.
	}
	damage := sharedDamage{manifestID: id, objectIDs: format.ListDamagedSharedObjects(manifest)}
	m.options.History.setSharedDamage(damage)
	return damage.objectIDs, nil
}

// getFindings returns those of the scrub, with the result of findSharedDamage.
func (m *Maintainer) getFindings() scrub.Findings {
	findings := m.scrubber.GetFindings()
	if shared := m.sharedRewrites.Load(); shared != nil && len(*shared) > 0 {
		rewrites := maps.Clone(*shared)
		for runID, ids := range findings.Rewrites {
			rewrites[runID] = slices.Concat(rewrites[runID], ids)
		}
		findings.Rewrites = rewrites
	}
	return findings
}
