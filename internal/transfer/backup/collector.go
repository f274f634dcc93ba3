package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// pruneBatchSize listed objects, which hold a petabyte, take 1 GiB. Each batch reads the object tables of all kept
// backups, so with smaller batches the time would grow with the square of the stored data.
const pruneBatchSize = 64 << 20

// collector deletes the objects that no kept backup references.
type collector struct {
	*pruner
	// The kept backups need neededRuns, and the index files and quarantine copies in isNeeded.
	neededRuns map[format.ObjectID]*formatpb.Run
	isNeeded   map[format.ObjectID]bool
	// keptGaps holds the periods whose objects may belong to a backup without a record.
	keptGaps []*recordGap
	// unneededKeys awaits its deletion.
	unneededKeys []string

	mutex sync.Mutex // guards the fields below while the runs are read
	// candidates holds listed data objects.
	candidates tree.ObjectSet
	// unreadableRuns holds the damage of each needed run whose object table is incomplete.
	unreadableRuns map[*formatpb.Run]error
	// isOnlyQuarantined holds the objects that are quarantined in every needed run that lists them.
	isOnlyQuarantined map[format.ObjectID]bool
}

func newCollector(p *pruner) *collector {
	return &collector{
		pruner: p, neededRuns: map[format.ObjectID]*formatpb.Run{}, isNeeded: map[format.ObjectID]bool{},
		unreadableRuns: map[*formatpb.Run]error{}, isOnlyQuarantined: map[format.ObjectID]bool{},
	}
}

func (c *collector) addReferences(manifests []*format.Manifest) {
	for _, manifest := range manifests {
		for _, file := range format.GetIndexFiles(manifest) {
			c.isNeeded[format.GetFileID(file)] = true
		}
		for _, run := range manifest.Runs {
			c.neededRuns[format.GetFileID(run.File)] = run
		}
		for _, object := range format.GetQuarantinedObjects(manifest.Runs...) {
			if id, _, ok := format.ParseObjectKey(object.Key); ok {
				c.isOnlyQuarantined[id] = true
			}
			if id, _, ok := format.ParseObjectKey(object.CopyKey); ok {
				c.isNeeded[id] = true
			}
		}
	}
}

func (c *collector) collectObjects(ctx context.Context) error {
	var listedCount int64
	err := objstore.ListAll(ctx, c.repository, format.ObjectPrefix, func(object objstore.ObjectInfo) error {
		containsObject := func(gap *recordGap) bool { return gap.containsTime(object.ModifiedTime) }
		switch id, isData, ok := format.ParseObjectKey(object.Key); {
		case !ok || c.isNeeded[id] || slices.ContainsFunc(c.keptGaps, containsObject):
		case isData:
			c.candidates.AddObject(id, object.Size)
		default:
			c.addUnneededObject(object.Key, object.Size)
		}
		listedCount++
		if c.OnProgress != nil {
			c.OnProgress(listedCount)
		}
		if listedCount%pruneBatchSize == 0 {
			return c.deleteCandidates(ctx)
		}
		return nil
	})
	if err == nil {
		err = c.deleteCandidates(ctx)
	}
	if err == nil {
		err = c.eraseQuarantinedObjects(ctx)
	}
	for _, damage := range c.unreadableRuns {
		c.result.Problems = append(c.result.Problems,
			fmt.Sprintf("the data objects that a damaged index file of a kept backup may list stay: %v", damage))
	}
	return err
}

func (c *collector) addUnneededObject(key string, size int64) {
	c.unneededKeys = append(c.unneededKeys, key)
	c.result.DeletedObjectCount++
	c.result.DeletedBytes += size
}

// deleteCandidates deletes the candidates that no needed run lists.
func (c *collector) deleteCandidates(ctx context.Context) error {
	removeObjects := func(run *formatpb.Run) error { return c.removeListedObjects(ctx, run) }
	if err := runForEach(slices.Collect(maps.Values(c.neededRuns)), removeObjects); err != nil {
		return fmt.Errorf("read the object table of a kept backup: %w", err)
	}
	for id, size := range c.candidates.IterateIDs() {
		if !c.mayBeInUnreadableRun(id) {
			c.addUnneededObject(id.GetDataKey(), size)
		}
		if len(c.unneededKeys) < deleteBatchSize {
			continue
		}
		if err := c.deleteUnneededKeys(ctx); err != nil {
			return err
		}
	}
	c.candidates = tree.ObjectSet{}
	return c.deleteUnneededKeys(ctx)
}

func (c *collector) deleteUnneededKeys(ctx context.Context) error {
	keys := c.unneededKeys
	c.unneededKeys = nil
	if c.IsDryRun {
		return nil
	}
	return c.lease.deleteKeys(ctx, keys)
}

func (c *collector) removeListedObjects(ctx context.Context, run *formatpb.Run) error {
	err := bucket.VisitRunObjects(ctx, sched.NewSystemRuntime(), c.repository, run, func(object format.Object) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.candidates.RemoveObject(object.ID)
		if !format.IsQuarantined(run, object.ID) {
			delete(c.isOnlyQuarantined, object.ID)
		}
	})
	if !tree.IsDamage(err) {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreadableRuns[run] = err
	return nil
}

// mayBeInUnreadableRun uses the manifests, which name the partitions that wrote the objects of each run.
func (c *collector) mayBeInUnreadableRun(id format.ObjectID) bool {
	for run := range c.unreadableRuns {
		writers := slices.Concat(run.DataRanges, run.EncryptedRanges)
		if format.ContainsWriter(writers, id.Range) || format.IsQuarantined(run, id) {
			return true
		}
	}
	return false
}
