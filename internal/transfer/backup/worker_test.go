package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

const smallObjectSize = 16 << 10

var (
	mainOptions   = CopyOptions{taskSize: 2 * smallObjectSize}
	workerOptions = CopyOptions{taskSize: 2 * smallObjectSize, IsWorker: true}
)

// flushLargeRuns adds runs with one session in each object.
func flushLargeRuns(c *treetest.Cluster, runCount, objectCount int) {
	c.Layout = tree.Layout{ObjectSize: smallObjectSize}
	c.Restart()
	for range runCount {
		for range objectCount {
			c.Append(fmt.Sprint("large/", len(c.Sessions)), c.NewMessages(1, smallObjectSize)...)
		}
		c.Flush()
	}
}

func newLargeFixture(t *testing.T, runCount, objectCount int) *fixture {
	f := newFixture(t)
	flushLargeRuns(f.Cluster, runCount, objectCount)
	return f
}

func (f *fixture) runBackup(source, repository objstore.Store, options CopyOptions) (Summary, *Progress) {
	f.Helper()
	progress := &Progress{}
	summary, err := CreateBackup(f.ctx, source, repository, CreateOptions{CopyOptions: options}, progress)
	f.Check(err)
	return summary, progress
}

// interceptedStore calls beforePut, which can block, fail or replace the data.
type interceptedStore struct {
	objstore.Store
	beforePut func(key string, data []byte) ([]byte, error)
}

func (s interceptedStore) Put(ctx context.Context, key string, data []byte) error {
	data, err := s.beforePut(key, data)
	if err != nil {
		return err
	}
	return s.Store.Put(ctx, key, data)
}

func (f *fixture) requireNoTaskKeys(store objstore.Store) {
	f.Helper()
	f.Check(requireNoKeys(f.ctx, store, taskPrefix, "expected no task keys"))
}

func TestWorkersDivideABackupThatOnlyTheMainProcessCompletes(t *testing.T) {
	const workerCount, objectCount = 4, 64
	f := newLargeFixture(t, 2, objectCount/2)
	var started, finished sync.WaitGroup
	var copyCount atomic.Int64
	started.Add(workerCount)
	for range workerCount {
		markStarted := sync.OnceFunc(started.Done)
		repository := interceptedStore{f.repository, func(key string, data []byte) ([]byte, error) {
			if strings.HasSuffix(key, ".data") {
				copyCount.Add(1)
				markStarted()
				started.Wait()
			}
			return data, nil
		}}
		finished.Go(func() {
			defer markStarted()
			_, progress := f.runBackup(f.Store, repository, workerOptions)
			if progress.CopiedBytes.Load() < smallObjectSize {
				t.Error("a worker has copied no data object")
			}
		})
	}
	finished.Wait()
	if summaries, err := ListBackups(f.ctx, f.repository); err != nil || len(summaries) > 0 {
		t.Fatalf("the backups after the workers are %+v, %v; expected none", summaries, err)
	}
	if copyCount.Load() != objectCount {
		t.Errorf("the workers made %d copies of %d objects", copyCount.Load(), objectCount)
	}
	summary, progress := f.runBackup(f.Store, f.repository, mainOptions)
	if size := progress.CopiedBytes.Load() + progress.VerifiedBytes.Load(); size > 2*smallObjectSize {
		t.Errorf("the main process transferred %d bytes after the workers", size)
	}
	f.requireNoTaskKeys(f.repository)
	f.requireRestore(summary.ID, f.exportSessions(f.Store))
}

func TestWorkerThatFailsAtAnyPutCostsOnlyTime(t *testing.T) {
	f := newLargeFixture(t, 1, 6)
	expected := f.exportSessions(f.Store)
	for putCount, hasFailed := int64(0), true; hasFailed; putCount++ {
		f.repository = newTimedStore()
		failing := &failingStore{Store: f.repository}
		failing.remainingCount.Store(putCount)
		_, err := CreateBackup(f.ctx, f.Store, failing, CreateOptions{CopyOptions: workerOptions}, &Progress{})
		hasFailed = errors.Is(err, treetest.ErrInjected)
		f.runBackup(f.Store, f.repository, mainOptions)

		target := newTimedStore()
		failing = &failingStore{Store: target}
		failing.remainingCount.Store(putCount)
		options := RestoreOptions{CopyOptions: workerOptions}
		_, _ = RestoreCluster(f.ctx, f.repository, failing, LatestID, options, &Progress{})
		if _, err := bucket.LoadManifests(f.ctx, target, keyspace.AllHashes); err == nil {
			t.Fatalf("after %d PUTs of a worker, the restore looks complete", putCount)
		}
		options.IsWorker = false
		_, err = RestoreCluster(f.ctx, f.repository, target, LatestID, options, &Progress{})
		f.Check(err)
		if !maps.Equal(f.exportSessions(target), expected) {
			t.Fatalf("after %d PUTs of the workers, the restore differs from the source", putCount)
		}
		f.requireNoTaskKeys(target)
	}
}

func TestPausedWorkerDelaysNothingAndStopsAfterTheBackup(t *testing.T) {
	f := newLargeFixture(t, 1, 32)
	isPaused, isResumed := make(chan struct{}), make(chan struct{})
	markPaused := sync.OnceFunc(func() { close(isPaused) })
	var claimCount atomic.Int64
	repository := interceptedStore{f.repository, func(key string, data []byte) ([]byte, error) {
		if strings.Contains(key, claimInfix) {
			claimCount.Add(1)
		}
		if strings.HasSuffix(key, ".data") {
			markPaused()
			<-isResumed
		}
		return data, nil
	}}
	var worker sync.WaitGroup
	worker.Go(func() { f.runBackup(f.Store, repository, workerOptions) })
	<-isPaused
	summary, _ := f.runBackup(f.Store, f.repository, mainOptions)
	view, _, err := OpenBackup(f.ctx, f.repository, summary.ID)
	f.Check(err)
	sessions := f.exportSessions(view)
	claimCount.Store(0)
	close(isResumed)
	worker.Wait()
	// One claim can be in progress when the backup completes.
	if claimCount.Load() > 1 || len(sessions) != len(f.Sessions) {
		t.Errorf("the worker made %d late claims, and the backup had %d sessions", claimCount.Load(), len(sessions))
	}
	f.requireRestore(summary.ID, f.exportSessions(f.Store))
}

func TestReceiptDoesNotHideALaterLoss(t *testing.T) {
	f := newLargeFixture(t, 1, 4)
	f.runBackup(f.Store, f.repository, workerOptions)
	afterWorker := f.readObjects(f.repository)
	for key := range afterWorker {
		if !strings.HasPrefix(key, format.ObjectPrefix) && !strings.HasPrefix(key, taskPrefix) {
			continue
		}
		for _, damage := range []treetest.Damage{treetest.Deletion, treetest.Truncation} {
			f.repository = newTimedStore()
			for key, data := range afterWorker {
				f.Check(f.repository.Put(f.ctx, key, []byte(data)))
			}
			_, err := treetest.ApplyDamage(f.ctx, f.repository, key, damage)
			f.Check(err)
			f.runBackup(f.Store, f.repository, mainOptions)
			f.requireRestore(LatestID, f.exportSessions(f.Store))
		}
	}
}

func TestWorkerLeavesDamageOfTheSourceToTheMainProcess(t *testing.T) {
	f := newLargeFixture(t, 1, 4)
	indexKey := format.GetFileID(f.Partitions[0].GetManifest().Runs[1].File).GetIndexKey(0)
	for _, key := range []string{f.FindObjectOf("large/9"), indexKey} {
		for _, damage := range treetest.Damages {
			f.repository = newTimedStore()
			original := f.DamageObject(key, damage)
			f.runBackup(f.Store, f.repository, workerOptions)
			summary, _ := f.runBackup(f.Store, f.repository, mainOptions)
			if len(summary.Problems) != 1 || !strings.Contains(summary.Problems[0], key) {
				t.Errorf("%s of %s: the problems are %q", damage, key, summary.Problems)
			}
			f.Check(f.Store.Put(f.ctx, key, original))
		}
	}
}

func TestReceiptsOutliveASplitAndAnErasure(t *testing.T) {
	f := newFixture(t)
	var earlier, later objstore.Store
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushLargeRuns(c, 4, 16)
		runMaintenance(c)
		earlier = f.cloneStore(c.Store.Store)
		c.Split(0)
		c.Delete("large/1")
		c.Flush()
		runMaintenance(c)
		later = f.cloneStore(c.Store.Store)
	})
	f.runBackup(earlier, f.repository, workerOptions)
	summary, progress := f.runBackup(later, f.repository, mainOptions)
	if size := progress.CopiedBytes.Load() + progress.VerifiedBytes.Load(); size > summary.StoredBytes/8 {
		t.Errorf("the main process transferred %d of %d bytes again", size, summary.StoredBytes)
	}
	f.requireRestore(summary.ID, f.exportSessions(later))
}

func TestCopyInsideTheStoreIsVerified(t *testing.T) {
	f := newLargeFixture(t, 1, 8)
	for name, alterCopy := range map[string]func(data []byte) ([]byte, error){
		"intact":    func(data []byte) ([]byte, error) { return data, nil },
		"truncated": func(data []byte) ([]byte, error) { return data[:len(data)-1], nil },
		"corrupt":   func(data []byte) ([]byte, error) { return append(data[:len(data)-1], ^data[len(data)-1]), nil },
		"refused":   func([]byte) ([]byte, error) { return nil, objstore.ErrCopyRefused },
		"failed":    func([]byte) ([]byte, error) { return nil, treetest.ErrInjected },
	} {
		f.repository = newTimedStore()
		var uploadCount atomic.Int64
		repository := interceptedStore{f.repository, func(key string, data []byte) ([]byte, error) {
			if strings.HasSuffix(key, ".data") {
				uploadCount.Add(1)
			}
			return data, nil
		}}
		options := mainOptions
		options.CopyInStore = func(ctx context.Context, key string, _ int64) error {
			data, _ := f.Store.Get(ctx, key, 0, objstore.WholeObject)
			data, err := alterCopy(data)
			if err != nil {
				return err
			}
			return f.repository.Put(ctx, key, data)
		}
		f.runBackup(f.Store, repository, options)
		if hasUploads := uploadCount.Load() > 0; hasUploads == (name == "intact") {
			t.Errorf("%s copies: %d objects were uploaded", name, uploadCount.Load())
		}
		f.requireRestore(LatestID, f.exportSessions(f.Store))
	}
}

func TestIncrementalBackupsReadOldIndexFilesInTurn(t *testing.T) {
	const runCount = 6
	f := newLargeFixture(t, runCount-1, 1)
	options := CopyOptions{recheckSize: 1}
	f.runBackup(f.Store, f.repository, options)
	readKeys := memstore.New()
	f.Store.SetGetHook(func(key string) {
		if strings.HasPrefix(key, format.ObjectPrefix) {
			f.Check(readKeys.Put(f.ctx, key, nil))
		}
	})
	for range runCount {
		f.runBackup(f.Store, f.repository, options)
	}
	if count := readKeys.GetCallCounts().Put; count != runCount || len(f.readObjects(readKeys)) != runCount {
		t.Fatalf("%d backups made %d reads of %q; expected one of each index file",
			runCount, count, f.readObjects(readKeys))
	}
	f.DamageObject(format.GetFileID(f.Partitions[0].GetManifest().Runs[2].File).GetIndexKey(0), treetest.FlippedBit)
	for backupIndex := range runCount + 2 {
		summary, _ := f.runBackup(f.Store, f.repository, options)
		if backupIndex >= runCount-1 && len(summary.OtherProblems) != 1 {
			t.Fatalf("backup %d after the damage reports %q", backupIndex, summary.OtherProblems)
		}
	}
}

func TestTaskOfALargeRunIsBounded(t *testing.T) {
	const taskObjectCount = 64
	f := newLargeFixture(t, 1, 10*taskObjectCount)
	options := CopyOptions{taskSize: taskObjectCount * smallObjectSize}
	job := newBackupJob(f.repository, nil, &record{}, CreateOptions{CopyOptions: options})
	job.source, job.progress = f.Store, &Progress{}
	tasks, err := newTransfer(job).planTasks(f.ctx)
	f.Check(err)
	objectCount := 0
	for _, planned := range tasks {
		objectCount += len(planned.isPending)
		maxSize := max(options.taskSize, 32*format.GetRunIndexSize(planned.run)) + 2*smallObjectSize
		if planned.pendingSize > maxSize {
			t.Errorf("a task has %d bytes, expected at most %d", planned.pendingSize, maxSize)
		}
	}
	if objectCount != 10*taskObjectCount || len(tasks) < 5 {
		t.Errorf("%d tasks have %d objects, expected at least 5 with %d", len(tasks), objectCount, 10*taskObjectCount)
	}
}
