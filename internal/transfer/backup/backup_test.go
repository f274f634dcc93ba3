package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

type fixture struct {
	*treetest.Cluster
	ctx        context.Context
	repository *timedStore
}

// timedStore is a store with its own clock, which advances by a millisecond with each PUT.
type timedStore struct {
	objstore.Store
	// putMutex makes the PUTs visible in the order of their times.
	putMutex    sync.Mutex
	elapsedTime atomic.Int64
	putTimes    sync.Map
}

func newTimedStore() *timedStore { return &timedStore{Store: memstore.New()} }

func (s *timedStore) advanceClock(duration time.Duration) time.Time {
	return time.Unix(0, s.elapsedTime.Add(int64(duration)))
}

func (s *timedStore) Put(ctx context.Context, key string, data []byte) error {
	s.putMutex.Lock()
	defer s.putMutex.Unlock()
	s.putTimes.Store(key, s.advanceClock(time.Millisecond))
	return s.Store.Put(ctx, key, data)
}

func (s *timedStore) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	objects, hasMore, err := s.Store.List(ctx, prefix, startAfter)
	for index, object := range objects {
		putTime, _ := s.putTimes.Load(object.Key)
		objects[index].ModifiedTime = putTime.(time.Time)
	}
	return objects, hasMore, err
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{treetest.NewCluster(t, sched.NewSystemRuntime()), t.Context(), newTimedStore()}
	t.Cleanup(f.Close)
	flushSessions(f.Cluster)
	return f
}

func flushSessions(c *treetest.Cluster) {
	for index := range 8 {
		c.Append(fmt.Sprint("session/", index), c.NewMessages(2, 200)...)
	}
	c.Dedup = []format.DedupRecord{{Key: [16]byte(c.NewMessages(1, 16)[0])}}
	c.Flush()
}

func (f *fixture) createBackup() Summary {
	f.Helper()
	summary, err := CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{}, &Progress{})
	f.Check(err)
	return summary
}

func (f *fixture) readObjects(store objstore.Store) map[string]string {
	objects := map[string]string{}
	f.Check(objstore.ListAll(f.ctx, store, "", func(object objstore.ObjectInfo) error {
		data, err := store.Get(f.ctx, object.Key, 0, objstore.WholeObject)
		if !strings.HasPrefix(object.Key, releasedPrefix) {
			objects[object.Key] = string(data)
		}
		return err
	}))
	return objects
}

// exportSessions includes the versions and times of the commits.
func (f *fixture) exportSessions(store objstore.Store) map[string]string {
	f.Helper()
	sessions := map[string]string{}
	f.Check(bucket.Export(f.ctx, f.Runtime, store, bucket.ExportOptions{}, func(id string, commit format.Commit) error {
		sessions[id] += fmt.Sprint(commit)
		return nil
	}))
	return sessions
}

func (f *fixture) requireRestore(id string, expected map[string]string) {
	f.Helper()
	f.requireRestoreWithOptions(id, RestoreOptions{}, expected)
}

func (f *fixture) requireRestoreWithOptions(id string, options RestoreOptions, expected map[string]string) {
	f.Helper()
	target, before := memstore.New(), f.readObjects(f.repository)
	_, err := RestoreCluster(f.ctx, f.repository, target, id, options, &Progress{})
	f.Check(err)
	if len(expected) == 0 || !maps.Equal(f.exportSessions(target), expected) {
		f.Fatalf("the restore of backup %s differs from the %d expected sessions", id, len(expected))
	}
	if !maps.Equal(f.readObjects(f.repository), before) {
		f.Fatalf("the restore has changed the repository")
	}
}

func (f *fixture) requireError(err error, text string) {
	f.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		f.Fatalf("error = %v; expected one with %q", err, text)
	}
}

func TestBackupsAreIncrementalAndPruneKeepsOnlyWhatIsNeeded(t *testing.T) {
	f := newFixture(t)
	first, firstSessions := f.createBackup(), f.exportSessions(f.Store)
	var progress Progress
	_, err := CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{}, &progress)
	if err != nil || progress.CopiedObjectCount.Load() != 0 {
		t.Fatalf("an unchanged cluster caused %d copies, error %v", progress.CopiedObjectCount.Load(), err)
	}
	f.Split(0)
	f.Append("session/0", f.NewMessages(1, 10)...)
	f.Flush()
	_, err = CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{}, &progress)
	if err != nil || progress.CopiedObjectCount.Load() != 2 {
		t.Fatalf("one flush caused %d copies, error %v", progress.CopiedObjectCount.Load(), err)
	}
	before := f.readObjects(f.repository)
	for _, options := range []PruneOptions{{KeepCount: 3}, {KeepDuration: time.Hour}, {KeepCount: 1, IsDryRun: true}} {
		_, err := PruneBackups(f.ctx, f.repository, options)
		if err != nil || !maps.Equal(f.readObjects(f.repository), before) {
			t.Fatalf("a prune with %+v has changed the repository, error %v", options, err)
		}
	}
	f.requireRestore(first.ID, firstSessions)
	result, err := PruneBackups(f.ctx, f.repository, PruneOptions{KeepDuration: time.Nanosecond})
	if err != nil || len(result.DeletedIDs) != 2 || result.DeletedObjectCount != 0 {
		t.Fatalf("prune = %+v, %v; expected two deleted backups, whose objects are still needed", result, err)
	}
	f.requireRestore(LatestID, f.exportSessions(f.Store))
}

// switchingStore serves its first calls from one state of a bucket, and the others from a later one.
type switchingStore struct {
	objstore.Store
	later          objstore.Store
	remainingCount atomic.Int64
}

func (s *switchingStore) selectStore() objstore.Store {
	if s.remainingCount.Add(-1) < 0 {
		return s.later
	}
	return s.Store
}

func (s *switchingStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return s.selectStore().Get(ctx, key, offset, length)
}

func (s *switchingStore) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	return s.selectStore().List(ctx, prefix, startAfter)
}

func (f *fixture) cloneStore(store objstore.Store) objstore.Store {
	clone := memstore.New()
	for key, data := range f.readObjects(store) {
		f.Check(clone.Put(f.ctx, key, []byte(data)))
	}
	return clone
}

// runMaintenance runs compaction, erasure and garbage collection for two erase deadlines of virtual time.
func runMaintenance(c *treetest.Cluster) { compactiontest.RunMaintainers(c, 2) }

func TestSplitAndErasureAtEverySourceCall(t *testing.T) {
	checkChangeAtEverySourceCall(t, func(c *treetest.Cluster) {
		c.Split(0)
		c.Delete("session/1")
		c.Flush()
	})
}

// The index files of the merged runs remain for their deduplication sections.
func TestMergeAtEverySourceCall(t *testing.T) {
	checkChangeAtEverySourceCall(t, func(*treetest.Cluster) {})
}

func checkChangeAtEverySourceCall(t *testing.T, changeCluster func(*treetest.Cluster)) {
	f := newFixture(t)
	var earlier, later objstore.Store
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for range 4 {
			flushSessions(c)
		}
		earlier = f.cloneStore(c.Store.Store)
		changeCluster(c)
		runMaintenance(c)
		later = f.cloneStore(c.Store.Store)
	})
	laterObjects := f.readObjects(later)
	statesByPartitionCount := map[int]objstore.Store{1: earlier, 2: later}
	for callCount, hasSwitched := int64(0), true; hasSwitched; callCount++ {
		source := &switchingStore{Store: earlier, later: later}
		source.remainingCount.Store(callCount)
		f.repository = newTimedStore()
		summary, err := CreateBackup(f.ctx, source, f.repository, CreateOptions{}, &Progress{})
		f.Check(err)
		hasSwitched = source.remainingCount.Load() < 0
		f.requireRestore(summary.ID, f.exportSessions(statesByPartitionCount[summary.PartitionCount]))
		_, err = CreateBackup(f.ctx, later, f.repository, CreateOptions{}, &Progress{})
		f.Check(err)
		result, err := PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1})
		if err != nil || !hasSwitched && result.DeletedObjectCount == 0 {
			t.Fatalf("switch after %d calls: prune = %+v, %v", callCount, result, err)
		}
		for key, data := range f.readObjects(f.repository) {
			if strings.HasPrefix(key, format.ObjectPrefix) && laterObjects[key] != data {
				t.Fatalf("switch after %d calls: the collected object %s outlives the prune", callCount, key)
			}
		}
		f.requireRestore(LatestID, f.exportSessions(later))
	}
}

// failingStore fails every PUT after remainingCount, and records the others.
type failingStore struct {
	objstore.Store
	remainingCount atomic.Int64
	writtenKeys    sync.Map
}

func (s *failingStore) Put(ctx context.Context, key string, data []byte) error {
	if s.remainingCount.Add(-1) < 0 {
		return treetest.ErrInjected
	}
	if err := s.Store.Put(ctx, key, data); err != nil {
		return err // The failure of a concurrent PUT cancels ctx.
	}
	if _, isRepeated := s.writtenKeys.Swap(key, true); isRepeated && strings.HasPrefix(key, format.ObjectPrefix) {
		return fmt.Errorf("%s was copied twice", key)
	}
	return nil
}

// repeatUntilSuccess allows one more PUT in each attempt.
func (f *fixture) repeatUntilSuccess(store objstore.Store, attempt func(objstore.Store) error, checkFailure func()) {
	failing := &failingStore{Store: store}
	for putCount := int64(0); ; putCount++ {
		failing.remainingCount.Store(putCount)
		if err := attempt(failing); !errors.Is(err, treetest.ErrInjected) {
			f.Check(err)
			return
		}
		checkFailure()
	}
}

func TestInterruptedBackupAndRestoreResume(t *testing.T) {
	f := newFixture(t)
	f.createBackup()
	firstSessions := f.exportSessions(f.Store)
	f.Split(0)
	for range 4 {
		flushSessions(f.Cluster)
	}
	f.repeatUntilSuccess(f.repository, func(repository objstore.Store) error {
		_, err := CreateBackup(f.ctx, f.Store, repository, CreateOptions{}, &Progress{})
		return err
	}, func() { f.requireRestore(LatestID, firstSessions) })
	target := memstore.New()
	f.repeatUntilSuccess(target, func(target objstore.Store) error {
		_, err := RestoreCluster(f.ctx, f.repository, target, LatestID, RestoreOptions{}, &Progress{})
		return err
	}, func() {
		if _, err := bucket.LoadManifests(f.ctx, target, keyspace.AllHashes); err == nil {
			t.Fatal("an unfinished restore looks complete")
		}
	})
	if !maps.Equal(f.exportSessions(target), f.exportSessions(f.Store)) {
		t.Fatal("the resumed restore differs from the source")
	}
}

func TestDamagedSourceObjectIsReportedAndCopiedAfterItsRepair(t *testing.T) {
	for _, damage := range treetest.Damages {
		f := newFixture(t)
		intact := f.createBackup()
		f.Truncate("session/0", 0)
		f.Append("session/0", f.NewMessages(1, 100)...)
		f.Flush()
		key := f.FindObjectOf("session/0")
		original := f.DamageObject(key, damage)
		if problems := f.createBackup().Problems; len(problems) != 1 || !strings.Contains(problems[0], key) {
			t.Fatalf("%s of %s: the problems are %q", damage, key, problems)
		}
		target := memstore.New()
		_, err := RestoreCluster(f.ctx, f.repository, target, LatestID, RestoreOptions{}, &Progress{})
		f.requireError(err, "--allow-missing-data")
		_, err = RestoreCluster(f.ctx, f.repository, target, intact.ID, RestoreOptions{}, &Progress{})
		f.requireError(err, "unfinished restore")
		_, err = RestoreCluster(f.ctx, f.repository, target, LatestID, RestoreOptions{AllowsDamage: true}, &Progress{})
		f.Check(err)
		result, err := PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1})
		if err != nil || !slices.Contains(result.KeptIDs, intact.ID) {
			t.Fatalf("prune = %+v, %v; expected the only intact backup to stay", result, err)
		}
		f.Check(f.Store.Put(f.ctx, key, original))
		f.requireRestore(f.createBackup().ID, f.exportSessions(f.Store))
	}
}

func TestBackupRepairsEveryDamagedObjectOfTheRepository(t *testing.T) {
	f := newFixture(t)
	first := f.createBackup()
	for _, object := range f.ListObjects(format.ObjectPrefix) {
		for _, damage := range treetest.Damages {
			_, err := treetest.ApplyDamage(f.ctx, f.repository, object.Key, damage)
			f.Check(err)
			options := CreateOptions{
				VerifiesAll: damage == treetest.FlippedBit && strings.HasSuffix(object.Key, ".data"),
			}
			summary, err := CreateBackup(f.ctx, f.Store, f.repository, options, &Progress{})
			if err != nil || !slices.Equal(summary.RepairedKeys, []string{object.Key}) ||
				len(summary.OtherProblems) > 0 {
				t.Fatalf("%s of %s: backup = %+v, %v; expected a report of the repair",
					damage, object.Key, summary, err)
			}
			f.requireRestore(first.ID, f.exportSessions(f.Store))
		}
	}
}

func TestMistakesAreRefusedWithoutAChange(t *testing.T) {
	f := newFixture(t)
	summary := f.createBackup()
	other := f.cloneStore(f.Store)
	f.Check(bucket.WriteClusterMarker(f.ctx, other, bucket.ClusterMarker{ClusterID: 77, Generation: 9}))
	readStores := func() string {
		return fmt.Sprint(f.readObjects(f.Store), f.readObjects(f.repository), f.readObjects(other))
	}
	before := readStores()
	for _, mistake := range []struct {
		source, target objstore.Store
		text           string
	}{
		{f.repository, f.Store, "holds no qcommit cluster"}, {memstore.New(), f.Store, "holds no qcommit cluster"},
		{f.Store, f.Store, "not empty"}, {f.Store, other, "not empty"}, {other, f.repository, "another cluster"},
	} {
		_, err := CreateBackup(f.ctx, mistake.source, mistake.target, CreateOptions{}, &Progress{})
		f.requireError(err, mistake.text)
	}
	for _, target := range []objstore.Store{f.Store, f.repository} {
		_, err := RestoreCluster(f.ctx, f.repository, target, LatestID, RestoreOptions{}, &Progress{})
		f.requireError(err, "not empty")
	}
	_, err := PruneBackups(f.ctx, f.Store, PruneOptions{KeepCount: 1})
	f.requireError(err, repositoryKey)
	if readStores() != before {
		t.Fatal("a refused command has changed a store")
	}
	// A cluster that has replaced the first one in its store continues the backups.
	f.Check(other.Put(f.ctx, bucket.GetClaimKey(summary.Cluster), nil))
	_, err = CreateBackup(f.ctx, other, f.repository, CreateOptions{IsSourceConfirmed: true}, &Progress{})
	f.Check(err)
}

func TestResumedRestoreRefusesAClaimedTarget(t *testing.T) {
	f := newFixture(t)
	summary, target := f.createBackup(), memstore.New()
	f.Check(writeJSON(f.ctx, target, restoreKey, summary.ID))
	f.Check(target.Put(f.ctx, bucket.GetClaimKey(bucket.ClusterMarker{ClusterID: 77, Generation: 9}), nil))
	_, err := RestoreCluster(f.ctx, f.repository, target, summary.ID, RestoreOptions{}, &Progress{})
	f.requireError(err, "not empty")
}

func TestBackupOfAnAbandonedSourceFails(t *testing.T) {
	f := newFixture(t)
	source := newTimedStore()
	publishChange := func() {
		flushSessions(f.Cluster)
		for key, data := range f.readObjects(f.Store) {
			f.Check(source.Put(f.ctx, key, []byte(data)))
		}
	}
	createBackup := func(options CreateOptions) error {
		_, err := CreateBackup(f.ctx, source, f.repository, options, &Progress{})
		return err
	}
	first := f.createBackup()
	publishChange()
	f.repository.advanceClock(time.Hour)
	f.Check(RecordRestore(f.ctx, f.repository, first.ID))
	f.requireError(createBackup(CreateOptions{}), "is stored, but --store seems abandoned")
	f.requireError(createBackup(CreateOptions{}), "no backup was added")
	source.advanceClock(2 * time.Hour)
	publishChange()
	f.Check(createBackup(CreateOptions{}))
	f.requireError(createBackup(CreateOptions{}), "no backup was added")
	f.Check(createBackup(CreateOptions{IsSourceConfirmed: true}))
	f.Check(createBackup(CreateOptions{}))
}

func TestHalfRestoredSourceIsRefused(t *testing.T) {
	f := newFixture(t)
	f.Split(0)
	flushSessions(f.Cluster)
	manifests, err := bucket.BuildRestoredManifests([]*format.Manifest{f.Partitions[0].GetManifest()}, 9, 0)
	f.Check(err)
	f.Check(bucket.WriteClusterMarker(f.ctx, f.Store, bucket.ClusterMarker{ClusterID: 77, Generation: 9}))
	f.Check(bucket.PublishManifest(f.ctx, f.Store, manifests[0]))
	_, err = CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{}, &Progress{})
	f.requireError(err, "being restored")
}

func TestPruneRefusesACorruptRecordUntilItIsOld(t *testing.T) {
	f := newFixture(t)
	_, err := treetest.ApplyDamage(f.ctx, f.repository, recordPrefix+f.createBackup().ID, treetest.Truncation)
	f.Check(err)
	_, err = PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1})
	f.requireError(err, "nothing was deleted")
	f.createBackup()
	_, err = PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1})
	f.Check(err)
	f.requireRestore(LatestID, f.exportSessions(f.Store))
}

func TestPruneAndBackupExcludeEachOther(t *testing.T) {
	f := newFixture(t)
	var pruneError error
	pruneOnce := sync.OnceFunc(func() { _, pruneError = PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1}) })
	f.Store.SetGetHook(func(key string) {
		if strings.HasSuffix(key, ".data") {
			pruneOnce()
		}
	})
	f.createBackup()
	f.requireError(pruneError, "a backup is running")

	held, err := acquireLease(f.ctx, f.repository, pruneOperation)
	f.Check(err)
	defer held.release()
	_, err = CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{}, &Progress{})
	f.requireError(err, "a prune is running")

	expiredTime := time.Now().Add(-leaseDuration)
	held.renewalTime.Store(expiredTime.UnixNano())
	f.repository.advanceClock(leaseDuration)
	f.createBackup()
	f.requireError(held.renew(f.ctx), "could not renew")
	f.requireError(held.runWhileValid(f.ctx, func(context.Context) error { return nil }), "could not renew")
}

func TestRestoreKeepsExtensions(t *testing.T) {
	f := newFixture(t)
	f.WritesExtensions = true
	flushSessions(f.Cluster)
	target, id := memstore.New(), "session/3"
	_, err := RestoreCluster(f.ctx, f.repository, target, f.createBackup().ID, RestoreOptions{}, &Progress{})
	f.Check(err)
	heads, err := bucket.ReadHeads(f.ctx, f.Runtime, target, keyspace.AllHashes, []string{id})
	if expected := f.Sessions[id].Head; err != nil || expected.Extensions == "" || heads[id].Head != expected {
		t.Errorf("the restored head is %+v, expected %+v; error: %v", heads[id].Head, expected, err)
	}
}
