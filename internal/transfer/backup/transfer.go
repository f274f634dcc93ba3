package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// transferMemorySize bounds the objects in transfer. Each counts as minTransferSize or more.
	transferMemorySize = 256 << 20
	minTransferSize    = 2 << 20
	// fileTransferCount bounds the transfers for one index file or run.
	fileTransferCount = 32
)

// Progress can be read while a backup or restore runs.
type Progress struct {
	PartitionCount, FinishedPartitionCount atomic.Int64
	CopiedObjectCount, CopiedBytes         atomic.Int64
	// RemainingTaskCount counts the tasks without a receipt that this process has not started.
	RemainingTaskCount atomic.Int64
	// VerifiedBytes counts what was read from the target.
	VerifiedBytes atomic.Int64
}

func (p *Progress) countCopy(size int64) {
	p.CopiedObjectCount.Add(1)
	p.CopiedBytes.Add(size)
}

// countingStore adds the transfers of a target to progress.
type countingStore struct {
	objstore.Store
	progress *Progress
}

// Get implements objstore.Store.
func (s countingStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, offset, length)
	s.progress.VerifiedBytes.Add(int64(len(data)))
	return data, err
}

// Put implements objstore.Store.
func (s countingStore) Put(ctx context.Context, key string, data []byte) error {
	if err := s.Store.Put(ctx, key, data); err != nil {
		return fmt.Errorf("write %s to the target: %w", key, err)
	}
	s.progress.countCopy(int64(len(data)))
	return nil
}

// CopyOptions configure a backup or a restore.
type CopyOptions struct {
	// IsWorker makes this process only share the work of the one without it, which completes the copy.
	IsWorker bool
	// CopyInStore, if set, is objstore.CopyObject for the two stores.
	CopyInStore func(ctx context.Context, key string, size int64) error
	// Tests replace defaultTaskSize and defaultRecheckSize with these.
	taskSize, recheckSize int64
}

// copyJob describes one backup or restore.
type copyJob struct {
	source, target objstore.Store
	options        CopyOptions
	progress       *Progress
	// previous names the objects that the target should already have. It can be empty.
	previous  *record
	taskStore taskStore
	// verifiedEntries names the earlier backups that are read completely after the copy.
	verifiedEntries []*catalogEntry
	// lostRanges holds the damage of each range whose newest manifest source replaces by an older one.
	lostRanges map[keyspace.Range]error
	// sourceProblems describes each unreadable manifest that source replaces by its current copy.
	sourceProblems []string
	// checkIsUnfinished returns errCopyFinished once any process has completed the job.
	checkIsUnfinished func(context.Context) error
}

// transfer is one process's part of a copyJob. It is safe for concurrent use.
type transfer struct {
	copyJob
	memory *semaphore.Weighted
	// isCopyRefused is set once options.CopyInStore has returned objstore.ErrCopyRefused.
	isCopyRefused atomic.Bool
	// keyLocks keeps the halves of a split from both copying a shared object. A lock is acquired before memory.
	keyLocks [4096]sync.Mutex
	// targetDamage holds the damaged objects that were found in the target, and replaced those that were copied again.
	// sourceDamage holds the damaged index parts of the source, and earlierDamage what remains in verifiedEntries.
	targetDamage, replaced, sourceDamage, earlierDamage damageSet
}

func newTransfer(job copyJob) *transfer {
	job.target = countingStore{job.target, job.progress}
	job.options.taskSize = cmp.Or(job.options.taskSize, defaultTaskSize)
	job.options.recheckSize = cmp.Or(job.options.recheckSize, defaultRecheckSize)
	return &transfer{copyJob: job, memory: semaphore.NewWeighted(transferMemorySize)}
}

func (t *transfer) lockKey(key string) (unlock func()) {
	lock := &t.keyLocks[xxhash.Sum64String(key)%uint64(len(t.keyLocks))]
	lock.Lock()
	return lock.Unlock
}

func (t *transfer) runWithMemory(ctx context.Context, size int64, run func() error) error {
	size = min(max(size, minTransferSize), transferMemorySize)
	if err := t.memory.Acquire(ctx, size); err != nil {
		return err
	}
	defer t.memory.Release(size)
	return run()
}

// copyIndexFile copies the parts that are not intact in the target, and adds to damage those that remain so. It calls
// confirmLoss if the source lacks a part.
func (t *transfer) copyIndexFile(
	ctx context.Context, file *formatpb.IndexFile, confirmLoss func() error, damage *damageSet,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fileTransferCount)
	for partIndex := range format.GetPartCount(file) {
		copyPart := func() error { return t.copyIndexPart(ctx, file, partIndex, confirmLoss, damage) }
		group.Go(func() error {
			defer t.lockKey(format.GetFileID(file).GetIndexKey(partIndex))()
			return t.runWithMemory(ctx, 2*format.GetPartSize(file, partIndex), copyPart)
		})
	}
	return group.Wait()
}

// copyIndexPart checks the part in both stores, because it is small and thousands of sessions depend on it.
func (t *transfer) copyIndexPart(
	ctx context.Context, file *formatpb.IndexFile, partIndex int, confirmLoss func() error, damage *damageSet,
) error {
	key := format.GetFileID(file).GetIndexKey(partIndex)
	_, targetError := tree.FetchBucketPart(ctx, t.target, file, partIndex)
	if ignoreDamage(targetError) != nil {
		return fmt.Errorf("target: %w", targetError)
	}
	isAbsent := errors.Is(targetError, objstore.ErrNotFound)
	if !isAbsent {
		t.targetDamage.addCause(key, targetError)
	}
	part, sourceError := tree.FetchBucketPart(ctx, t.source, file, partIndex)
	if ignoreDamage(sourceError) != nil {
		return fmt.Errorf("source: %w", sourceError)
	}
	if errors.Is(sourceError, objstore.ErrNotFound) {
		err := confirmLoss()
		if errors.Is(err, errCollected) && targetError == nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	t.sourceDamage.addCause(key, sourceError)
	switch {
	case targetError == nil:
		return nil
	case sourceError == nil:
		return t.storeIndexPart(ctx, file, partIndex, part)
	}
	damage.addCause(key, sourceError)
	if !isAbsent {
		return nil
	}
	// The intact pages of a corrupt part still serve their sessions.
	part, err := t.source.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return ignoreDamage(err)
	}
	return t.storeObject(ctx, key, part)
}

func (t *transfer) storeIndexPart(ctx context.Context, file *formatpb.IndexFile, partIndex int, part []byte) error {
	if err := t.storeObject(ctx, format.GetFileID(file).GetIndexKey(partIndex), part); err != nil {
		return err
	}
	if _, err := tree.FetchBucketPart(ctx, t.target, file, partIndex); err != nil {
		return fmt.Errorf("target: %w", err)
	}
	return nil
}

func (t *transfer) storeObject(ctx context.Context, key string, data []byte) error {
	t.replaced.addCause(key, t.targetDamage.getCause(key))
	return t.target.Put(ctx, key, data)
}

// copyMissingObject copies key unless the target has at least size bytes of it. It replaces no stored byte.
func (t *transfer) copyMissingObject(ctx context.Context, key string, size int64) error {
	defer t.lockKey(key)()
	if _, err := t.target.Get(ctx, key, size-1, 1); !tree.IsObjectDamage(err) {
		return err
	} else if !errors.Is(err, objstore.ErrNotFound) {
		return t.mergeObject(ctx, key, size, appendMissingBytes)
	}
	if t.tryCopyInStore(ctx, key, size) {
		return nil
	}
	return t.copyObject(ctx, key, size)
}

// tryCopyInStore reports no error, because copyObject then retries through an outage or names the cause.
func (t *transfer) tryCopyInStore(ctx context.Context, key string, size int64) (isCopied bool) {
	if t.options.CopyInStore == nil || t.isCopyRefused.Load() {
		return false
	}
	// The copy needs no memory, but minTransferSize bounds the concurrent requests.
	err := t.runWithMemory(ctx, 0, func() error { return t.options.CopyInStore(ctx, key, size) })
	if errors.Is(err, objstore.ErrCopyRefused) {
		t.isCopyRefused.Store(true)
	} else if err == nil {
		t.progress.countCopy(size)
	}
	return err == nil
}

func (t *transfer) copyObject(ctx context.Context, key string, estimatedSize int64) error {
	return t.runWithMemory(ctx, estimatedSize, func() error {
		data, err := t.source.Get(ctx, key, 0, objstore.WholeObject)
		if err != nil {
			return fmt.Errorf("read %s from the source: %w", key, err)
		}
		return t.storeObject(ctx, key, data)
	})
}
