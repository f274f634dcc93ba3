package compaction

import (
	"context"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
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
	isDamaged, err := m.loadSharedDamage(ctx, manifest)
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

func (m *Maintainer) loadSharedDamage(ctx context.Context, own *format.Manifest) (map[format.ObjectID]bool, error) {
	isDamaged := map[format.ObjectID]bool{}
	if getSharingRange(own) == keyspace.GetRange(own) {
		return isDamaged, nil
	}
	manifests, err := bucket.LoadManifests(ctx, m.options.Store, getSharingRange(own))
	for _, manifest := range manifests {
		for _, id := range format.ListDamagedSharedObjects(manifest) {
			isDamaged[id] = true
		}
	}
	return isDamaged, err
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
