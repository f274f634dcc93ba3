package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// PruneOptions select the backups to keep. The newest one is always kept, and so is one that has messages which the
// newest has lost.
type PruneOptions struct {
	// A backup stays if it is one of the newest KeepCount, or is younger than KeepDuration by any clock.
	KeepCount    int
	KeepDuration time.Duration
	IsDryRun     bool
	// OnProgress, if set, receives the number of objects that have been listed.
	OnProgress func(listedCount int64)
}

// PruneResult describes what was deleted, or would be in a dry run.
type PruneResult struct {
	DeletedIDs         []string `json:"deleted_ids"`
	KeptIDs            []string `json:"kept_ids"`
	DeletedObjectCount int64    `json:"deleted_object_count"`
	DeletedBytes       int64    `json:"deleted_bytes"`
	// Problems names what stays only because of damage.
	Problems []string `json:"problems,omitempty"`
	// UnrecordedBackups describes what stays because it may be an older backup that has lost its record.
	UnrecordedBackups []string `json:"unrecorded_backups,omitempty"`
}

type pruner struct {
	PruneOptions
	repository objstore.Store
	// lease is nil in a dry run.
	lease  *lease
	result PruneResult
}

// PruneBackups deletes backups, and then every object that no remaining backup references.
func PruneBackups(ctx context.Context, repository objstore.Store, options PruneOptions) (_ PruneResult, err error) {
	p := &pruner{PruneOptions: options, repository: repository}
	p.result = PruneResult{DeletedIDs: []string{}, KeptIDs: []string{}}
	if !options.IsDryRun {
		p.lease, err = acquireExclusiveLease(ctx, repository)
		if err != nil {
			return PruneResult{}, err
		}
		defer p.lease.release()
	}
	objects := newCollector(p)
	// This precedes the selection, so that a late catalog key adds no backup that is aborted afterwards.
	objects.keptGaps, err = p.abortUnfinishedBackups(ctx)
	if err != nil {
		return PruneResult{}, err
	}
	deleted, err := p.selectBackups(ctx, objects)
	if err != nil {
		return PruneResult{}, fmt.Errorf("nothing was deleted: %w", err)
	}
	if !options.IsDryRun {
		// The objects of an unfinished backup are deleted below, so its receipts would name missing objects.
		if err := deletePrefixes(ctx, p.lease, taskPrefix); err != nil {
			return PruneResult{}, err
		}
		if err := deleteBackups(ctx, p.lease, deleted); err != nil {
			return p.result, err
		}
	}
	err = objects.collectObjects(ctx)
	return p.result, err
}

// selectBackups returns the backups to delete, and adds the references of the others to objects.
func (p *pruner) selectBackups(ctx context.Context, objects *collector) (deleted []*catalogEntry, err error) {
	entries, err := loadCatalog(ctx, p.repository)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, errors.New("no backup record exists, so the needed objects are unknown; " +
			"restore the records, make a backup, or run qcommit backup delete --all")
	}
	isKept := map[string]bool{}
	for index, entry := range entries {
		isNewest := len(entries)-index <= max(1, p.KeepCount)
		isKept[entry.id] = isNewest || p.isWithinKeepDuration(entry) || entry.positionError != nil
	}
	if err := p.keepLastIntactCopies(ctx, entries, isKept); err != nil {
		return nil, err
	}
	keptGaps, err := p.keepUnrecordedBackups(ctx, entries, isKept)
	if err != nil {
		return nil, err
	}
	objects.keptGaps = append(objects.keptGaps, keptGaps...)
	for _, entry := range entries {
		if !isKept[entry.id] {
			deleted = append(deleted, entry)
			p.result.DeletedIDs = append(p.result.DeletedIDs, entry.id)
			continue
		}
		kept, err := p.readKeptRecord(ctx, entry.id)
		if err != nil {
			return nil, err
		}
		objects.addReferences(kept.manifests)
		p.result.KeptIDs = append(p.result.KeptIDs, entry.id)
	}
	return deleted, nil
}

// isWithinKeepDuration lets a backup expire only if the clocks of the machines and of the store agree.
func (p *pruner) isWithinKeepDuration(entry *catalogEntry) bool {
	age := min(time.Since(entry.startTime), p.getStoreTime().Sub(entry.storedTime))
	return max(0, age) < p.KeepDuration
}

func (p *pruner) getStoreTime() time.Time {
	storeTime := time.Now() // A dry run makes no PUT that would reveal the store's time.
	if p.lease != nil {
		storeTime = p.lease.acquisitionTime
	}
	return storeTime
}

func (p *pruner) readKeptRecord(ctx context.Context, id string) (*record, error) {
	kept, err := readRecord(ctx, p.repository, id)
	if tree.IsDamage(err) {
		err = fmt.Errorf("the objects of a kept backup are unknown: %w; restore the record, or run "+
			"qcommit backup delete --backup %s", err, id)
	}
	return kept, err
}
