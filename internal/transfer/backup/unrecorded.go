package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// Release 51fb73e wrote no catalog, so a backup of it whose record is lost leaves only index files that no
// recorded backup has copied. An interrupted or overtaken copy leaves such files too. A prune cannot distinguish the
// two, and so treats them as a backup, which stays for as long as its options would keep one.

// recordDelay covers the time from the end of a backup to the PUT of its record, and the rounding of the store's times.
const recordDelay = 2 * time.Second

// getStoreStartTime returns when the backup with the record stored started, by the store's clock.
func (e *catalogEntry) getStoreStartTime(stored *record) time.Time {
	return e.storedTime.Add(stored.StartTime.Sub(stored.EndTime) - recordDelay)
}

// recordGap is the period between two consecutive records, by the store's clock.
type recordGap struct {
	// previous is nil before the first record, and next after the last.
	previous, next *catalogEntry
	// newerCount is the number of backups after the gap.
	newerCount int
	// nextStartTime is when the next backup started, by the store's clock, or the zero value.
	nextStartTime time.Time
	// newestFile is the zero value, or the last index part of the period that the next backup has not copied.
	newestFile objstore.ObjectInfo
}

// containsTime includes both bounds, because S3 reports whole seconds.
func (g *recordGap) containsTime(putTime time.Time) bool {
	isAfterStart := g.previous == nil || !putTime.Before(g.previous.storedTime)
	return isAfterStart && (g.next == nil || !putTime.After(g.next.storedTime))
}

// keepUnrecordedBackups returns the periods whose objects must stay. It adds to isKept the backup before each, with
// which the unrecorded one shares its older objects.
func (p *pruner) keepUnrecordedBackups(
	ctx context.Context, entries []*catalogEntry, isKept map[string]bool,
) ([]*recordGap, error) {
	gaps, err := listGapsBeforeCatalog(ctx, p.repository, entries)
	if err != nil || len(gaps) == 0 {
		return nil, err
	}
	if err := findUnrecordedFiles(ctx, p.repository, entries, gaps); err != nil {
		return nil, err
	}
	gaps = slices.DeleteFunc(gaps, func(gap *recordGap) bool {
		age := max(0, p.getStoreTime().Sub(gap.newestFile.ModifiedTime))
		return gap.newestFile.Key == "" || gap.newerCount >= max(1, p.KeepCount) && age >= p.KeepDuration
	})
	for _, gap := range gaps {
		description := fmt.Sprintf("the backup that copied %s at %s has lost its record or did not finish; "+
			"its objects stay", gap.newestFile.Key, gap.newestFile.ModifiedTime.UTC().Format(time.RFC3339))
		if gap.previous != nil {
			isKept[gap.previous.id] = true
			description += ", and so does backup " + gap.previous.id
		}
		if gap.next == nil {
			p.result.Problems = append(p.result.Problems, description+"; restore the record, or make a backup")
		} else {
			p.result.UnrecordedBackups = append(p.result.UnrecordedBackups, description)
		}
	}
	return gaps, nil
}

// listGapsBeforeCatalog returns the gaps in which a backup without a catalog key can be young enough to stay.
func listGapsBeforeCatalog(
	ctx context.Context, repository objstore.Store, entries []*catalogEntry,
) ([]*recordGap, error) {
	var marker repositoryMarker
	if err := ignoreDamage(readJSON(ctx, repository, repositoryKey, &marker)); err != nil {
		return nil, err
	}
	// With a sequence above 1, the first backup of the catalog has expired, and therefore every earlier one.
	if marker.HasCompleteCatalog || entries[0].sequence > 1 {
		return nil, nil
	}
	gaps := []*recordGap{{newerCount: len(entries)}}
	for index, entry := range entries {
		gaps[index].next = entry
		if entry.sequence > 0 {
			break
		}
		gaps = append(gaps, &recordGap{previous: entry, newerCount: len(entries) - index - 1})
	}
	return gaps, nil
}

// findUnrecordedFiles sets the nextStartTime and newestFile of gaps, each of which precedes the entry with its index.
func findUnrecordedFiles(
	ctx context.Context, repository objstore.Store, entries []*catalogEntry, gaps []*recordGap,
) error {
	isReferenced := map[format.ObjectID]bool{}
	for index, entry := range entries {
		stored, err := readRecord(ctx, repository, entry.id)
		if tree.IsDamage(err) {
			continue
		} else if err != nil {
			return err
		}
		if index < len(gaps) {
			gaps[index].nextStartTime = entry.getStoreStartTime(stored)
		}
		for _, manifest := range stored.manifests {
			for _, file := range format.GetIndexFiles(manifest) {
				isReferenced[format.GetFileID(file)] = true
			}
		}
	}
	return objstore.ListAll(ctx, repository, format.ObjectPrefix, func(object objstore.ObjectInfo) error {
		id, isData, ok := format.ParseObjectKey(object.Key)
		if !ok || isData {
			return nil
		}
		putTime := object.ModifiedTime
		for _, gap := range gaps {
			isUnrecorded := !isReferenced[id] || putTime.Before(gap.nextStartTime)
			if isUnrecorded && gap.containsTime(putTime) && !putTime.Before(gap.newestFile.ModifiedTime) {
				gap.newestFile = object
			}
		}
		return nil
	})
}
