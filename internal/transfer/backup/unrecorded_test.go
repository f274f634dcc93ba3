package backup

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// createBackupsWithoutCatalog makes three backups, an hour apart by the store's clock and long ago by their own. Each
// has the runs of the last two flushes, so it shares one with its predecessor.
func (f *fixture) createBackupsWithoutCatalog(t *testing.T) (ids []string, sessions []map[string]string) {
	for _, id := range []string{"a", "b", "c"} {
		f.Append(id, f.NewMessages(1, 200)...)
		f.Flush()
		manifest := f.Partitions[0].GetManifest().CloneVT()
		manifest.Runs, manifest.DedupSections = manifest.Runs[len(manifest.Runs)-2:], nil
		f.Check(bucket.PublishManifest(f.ctx, f.Store, manifest))
		created, err := readRecord(f.ctx, f.repository, f.createBackupIn2000(t).ID)
		f.Check(err)
		f.deleteKeysWithPrefix(recordPrefix + created.ID)
		f.deleteKeysWithPrefix(catalogPrefix)
		created.ID = created.StartTime.Add(time.Duration(len(ids)+1) * time.Hour).Format(idLayout)
		f.Check(writeJSON(f.ctx, f.repository, recordPrefix+created.ID, created))
		f.Check(writeJSON(f.ctx, f.repository, repositoryKey, created.Cluster))
		ids, sessions = append(ids, created.ID), append(sessions, f.exportSessions(f.Store))
		f.repository.advanceClock(time.Hour)
	}
	return ids, sessions
}

func TestPruneKeepsABackupWithoutCatalogWhoseRecordIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		lostIndex, problemCount int
		options                 PruneOptions
	}{
		"newest":             {2, 1, PruneOptions{KeepCount: 1}},
		"middle by count":    {1, 0, PruneOptions{KeepCount: 2}},
		"middle by duration": {1, 0, PruneOptions{KeepDuration: 150 * time.Minute}},
		"oldest":             {0, 0, PruneOptions{KeepCount: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ids, sessions := f.createBackupsWithoutCatalog(t)
			lostKey := recordPrefix + ids[test.lostIndex]
			content, err := treetest.ApplyDamage(f.ctx, f.repository, lostKey, treetest.Deletion)
			f.Check(err)
			for range 2 {
				result, err := PruneBackups(f.ctx, f.repository, test.options)
				if len(result.Problems) != test.problemCount || len(result.UnrecordedBackups) != 1-test.problemCount {
					t.Errorf("prune = %+v, %v; expected one report, and %d problems", result, err, test.problemCount)
				}
			}
			f.Check(f.repository.Store.Put(f.ctx, lostKey, content))
			f.requireRestore(ids[test.lostIndex], sessions[test.lostIndex])

			// Once the lost backup would have expired, only the objects of the newest one stay.
			f.deleteKeysWithPrefix(lostKey)
			result := f.pruneBackups(PruneOptions{KeepCount: 1}, f.createBackup().ID)
			objects, _, err := f.repository.List(f.ctx, "objects/", "")
			if len(objects) != 4 || len(result.Problems)+len(result.UnrecordedBackups) > 0 {
				t.Errorf("prune = %+v, and %d objects stay (%v); expected the 4 of two runs", result, len(objects), err)
			}
		})
	}
}
