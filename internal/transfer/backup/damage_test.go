package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func (f *fixture) createBackupOf(source objstore.Store) Summary {
	f.Helper()
	summary, err := CreateBackup(f.ctx, source, f.repository, CreateOptions{}, &Progress{})
	f.Check(err)
	return summary
}

func (f *fixture) listReadableSessions(store objstore.Store) (ids []string) {
	_ = bucket.Export(f.ctx, f.Runtime, store, bucket.ExportOptions{}, func(id string, _ format.Commit) error {
		ids = append(ids, id)
		return nil
	})
	return ids
}

func TestDamagedIndexFileOfTheSourceCostsOnlyItsSessions(t *testing.T) {
	for _, damage := range treetest.Damages {
		f := newFixture(t)
		f.Split(0)
		for index := range 2000 {
			f.Append(fmt.Sprint("other/", index), f.NewMessages(1, 8)...)
		}
		flushSessions(f.Cluster)
		for _, file := range format.GetIndexFiles(f.Partitions[0].GetManifest())[1:] {
			f.repository = newTimedStore()
			key := format.GetFileID(file).GetIndexKey(0)
			original := f.DamageObject(key, damage)
			summary := f.createBackup()
			if len(summary.Problems) != 1 || !strings.Contains(summary.Problems[0], key) {
				t.Fatalf("%s of %s: the problems are %q", damage, key, summary.Problems)
			}
			f.backdateObjects()
			f.pruneBackups(PruneOptions{KeepCount: 1}, summary.ID)
			target := memstore.New()
			_, err := RestoreCluster(f.ctx, f.repository, target, LatestID, RestoreOptions{}, &Progress{})
			f.requireError(err, "--allow-missing-data")
			options := RestoreOptions{AllowsDamage: true}
			_, err = RestoreCluster(f.ctx, f.repository, target, LatestID, options, &Progress{})
			f.Check(err)
			actual, expected := f.listReadableSessions(target), f.listReadableSessions(f.Store)
			if len(expected) < 900 || !slices.Equal(actual, expected) {
				t.Fatalf("%s of %s: %d commits are restored; expected %d", damage, key, len(actual), len(expected))
			}
			f.Check(f.Store.Put(f.ctx, key, original))
			f.requireRestore(f.createBackup().ID, f.exportSessions(f.Store))
			f.DamageObject(key, damage)
			if summary := f.createBackup(); len(summary.Problems) != 0 || len(summary.OtherProblems) != 1 {
				t.Fatalf("%s of %s after its copy: the backup is %+v", damage, key, summary)
			}
			f.Check(f.Store.Put(f.ctx, key, original))
		}
	}
}

func TestPruneKeepsTheObjectsOfAMissingIndexFile(t *testing.T) {
	f := newFixture(t)
	summary := f.createBackup()
	key := format.GetFileID(f.Partitions[0].GetManifest().Runs[0].File).GetIndexKey(0)
	original, err := treetest.ApplyDamage(f.ctx, f.repository, key, treetest.Deletion)
	f.Check(err)
	f.backdateObjects()
	if result := f.pruneBackups(PruneOptions{KeepCount: 1}, summary.ID); len(result.Problems) != 1 {
		t.Fatalf("the problems are %q; expected one", result.Problems)
	}
	f.Check(f.repository.Put(f.ctx, key, original))
	f.requireRestore(summary.ID, f.exportSessions(f.Store))
}

func TestLostSourceObjectCausesNoRereadAndKeepsNoUnrelatedBackup(t *testing.T) {
	const largeSize = 1 << 20
	f := newFixture(t)
	f.Append("large", f.NewMessages(1, largeSize)...)
	f.Flush()
	f.createBackup()
	f.Append("new", f.NewMessages(1, 100)...)
	f.Append("large", f.NewMessages(1, 100)...)
	f.Flush()
	f.DamageObject(f.FindObjectOf("new"), treetest.Deletion)
	f.createBackup()
	var progress Progress
	summary, err := CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{}, &progress)
	if err != nil || len(summary.Problems) != 1 || progress.VerifiedBytes.Load() > largeSize/2 {
		t.Errorf("backup = %+v, %v, after reading %d bytes", summary, err, progress.VerifiedBytes.Load())
	}
	f.backdateObjects()
	f.pruneBackups(PruneOptions{KeepCount: 1}, summary.ID)
}

// quarantineHistory holds the states of a bucket before the damage of an object, and after an erasure that concerns it.
type quarantineHistory struct {
	intact, erased objstore.Store
	erasedMessage  []byte
	copyKey        string
}

func (f *fixture) createQuarantineHistory(t *testing.T, damage treetest.Damage) (history quarantineHistory) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		history.erasedMessage = c.NewMessages(1, 100)[0]
		c.Append("erased", history.erasedMessage)
		flushSessions(c)
		history.intact = f.cloneStore(c.Store.Store)
		c.DamageObject(c.FindObjectOf("erased"), damage)
		c.Delete("erased")
		c.Flush()
		runMaintenance(c)
		history.erased = f.cloneStore(c.Store.Store)
		history.copyKey = format.GetQuarantinedObjects(c.Partitions[0].GetManifest().Runs...)[0].CopyKey
	})
	return history
}

func TestPruneErasesRemovedMessagesOfAQuarantinedObject(t *testing.T) {
	for _, damage := range treetest.Damages {
		f := newFixture(t)
		history := f.createQuarantineHistory(t, damage)
		earlier, later := f.createBackupOf(history.intact), f.createBackupOf(history.erased)
		f.backdateObjects()
		f.pruneBackups(PruneOptions{KeepCount: 2}, earlier.ID, later.ID)
		f.requireRestore(earlier.ID, f.exportSessions(history.intact))
		f.pruneBackups(PruneOptions{KeepCount: 1}, later.ID)
		for key, data := range f.readObjects(f.repository) {
			if strings.Contains(data, string(history.erasedMessage)) {
				t.Errorf("%s: %s has the erased message", damage, key)
			}
		}
		// The repository still has the messages that the cluster has lost.
		expected := f.exportSessions(history.intact)
		delete(expected, "erased")
		f.requireRestore(f.createBackupOf(history.erased).ID, expected)
	}
}

func TestPruneReportsTrimmedMessagesThatItMustKeep(t *testing.T) {
	f := newFixture(t)
	var intact, trimmed objstore.Store
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		intact = f.cloneStore(c.Store.Store)
		c.DamageObject(c.FindObjectOf("session/0"), treetest.Deletion)
		c.Trim("session/0", 1)
		c.Flush()
		runMaintenance(c)
		trimmed = f.cloneStore(c.Store.Store)
	})
	f.createBackupOf(intact)
	f.createBackupOf(trimmed)
	f.backdateObjects()
	for range 2 {
		result, err := PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1})
		f.Check(err)
		if !strings.Contains(strings.Join(result.Problems, ""), `removed messages of session "session/0" stay`) {
			t.Errorf("the problems are %q; expected the trimmed session", result.Problems)
		}
	}
}

func TestPruneKeepsTheCopyOfAQuarantinedObject(t *testing.T) {
	f := newFixture(t)
	history := f.createQuarantineHistory(t, treetest.FlippedBit)
	id := f.createBackupOf(history.erased).ID
	f.backdateObjects()
	f.pruneBackups(PruneOptions{KeepCount: 1}, id)
	if f.readObjects(f.repository)[history.copyKey] == "" {
		t.Fatalf("the repository lacks the copy %q", history.copyKey)
	}
}

func TestBackupReportsASourceThatIsOlderThanThePreviousBackup(t *testing.T) {
	f := newFixture(t)
	olderObjects := f.readObjects(f.Store)
	flushSessions(f.Cluster)
	previous, expected := f.createBackup(), f.exportSessions(f.Store)
	for key := range f.readObjects(f.Store) {
		if _, isOlder := olderObjects[key]; !isOlder {
			f.Check(f.Store.Delete(f.ctx, []string{key}))
		}
	}
	outdated := f.createBackup().OutdatedPartitions
	if len(outdated) != 1 || !strings.Contains(outdated[0], previous.ID) {
		t.Fatalf("outdated partitions = %q; expected one that names backup %s", outdated, previous.ID)
	}
	f.requireRestore(LatestID, expected)
}

func TestPruneKeepsABackupWithANewerStateOfOnePartition(t *testing.T) {
	f := newFixture(t)
	f.Split(0)
	flushSessions(f.Cluster)
	f.createBackup()
	olderObjects := f.readObjects(f.Store)
	flushSessions(f.Cluster)
	complete, expected := f.createBackup(), f.exportSessions(f.Store)
	for range 3 {
		flushSessions(f.Cluster)
	}
	source, lostRange := f.cloneStore(f.Store), fmt.Sprint(keyspace.GetRange(f.Partitions[0].GetManifest()))
	for key := range f.readObjects(source) {
		if _, isOlder := olderObjects[key]; !isOlder && strings.Contains(key, lostRange) {
			f.Check(source.Delete(f.ctx, []string{key}))
		}
	}
	f.createBackupOf(source)
	newest := f.createBackupOf(source)

	f.backdateObjects()
	result := f.pruneBackups(PruneOptions{KeepCount: 1}, complete.ID, newest.ID)
	if len(result.Problems) != 1 || !strings.Contains(result.Problems[0], complete.ID) {
		t.Fatalf("the problems are %q; expected one that names backup %s", result.Problems, complete.ID)
	}
	f.requireRestore(complete.ID, expected)
	f.pruneBackups(PruneOptions{KeepCount: 1}, f.createBackup().ID)
}

func TestFirstBackupUsesTheCopyOfALostManifest(t *testing.T) {
	for _, damage := range treetest.Damages {
		f := newFixture(t)
		expected := f.exportSessions(f.Store)
		f.Check(bucket.RefreshManifestCopy(f.ctx, f.Store, f.Partitions[0].GetManifest()))
		for _, object := range f.ListObjects(format.ManifestPrefix) {
			f.DamageObject(object.Key, damage)
		}
		summary := f.createBackup()
		if len(summary.OutdatedPartitions) != 0 || len(summary.OtherProblems) != 1 {
			t.Errorf("%s: the backup is %+v, expected the lost manifest only in OtherProblems", damage, summary)
		}
		f.requireRestore(summary.ID, expected)
	}
}

func TestBackupPrefersTheCopyOfALostManifestToAnOlderManifest(t *testing.T) {
	t.Parallel() // The backup waits 30 s for the publication of the lost manifest.
	f := newFixture(t)
	flushSessions(f.Cluster)
	expected, newest := f.exportSessions(f.Store), f.Partitions[0].GetManifest()
	f.Check(bucket.RefreshManifestCopy(f.ctx, f.Store, newest))
	f.Check(f.Store.Delete(f.ctx, []string{format.GetManifestID(newest).GetKey()}))
	summary := f.createBackup()
	if len(summary.OutdatedPartitions) != 0 || len(summary.OtherProblems) != 1 {
		t.Fatalf("the backup is %+v, expected the lost manifest only in OtherProblems", summary)
	}
	f.requireRestore(summary.ID, expected)
}

// backdateObjects moves the objects before the start of every backup, so that only a reference protects them.
func (f *fixture) backdateObjects() {
	f.Check(objstore.ListAll(f.ctx, f.repository, format.ObjectPrefix, func(object objstore.ObjectInfo) error {
		f.repository.putTimes.Store(object.Key, object.ModifiedTime.Add(-time.Hour))
		return nil
	}))
}
