package backup

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// delayingStore fails the PUT of a key with putPrefix, and keeps that call and all deletes of objects for later.
type delayingStore struct {
	objstore.Store
	putPrefix string
	lateCalls []func(context.Context) error
}

func (s *delayingStore) Put(ctx context.Context, key string, data []byte) error {
	if !strings.HasPrefix(key, s.putPrefix) {
		return s.Store.Put(ctx, key, data)
	}
	s.lateCalls = append(s.lateCalls, func(ctx context.Context) error { return s.Store.Put(ctx, key, data) })
	return treetest.ErrInjected
}

func (s *delayingStore) Delete(ctx context.Context, keys []string) error {
	if len(keys) > 0 && strings.HasPrefix(keys[0], format.ObjectPrefix) {
		s.lateCalls = append(s.lateCalls, func(ctx context.Context) error { return s.Store.Delete(ctx, keys) })
	}
	return s.Store.Delete(ctx, keys)
}

func TestLateCallsOfAnInterruptedBackupAndItsPruneDamageNoBackup(t *testing.T) {
	for _, putPrefix := range []string{recordPrefix, catalogPrefix + "0"} {
		for _, isRepeated := range []bool{false, true} {
			f := newFixture(t)
			completedID, expected := f.createBackup().ID, f.exportSessions(f.Store)
			flushSessions(f.Cluster)
			store := &delayingStore{Store: f.repository, putPrefix: putPrefix}
			_, err := CreateBackup(f.ctx, f.Store, store, CreateOptions{}, &Progress{})
			f.requireError(err, treetest.ErrInjected.Error())
			_, err = PruneBackups(f.ctx, store, PruneOptions{KeepCount: 1})
			f.Check(err)
			if isRepeated {
				completedID, expected = f.createBackup().ID, f.exportSessions(f.Store)
				f.pruneBackups(PruneOptions{KeepCount: 1}, completedID)
			}
			for _, runCall := range store.lateCalls {
				f.Check(runCall(f.ctx))
			}
			f.requireRestore(LatestID, expected)
			f.pruneBackups(PruneOptions{KeepCount: 9}, completedID)
		}
	}
}

func TestVerifyAllReadsEarlierBackups(t *testing.T) {
	f := newFixture(t)
	var earlier, later objstore.Store
	var key string
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		earlier, key = f.cloneStore(c.Store.Store), c.FindObjectOf("session/1")
		c.Delete("session/1")
		c.Flush()
		runMaintenance(c)
		later = f.cloneStore(c.Store.Store)
	})
	for _, damage := range treetest.Damages {
		f.repository = newTimedStore()
		f.createBackupOf(earlier)
		f.createBackupOf(later)
		_, err := treetest.ApplyDamage(f.ctx, f.repository, key, damage)
		f.Check(err)
		summary, err := CreateBackup(f.ctx, later, f.repository, CreateOptions{VerifiesAll: true}, &Progress{})
		if err != nil || len(summary.OtherProblems) != 1 || !strings.Contains(summary.OtherProblems[0], key) {
			t.Errorf("%s of %s: backup = %+v, %v; expected one other problem", damage, key, summary, err)
		}
	}
}

func TestEveryBackupReportsARegressedPartition(t *testing.T) {
	f := newFixture(t)
	f.Split(0)
	flushSessions(f.Cluster)
	olderObjects := f.readObjects(f.Store)
	flushSessions(f.Cluster)
	completeID := f.createBackup().ID
	for range 3 {
		flushSessions(f.Cluster)
	}
	lostRange := keyspace.GetRange(f.Partitions[0].GetManifest()).String()
	for key := range f.readObjects(f.Store) {
		if _, isOlder := olderObjects[key]; !isOlder && strings.Contains(key, lostRange) {
			f.DamageObject(key, treetest.Deletion)
		}
	}
	for range 2 {
		outdated := f.createBackup().OutdatedPartitions
		if len(outdated) != 1 || !strings.Contains(outdated[0], completeID) {
			t.Fatalf("outdated partitions = %q; expected one that names backup %s", outdated, completeID)
		}
	}
}

func TestForeignKeysBesideLeasesAndCatalogStay(t *testing.T) {
	f := newFixture(t)
	firstID := f.createBackup().ID
	foreignKeys := []string{"catalog/database.dump", "lease-acquired/notes.txt", "leases/contract.pdf"}
	for _, key := range foreignKeys {
		f.Check(f.repository.Put(f.ctx, key, nil))
	}
	secondID := f.createBackup().ID
	f.repository.advanceClock(leaseDuration)
	f.Check(DeleteRepository(f.ctx, f.repository))
	expectedKeys := slices.Sorted(slices.Values(append(foreignKeys, abortedPrefix+firstID, abortedPrefix+secondID)))
	if keys := slices.Sorted(maps.Keys(f.readObjects(f.repository))); !slices.Equal(keys, expectedKeys) {
		t.Fatalf("the remaining keys are %q; expected %q", keys, expectedKeys)
	}
}

func TestDamagedRepositoryMarkerIsRepaired(t *testing.T) {
	f := newFixture(t)
	f.createBackup()
	for _, damage := range treetest.Damages {
		_, err := treetest.ApplyDamage(f.ctx, f.repository, repositoryKey, damage)
		f.Check(err)
		f.requireRestore(LatestID, f.exportSessions(f.Store))
		if keys := f.createBackup().RepairedKeys; !slices.Equal(keys, []string{repositoryKey}) {
			t.Fatalf("%s: the repaired keys are %q; expected %s", damage, keys, repositoryKey)
		}
	}
}

func TestWrongFormatVersionOfARecordStopsNoBackup(t *testing.T) {
	f := newFixture(t)
	for _, damaged := range []string{`version":0`, `version":3`, `wersion":1`} {
		key := recordPrefix + f.createBackup().ID
		content := strings.Replace(f.readObjects(f.repository)[key], `version":1`, damaged, 1)
		f.Check(f.repository.Put(f.ctx, key, []byte(content)))
		f.pruneBackups(PruneOptions{KeepCount: 1}, f.createBackup().ID)
	}
}

func TestRepairOverwritesNoIntactExtent(t *testing.T) {
	for _, isTargetTruncated := range []bool{false, true} {
		f := newFixture(t)
		id, key, expected := f.createBackup().ID, f.FindObjectOf("session/0"), f.exportSessions(f.Store)
		content := f.readObjects(f.Store)[key]
		source, target := []byte(content), []byte(content)
		source[len(source)/4] ^= 1
		target[len(target)-1] ^= 1
		if isTargetTruncated {
			target = target[:len(target)-1]
		}
		f.Check(f.Store.Store.Put(f.ctx, key, source))
		f.Check(f.repository.Put(f.ctx, key, target))
		_, err := CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{VerifiesAll: true}, &Progress{})
		f.Check(err)
		f.requireRestore(id, expected)
	}
}

func TestCorruptManifestIsReplacedByAnOlderState(t *testing.T) {
	for _, isOnlyManifest := range []bool{false, true} {
		f := newFixture(t)
		olderObjects, expected := f.readObjects(f.Store), f.exportSessions(f.Store)
		if isOnlyManifest {
			f.createBackup()
		}
		flushSessions(f.Cluster)
		for key := range olderObjects {
			if isOnlyManifest && strings.HasPrefix(key, format.ManifestPrefix) {
				f.Check(f.Store.Delete(f.ctx, []string{key}))
			}
		}
		f.DamageObject(format.GetManifestID(f.Partitions[0].GetManifest()).GetKey(), treetest.FlippedBit)
		synctest.Test(t, func(t *testing.T) {
			summary, err := CreateBackup(t.Context(), f.Store, f.repository, CreateOptions{}, &Progress{})
			if err != nil || len(summary.OutdatedPartitions) != 1 {
				t.Fatalf("backup = %+v, %v; expected one outdated partition", summary, err)
			}
		})
		_, err := RestoreCluster(f.ctx, f.repository, memstore.New(), LatestID, RestoreOptions{}, &Progress{})
		f.requireError(err, "lacks flushed commits or deletes")
		f.requireRestoreWithOptions(LatestID, RestoreOptions{AllowsDamage: true}, expected)
	}
}

func TestFirstBackupOmitsOnlyThePartitionWithoutAManifest(t *testing.T) {
	f := newFixture(t)
	f.Split(0)
	flushSessions(f.Cluster)
	lostRange := keyspace.GetRange(f.Partitions[0].GetManifest())
	intactRange := keyspace.GetRange(f.Partitions[1].GetManifest())
	source, target := f.cloneStore(f.Store), memstore.New()
	for key := range f.readObjects(source) {
		if id, isManifest := format.ParseManifestKey(key); isManifest && id.Range != intactRange {
			f.Check(source.Put(f.ctx, key, []byte("corrupt")))
		}
	}
	summary, err := CreateBackup(f.ctx, source, f.repository, CreateOptions{}, &Progress{})
	if err != nil || summary.PartitionCount != 1 || len(summary.OutdatedPartitions) != 1 {
		t.Fatalf("backup = %+v, %v; expected one stored and one reported partition", summary, err)
	}
	_, err = RestoreCluster(f.ctx, f.repository, target, LatestID, RestoreOptions{}, &Progress{})
	f.requireError(err, "--allow-missing-data")
	options := RestoreOptions{AllowsDamage: true}
	restored, err := RestoreCluster(f.ctx, f.repository, target, LatestID, options, &Progress{})
	f.Check(err)
	_, lostRanges, err := bucket.LoadReadableManifests(f.ctx, target)
	if err != nil || len(lostRanges) != 1 || lostRanges[lostRange] == nil || len(restored.Problems) > 0 {
		t.Fatalf("lost ranges = %v, %v, problems = %q; expected only %v", lostRanges, err, restored.Problems, lostRange)
	}
	id := f.createBackup().ID
	f.backdateObjects()
	f.pruneBackups(PruneOptions{KeepCount: 1}, id)
	f.requireRestore(LatestID, f.exportSessions(f.Store))
}
