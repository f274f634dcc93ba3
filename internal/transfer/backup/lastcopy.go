package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// keepLastIntactCopies adds to isKept each backup that may have the last copy of a message. For each damaged object of
// the newest backup, the candidate is the last backup before that damage.
func (p *pruner) keepLastIntactCopies(ctx context.Context, entries []*catalogEntry, isKept map[string]bool) error {
	newest, err := p.readKeptRecord(ctx, entries[len(entries)-1].id)
	if err != nil {
		return err
	}
	remainingKeys, err := p.findDamagedKeys(ctx, newest)
	if err != nil {
		return err
	}
	for _, entry := range slices.Backward(entries[:len(entries)-1]) {
		if len(remainingKeys) == 0 {
			break
		}
		candidate, err := readRecord(ctx, p.repository, entry.id)
		if tree.IsDamage(err) {
			continue
		} else if err != nil {
			return err
		}
		wasDamaged := getDamagedKeys(candidate.Problems)
		isNewDamage := func(key string) bool { return remainingKeys[key] && !wasDamaged[key] }
		hasNewDamage := func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Keys(remainingKeys)), isNewDamage)
		}
		if hasNewDamage() {
			// The candidate can share an object that was lost after it had been verified.
			wasDamaged, err = p.findDamagedKeys(ctx, candidate)
			if err != nil {
				return err
			}
		}
		if !isKept[entry.id] && hasNewDamage() {
			isKept[entry.id], err = p.holdsLostMessages(ctx, candidate, newest, isNewDamage)
			if err != nil {
				return err
			}
		}
		maps.DeleteFunc(remainingKeys, func(key string, _ bool) bool { return !wasDamaged[key] })
	}
	return p.keepNewerStates(ctx, entries, newest, isKept)
}

// keepNewerStates adds to isKept each backup that has a newer state of any partition than newest. If the source loses
// one partition's manifest, the progress of the others still makes its next backup the newest.
func (p *pruner) keepNewerStates(
	ctx context.Context, entries []*catalogEntry, newest *record, isKept map[string]bool,
) error {
	manifests := newest.listManifestsAndPlaceholders()
	for _, entry := range entries {
		if isKept[entry.id] {
			continue
		}
		candidate, err := readRecord(ctx, p.repository, entry.id)
		if tree.IsDamage(err) {
			continue
		} else if err != nil {
			return err
		}
		index := slices.IndexFunc(manifests, func(manifest *format.Manifest) bool {
			return candidate.hasNewerState(newest, manifest)
		})
		if index < 0 {
			continue
		}
		isKept[entry.id] = true
		p.result.Problems = append(p.result.Problems, fmt.Sprintf("backup %s stays, because it has a newer state of "+
			"partition %v than the newest backup; make a backup of that state, or run "+
			"qcommit backup delete --backup %[1]s", entry.id, keyspace.GetRange(manifests[index])))
	}
	return nil
}

// findDamagedKeys returns the objects of stored that were damaged when it was made, or are missing now.
func (p *pruner) findDamagedKeys(ctx context.Context, stored *record) (map[string]bool, error) {
	var listedDamage damageSet
	err := runForEach(stored.manifests, func(manifest *format.Manifest) error {
		return findListedDamage(ctx, p.repository, manifest, &listedDamage)
	})
	keys := getDamagedKeys(stored.Problems)
	for key := range listedDamage.iterateCauses {
		keys[key] = true
	}
	return keys, err
}

// holdsLostMessages also adds the reason for a true result to the problems.
func (p *pruner) holdsLostMessages(
	ctx context.Context, candidate, newest *record, isDamaged func(key string) bool,
) (bool, error) {
	for _, manifest := range newest.manifests {
		sessions, err := p.describeLostSessions(ctx, candidate.findAncestor(manifest), manifest, isDamaged)
		if tree.IsDamage(err) {
			sessions = fmt.Sprintf("partition %v", keyspace.GetRange(manifest))
		} else if err != nil {
			return false, err
		}
		if sessions != "" {
			p.result.Problems = append(p.result.Problems, fmt.Sprintf("backup %s stays, because it may have messages "+
				"of %s that the newest backup has lost; make an intact backup, or run "+
				"qcommit backup delete --backup %[1]s", candidate.ID, sessions))
			return true, nil
		}
	}
	return false, nil
}

// describeLostSessions returns "" if ancestor has none of the messages that the damaged objects of manifest held.
func (p *pruner) describeLostSessions(
	ctx context.Context, ancestor, manifest *format.Manifest, isDamaged func(key string) bool,
) (string, error) {
	runtime, hashRange := sched.NewSystemRuntime(), keyspace.GetRange(manifest)
	isDamagedObject := func(object format.Object) bool { return isDamaged(object.ID.GetDataKey()) }
	for _, run := range manifest.Runs {
		if ancestor == nil || hasDamagedPart(run.File, isDamaged) {
			return fmt.Sprintf("partition %v", hashRange), nil
		}
		extents, err := bucket.FindExtents(ctx, runtime, p.repository, hashRange, run, isDamagedObject)
		if err != nil {
			return "", err
		}
		sessionID, err := bucket.FindSessionWithIndexes(ctx, runtime, p.repository, ancestor, extents)
		if err != nil || sessionID != "" {
			return fmt.Sprintf("session %q", sessionID), err
		}
	}
	return "", nil
}
