package backup

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRestoreAddsOnlyTheTimeInTheBackupToTheAgeOfCommits(t *testing.T) {
	f, target := newFixture(t), memstore.New()
	stored, err := readRecord(f.ctx, f.repository, f.createBackup().ID)
	f.Check(err)
	commitTime := time.Now().Add(-48 * time.Hour) // The clock was slow.
	stored.manifests[0].ClockSamples = []*formatpb.ClockSample{{Time: commitTime.UnixMicro()}}
	stored.EndTime = time.Now().Add(-2 * time.Hour)
	_, err = completeRestore(f.ctx, f.repository, target, stored, RestoreOptions{})
	f.Check(err)
	manifests, err := bucket.LoadManifests(f.ctx, target, keyspace.AllHashes)
	f.Check(err)
	for lifetime, expected := range map[time.Duration]bool{time.Hour: true, 24 * time.Hour: false} {
		isExpired := commitTime.Add(lifetime).Before(format.GetExpiryTime(manifests[0], time.Now(), lifetime))
		if isExpired != expected {
			t.Errorf("isExpired = %t for a lifetime of %v, expected %t", isExpired, lifetime, expected)
		}
	}
}
