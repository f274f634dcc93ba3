package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const deleteBatchSize = 1000

// PruneOptions select the backups to keep. The newest one, and the newest without problems, are always kept.
type PruneOptions struct {
	// A backup stays if it is one of the newest KeepCount, or has started within KeepDuration.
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
}

type pruner struct {
	PruneOptions
	repository objstore.Store
	lease      *lease
	result     PruneResult
	// The kept backups need neededRuns, and the index files and quarantine copies in isNeeded.
	neededRuns map[format.ObjectID]*formatpb.Run
	isNeeded   map[format.ObjectID]bool
	// candidates holds listed data objects, and unneededKeys what awaits its deletion.
	candidates   tree.ObjectSet
	unneededKeys []string
}

// PruneBackups deletes backups, and then every object that no remaining backup references.
func PruneBackups(ctx context.Context, repository objstore.Store, options PruneOptions) (PruneResult, error) {
	// This keeps a lease out of a store that is no repository.
	_, err := listIDs(ctx, repository)
	if err != nil {
		return PruneResult{}, err
	}
	p := &pruner{
		PruneOptions: options, repository: repository,
		neededRuns: map[format.ObjectID]*formatpb.Run{}, isNeeded: map[format.ObjectID]bool{},
	}
	if !options.IsDryRun {
		if p.lease, err = acquireLease(ctx, repository, pruneOperation); err != nil {
			return PruneResult{}, err
		}
		defer p.lease.release()
	}
	steps := []func(context.Context) error{p.selectBackups, p.loadReferences, p.deleteRecords, p.deleteObjects}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return p.result, err
		}
	}
	return p.result, nil
}

func (p *pruner) selectBackups(ctx context.Context) error {
	summaries, err := ListBackups(ctx, p.repository)
	newestIntactIndex := -1
	for index, summary := range summaries {
		if len(summary.Problems) == 0 {
			newestIntactIndex = index
		}
	}
	p.result = PruneResult{DeletedIDs: []string{}, KeptIDs: []string{}}
	for index, summary := range summaries {
		isRecent := len(summaries)-index <= max(1, p.KeepCount) || time.Since(summary.StartTime) < p.KeepDuration
		if isRecent || index == newestIntactIndex {
			p.result.KeptIDs = append(p.result.KeptIDs, summary.ID)
		} else {
			p.result.DeletedIDs = append(p.result.DeletedIDs, summary.ID)
		}
	}
	return err
}

func (p *pruner) loadReferences(ctx context.Context) error {
	for _, id := range p.result.KeptIDs {
		kept, err := readRecord(ctx, p.repository, id)
		if err != nil {
			return fmt.Errorf("nothing was deleted, because the objects of a kept backup are unknown: %w", err)
		}
		for _, partition := range kept.Partitions {
			manifest, err := format.DecodeManifest(partition.Manifest)
			if err != nil {
				return err
			}
			p.addReferences(manifest)
		}
	}
	return nil
}

func (p *pruner) addReferences(manifest *format.Manifest) {
	for _, file := range format.GetIndexFiles(manifest) {
		p.isNeeded[format.GetFileID(file)] = true
	}
	for _, run := range manifest.Runs {
		p.neededRuns[format.GetFileID(run.File)] = run
		for _, object := range run.QuarantinedObjects {
			if id, _, ok := format.ParseObjectKey(object.CopyKey); ok {
				p.isNeeded[id] = true
			}
		}
	}
}

func (p *pruner) deleteRecords(ctx context.Context) error {
	for _, id := range p.result.DeletedIDs {
		p.unneededKeys = append(p.unneededKeys, recordPrefix+id)
	}
	return p.deleteUnneededKeys(ctx)
}

func (p *pruner) deleteObjects(ctx context.Context) error {
	var listedCount int64
	err := objstore.ListAll(ctx, p.repository, format.ObjectPrefix, func(object objstore.ObjectInfo) error {
		switch id, isData, ok := format.ParseObjectKey(object.Key); {
		case !ok || p.isNeeded[id]:
		case isData:
			p.candidates.AddObject(id, object.Size)
		default:
			p.addUnneededObject(object.Key, object.Size)
		}
		listedCount++
		if p.OnProgress != nil {
			p.OnProgress(listedCount)
		}
		if listedCount%tree.DefaultListingBatchSize == 0 {
			return p.deleteCandidates(ctx)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return p.deleteCandidates(ctx)
}

func (p *pruner) addUnneededObject(key string, size int64) {
	p.unneededKeys = append(p.unneededKeys, key)
	p.result.DeletedObjectCount++
	p.result.DeletedBytes += size
}

// deleteCandidates deletes the candidates that no needed run lists.
func (p *pruner) deleteCandidates(ctx context.Context) error {
	var mutex sync.Mutex // guards p.candidates
	err := runForEach(slices.Collect(maps.Values(p.neededRuns)), func(run *formatpb.Run) error {
		return bucket.VisitRunObjects(ctx, sched.NewSystemRuntime(), p.repository, run, func(object format.Object) {
			mutex.Lock()
			defer mutex.Unlock()
			p.candidates.RemoveObject(object.ID)
		})
	})
	if err != nil {
		return fmt.Errorf("read the object table of a kept backup: %w", err)
	}
	// RemoveObject can reorder the set, so it must not run during the iteration.
	for _, id := range slices.Collect(p.candidates.IterateIDs()) {
		size, _ := p.candidates.RemoveObject(id)
		p.addUnneededObject(id.GetDataKey(), size)
	}
	p.candidates = tree.ObjectSet{}
	return p.deleteUnneededKeys(ctx)
}

func (p *pruner) deleteUnneededKeys(ctx context.Context) error {
	keys := p.unneededKeys
	p.unneededKeys = nil
	if p.IsDryRun {
		return nil
	}
	for batch := range slices.Chunk(keys, deleteBatchSize) {
		deleteBatch := func(ctx context.Context) error { return p.repository.Delete(ctx, batch) }
		if err := p.lease.runWhileValid(ctx, deleteBatch); err != nil {
			return err
		}
	}
	return nil
}
