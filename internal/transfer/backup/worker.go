package backup

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// A copy has two phases. In the first, the main process and any number of workers execute the tasks of the large runs,
// and store a receipt for each. In the second (copier.go), the main process alone copies and verifies whatever no
// receipt covers. Only the second phase decides that a copy is complete or damaged, so the first may omit or repeat
// any task.

// concurrentTaskCount tasks run in one process, so that the copies of one overlap the verification of others.
const concurrentTaskCount = 3

// errCopyFinished means that another process has completed the backup or the restore.
var errCopyFinished = errors.New("another process has completed the copy")

// executeSharedTasks is the first phase. It plans again while that leaves less to do, because the cluster replaces
// and adds runs meanwhile.
func (t *transfer) executeSharedTasks(ctx context.Context) error {
	for previousSize := int64(math.MaxInt64); ; {
		tasks, err := t.planTasks(ctx)
		var pendingSize int64
		for _, planned := range tasks {
			pendingSize += planned.pendingSize
		}
		if err != nil || pendingSize == 0 || pendingSize >= previousSize {
			return err
		}
		previousSize = pendingSize
		if err := t.executeTasks(ctx, tasks); errors.Is(err, errCopyFinished) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (t *transfer) executeTasks(ctx context.Context, tasks []*task) error {
	defer t.progress.RemainingTaskCount.Store(0)
	// Processes that start together would otherwise all claim the same task.
	rand.Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] })
	queue := &taskQueue{transfer: t, tasks: tasks}
	slots := semaphore.NewWeighted(concurrentTaskCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			if err := slots.Acquire(ctx, 1); err != nil {
				return err
			}
			claimed, err := queue.claimNextTask(ctx)
			if claimed == nil {
				return err
			}
			group.Go(func() error {
				defer slots.Release(1)
				err := t.executeTask(ctx, claimed)
				if tree.IsDamage(err) {
					queue.unreadableRuns.Store(claimed.run, true)
				}
				return ignoreDamage(err)
			})
		}
	})
	return group.Wait()
}

// taskQueue holds the tasks of one plan that this process has not started.
type taskQueue struct {
	*transfer
	tasks []*task
	// unreadableRuns holds the runs whose index file the source has collected or lost.
	unreadableRuns sync.Map
}

// claimNextTask returns nil if this process has nothing more to do. A worker executes only unclaimed tasks. The main
// process then repeats the claimed ones, oldest first, so no timeout has to decide whether a worker is dead.
func (q *taskQueue) claimNextTask(ctx context.Context) (*task, error) {
	for {
		listing, err := q.taskStore.listTasks(ctx, "")
		if err == nil {
			// The completion of a copy deletes its receipts, so this check must follow the listing.
			err = q.checkIsUnfinished(ctx)
		}
		if err != nil {
			return nil, err
		}
		q.tasks = slices.DeleteFunc(q.tasks, func(queued *task) bool {
			_, isUnreadable := q.unreadableRuns.Load(queued.run)
			return isUnreadable || listing.isFinished(queued)
		})
		q.progress.RemainingTaskCount.Store(int64(len(q.tasks)))
		if len(q.tasks) == 0 {
			return nil, nil
		}
		next := slices.MinFunc(q.tasks, listing.compareClaims)
		if listing.isClaimed(next) && q.options.IsWorker {
			return nil, nil
		}
		if !listing.isClaimed(next) {
			isFirst, err := q.taskStore.claimTask(ctx, next)
			if err != nil {
				return nil, err
			} else if !isFirst {
				continue
			}
		}
		q.tasks = slices.DeleteFunc(q.tasks, func(queued *task) bool { return queued == next })
		return next, nil
	}
}

func (t *transfer) executeTask(ctx context.Context, claimed *task) error {
	copyAndVerify := t.executeDataTask
	if len(claimed.isPending) == 0 {
		copyAndVerify = t.executeIndexTask
	}
	verified, err := copyAndVerify(ctx, claimed)
	if err != nil {
		return err
	}
	if err := t.checkIsUnfinished(ctx); err != nil {
		return err
	}
	return t.taskStore.storeReceipt(ctx, claimed, verified)
}

func (t *transfer) executeIndexTask(ctx context.Context, claimed *task) (receipt, error) {
	file := claimed.run.File
	var damage damageSet
	if err := t.copyIndexFile(ctx, file, func() error { return objstore.ErrNotFound }, &damage); err != nil {
		return receipt{}, err
	}
	if hasDamagedPart(file, t.sourceDamage.containsKey) {
		return receipt{}, nil // Without a receipt for the file, the second phase reads it and reports the damage.
	}
	isOmitted := func(format.ObjectID) bool { return true }
	_, err := bucket.VerifyRun(ctx, sched.NewSystemRuntime(), t.target, claimed.hashRange, claimed.run, isOmitted)
	return receipt{IndexFile: new(format.GetFileID(file))}, err
}

// executeDataTask omits missing and corrupt objects from the receipt.
func (t *transfer) executeDataTask(ctx context.Context, claimed *task) (verified receipt, err error) {
	objects, err := t.listObjects(ctx, claimed)
	if err != nil {
		return receipt{}, err
	}
	isSelected := map[format.ObjectID]bool{}
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.SetLimit(fileTransferCount)
	for _, object := range objects {
		isSelected[object.ID] = true
		copies.Go(func() error {
			return ignoreDamage(t.copyMissingObject(copyCtx, object.ID.GetDataKey(), object.Size))
		})
	}
	if err := copies.Wait(); err != nil {
		return receipt{}, err
	}
	var damagedKeys map[string]error
	err = t.runWithMemory(ctx, min(claimed.pendingSize, maxVerificationSize), func() (err error) {
		damagedKeys, err = bucket.VerifyRunObjects(ctx, sched.NewSystemRuntime(), taskView{t.source, t.target},
			claimed.hashRange, claimed.run, func(id format.ObjectID) bool { return !isSelected[id] })
		return err
	})
	for _, object := range objects {
		if damagedKeys[object.ID.GetDataKey()] == nil {
			verified.addObject(object)
		}
	}
	return verified, err
}

// taskView reads data objects from the target and index files from the source, so that no task depends on another.
type taskView struct {
	objstore.Store
	target objstore.Store
}

// Get implements objstore.Store.
func (v taskView) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if strings.HasSuffix(key, ".data") {
		return v.target.Get(ctx, key, offset, length)
	}
	return v.Store.Get(ctx, key, offset, length)
}
