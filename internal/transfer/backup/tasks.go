package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// defaultTaskSize is the least data of a task. Its claim and its receipt then take a small share of its time.
	defaultTaskSize = 256 << 20
	// A task reads the whole index of its run to verify its objects, so it has taskIndexFactor times as much data.
	taskIndexFactor = 32
)

// task is the copy and the verification of a run's index file, or of some of its data objects.
type task struct {
	// name is the same in every process that plans with the same run and the same previous backup.
	name      string
	hashRange keyspace.Range
	run       *formatpb.Run
	// isPending selects rows of the run's object table from firstRow on. It is empty in the task of the index file.
	firstRow    int64
	isPending   []bool
	pendingSize int64
}

// planTasks returns the tasks of the source's large runs that neither the previous backup nor a receipt covers.
func (t *transfer) planTasks(ctx context.Context) (tasks []*task, err error) {
	manifests, err := bucket.LoadManifests(ctx, t.source, keyspace.AllHashes)
	if err != nil {
		return nil, err
	}
	listing, err := t.taskStore.listTasks(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, manifest := range manifests {
		planned, err := t.planPartition(ctx, manifest, listing)
		if err != nil {
			return nil, fmt.Errorf("partition %v: %w", keyspace.GetRange(manifest), err)
		}
		tasks = append(tasks, planned...)
	}
	return tasks, nil
}

func containsRun(manifest *format.Manifest, run *formatpb.Run) bool {
	return slices.ContainsFunc(manifest.GetRuns(), func(other *formatpb.Run) bool {
		return format.GetFileID(other.File) == format.GetFileID(run.File)
	})
}

// partitionPlanner divides the runs of one partition into tasks.
type partitionPlanner struct {
	*transfer
	hashRange keyspace.Range
	receipts  *receiptSet
	// previousObjects holds the objects of the previous backup's runs that merges have replaced since.
	previousObjects objectSet
}

func (t *transfer) planPartition(
	ctx context.Context, manifest *format.Manifest, listing taskListing,
) (tasks []*task, err error) {
	ancestor := t.previous.findAncestor(manifest)
	largeRuns := slices.DeleteFunc(slices.Clone(manifest.Runs), func(run *formatpb.Run) bool {
		return run.LiveBytes+run.File.Size < t.options.taskSize || containsRun(ancestor, run)
	})
	if len(largeRuns) == 0 {
		return nil, nil
	}
	p := &partitionPlanner{transfer: t, hashRange: keyspace.GetRange(manifest)}
	p.receipts, err = t.taskStore.loadReceipts(ctx, listing, p.hashRange)
	if err != nil {
		return nil, err
	}
	err = runForEach(ancestor.GetRuns(), func(run *formatpb.Run) error {
		if containsRun(manifest, run) {
			return nil
		}
		addObject := func(object format.Object) { p.previousObjects.addObject(object.ID, object.Size) }
		return ignoreDamage(bucket.VisitRunObjects(ctx, sched.NewSystemRuntime(), t.target, run, addObject))
	})
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex // guards tasks
	err = runForEach(largeRuns, func(run *formatpb.Run) error {
		planned, err := p.planRun(ctx, run)
		mutex.Lock()
		defer mutex.Unlock()
		tasks = append(tasks, planned...)
		return ignoreDamage(err)
	})
	return slices.DeleteFunc(tasks, listing.isFinished), err
}

// planRun chooses the boundaries of the tasks without regard to the receipts, which each process sees at another time.
func (p *partitionPlanner) planRun(ctx context.Context, run *formatpb.Run) (tasks []*task, err error) {
	fileID := format.GetFileID(run.File)
	addTask := func(firstRow int64) *task {
		name := fmt.Sprintf("%v-%v-%d-%d-%d-%d",
			p.hashRange, fileID.Range, fileID.Generation, fileID.Term, fileID.Sequence, len(tasks))
		tasks = append(tasks, &task{name: name, hashRange: p.hashRange, run: run, firstRow: firstRow})
		return tasks[len(tasks)-1]
	}
	current := addTask(0)
	if !p.receipts.hasIndexFile[fileID] {
		current.pendingSize = run.File.Size
	}
	var row, remainingSize int64
	err = bucket.VisitRunObjects(ctx, sched.NewSystemRuntime(), p.source, run, func(object format.Object) {
		if remainingSize <= 0 {
			current = addTask(row)
			remainingSize = max(p.options.taskSize, taskIndexFactor*format.GetRunIndexSize(run))
		}
		isNew := !p.previousObjects.containsObject(object.ID) && !format.IsQuarantined(run, object.ID)
		if isNew {
			remainingSize -= object.Size
		}
		isPending := isNew && !p.receipts.objects.containsObject(object.ID)
		if isPending {
			current.pendingSize += object.Size
		}
		current.isPending = append(current.isPending, isPending)
		row++
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(tasks, func(planned *task) bool { return planned.pendingSize == 0 }), nil
}

// listObjects returns the pending objects of the task.
func (t *transfer) listObjects(ctx context.Context, selected *task) (objects []format.Object, err error) {
	offset := -selected.firstRow
	err = bucket.VisitRunObjects(ctx, sched.NewSystemRuntime(), t.source, selected.run, func(object format.Object) {
		if 0 <= offset && offset < int64(len(selected.isPending)) && selected.isPending[offset] {
			objects = append(objects, object)
		}
		offset++
	})
	return objects, err
}
