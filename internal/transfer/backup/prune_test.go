package backup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func (f *fixture) pruneBackups(options PruneOptions, expectedIDs ...string) PruneResult {
	f.Helper()
	result, err := PruneBackups(f.ctx, f.repository, options)
	if err != nil || !slices.Equal(result.KeptIDs, expectedIDs) {
		f.Fatalf("prune = %+v, %v; expected it to keep %q", result, err, expectedIDs)
	}
	return result
}

func (f *fixture) deleteKeysWithPrefix(prefix string) {
	f.Check(objstore.ListAll(f.ctx, f.repository, prefix, func(object objstore.ObjectInfo) error {
		return f.repository.Delete(f.ctx, []string{object.Key})
	}))
}

// createBackupIn2000 uses the clock of a synctest bubble, which starts in that year.
func (f *fixture) createBackupIn2000(t *testing.T) (summary Summary) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		summary, err = CreateBackup(t.Context(), f.Store, f.repository, CreateOptions{}, &Progress{})
		if err != nil {
			t.Fatal(err)
		}
	})
	return summary
}

func TestOrderOfBackupsIgnoresTheirClocks(t *testing.T) {
	for _, hasCatalog := range []bool{true, false} {
		for _, isChanged := range []bool{true, false} {
			f := newFixture(t)
			f.createBackup()
			if isChanged {
				f.Split(0)
				flushSessions(f.Cluster)
			}
			if isChanged || hasCatalog {
				f.repository.advanceClock(-time.Hour)
			}
			newer := f.createBackupIn2000(t)
			if !hasCatalog {
				f.deleteKeysWithPrefix(catalogPrefix)
			}
			f.requireRestore(LatestID, f.exportSessions(f.Store))
			f.pruneBackups(PruneOptions{KeepCount: 1}, newer.ID)
		}
	}
}

func TestBackupExpiresOnlyIfBothClocksAgree(t *testing.T) {
	f := newFixture(t)
	options := PruneOptions{KeepDuration: time.Hour}
	ids := []string{f.createBackupIn2000(t).ID, f.createBackup().ID, f.createBackup().ID}
	f.pruneBackups(options, ids...)
	f.repository.advanceClock(time.Hour)
	f.pruneBackups(options, ids[1:]...)
}

func TestPruneRefusesLostRecords(t *testing.T) {
	f := newFixture(t)
	var ids []string
	for range 3 {
		flushSessions(f.Cluster)
		ids = append(ids, f.createBackup().ID)
	}
	requireRefusal := func(lostPrefix string) {
		t.Helper()
		f.deleteKeysWithPrefix(lostPrefix)
		before := f.readObjects(f.repository)
		_, err := PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 2})
		f.requireError(err, "nothing was deleted")
		if !maps.Equal(f.readObjects(f.repository), before) {
			t.Fatalf("a prune without %s has changed the repository", lostPrefix)
		}
	}
	for _, id := range ids[1:] {
		requireRefusal(recordPrefix + id)
		f.Check(DeleteBackup(f.ctx, f.repository, id))
	}
	f.pruneBackups(PruneOptions{KeepCount: 2}, ids[0])
	requireRefusal(recordPrefix)
	requireRefusal(catalogPrefix)
}

func TestDeleteRepositoryLeavesOnlyForeignKeys(t *testing.T) {
	f := newFixture(t)
	id := f.createBackup().ID
	f.Check(RecordRestore(f.ctx, f.repository, id))
	foreignKeys := []string{"backups/other/repository.json", "notes.txt", "objects/notes.txt"}
	for _, key := range append(foreignKeys, format.ManifestPrefix+"a") {
		f.Check(f.repository.Put(f.ctx, key, nil))
	}
	f.requireError(DeleteRepository(f.ctx, f.Store), repositoryKey)
	f.requireError(DeleteRepository(f.ctx, f.repository), "a cluster uses this prefix")
	f.deleteKeysWithPrefix(format.ManifestPrefix)
	f.Check(DeleteRepository(f.ctx, f.repository))
	expectedKeys := slices.Sorted(slices.Values(append(foreignKeys, abortedPrefix+id)))
	if keys := slices.Sorted(maps.Keys(f.readObjects(f.repository))); !slices.Equal(keys, expectedKeys) {
		t.Fatalf("the remaining keys are %q; expected %q", keys, expectedKeys)
	}
}

// recordingStore remembers every PUT. Those from failureIndex on fail.
type recordingStore struct {
	objstore.Store
	failureIndex int
	mutex        sync.Mutex
	puts         []func() error
}

func (s *recordingStore) Put(ctx context.Context, key string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	put := func() error { return s.Store.Put(context.WithoutCancel(ctx), key, data) }
	s.puts = append(s.puts, put)
	if len(s.puts) > s.failureIndex {
		return treetest.ErrInjected
	}
	return put()
}

func TestLatePutOfALeaseBlocksNoBackup(t *testing.T) {
	for failureIndex := range 4 {
		f := newFixture(t)
		f.createBackup()
		store := &recordingStore{Store: f.repository, failureIndex: failureIndex}
		_, _ = PruneBackups(f.ctx, store, PruneOptions{KeepCount: 1})
		latePuts := store.puts[failureIndex:]
		if len(latePuts) == 0 {
			latePuts = store.puts // Each PUT has succeeded on a retry, and its first attempt arrives now.
		}
		for _, put := range latePuts {
			f.Check(put())
			f.createBackup()
		}
	}
}

func TestLeaseOfAMachineWithASlowClockIsRespected(t *testing.T) {
	f := newFixture(t)
	f.createBackup()
	f.Check(writeJSON(f.ctx, f.repository, leasePrefix+"other", leaseRecord{Operation: backupOperation}))
	_, err := PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1})
	f.requireError(err, "a backup is running")
}
