package backup

import (
	"testing"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// The bucket is rolled back to a state before a recovery, so the restore takes the recovery's generation again.
func TestBackupOfRestoredClusterFollowsThatOfRecoveredPredecessor(t *testing.T) {
	f := newFixture(t)
	recovered := f.Partitions[0].GetManifest().CloneVT()
	recovered.Generation++
	recovered.LogIndex += 1000
	recovered.LastVersion = format.MaxRestorableVersion
	f.Check(bucket.PublishManifest(f.ctx, f.Store, recovered))
	predecessor := f.createBackup().Cluster
	f.Check(f.Store.Delete(f.ctx, []string{format.GetManifestID(recovered).GetKey()}))
	f.Check(f.Store.Put(f.ctx, bucket.GetClaimKey(predecessor), nil))
	f.Restore()
	flushSessions(f.Cluster)
	created, err := CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{IsSourceConfirmed: true}, &Progress{})
	f.Check(err)
	latestID, err := findLatestID(f.ctx, f.repository)
	f.Check(err)
	if latestID != created.ID || created.CountProblems() != 0 {
		t.Fatalf("the latest backup is %s, and the outdated partitions are %q; expected %s and none",
			latestID, created.OutdatedPartitions, created.ID)
	}
}
