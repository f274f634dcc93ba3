package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestBackupFailsIfItsSourceIsRestoredMeanwhile(t *testing.T) {
	f := newFixture(t)
	first := f.createBackup()
	manifests, err := bucket.BuildRestoredManifests([]*format.Manifest{f.Partitions[0].GetManifest()}, 9, 0)
	f.Check(err)
	repository := interceptedStore{f.repository, func(key string, data []byte) ([]byte, error) {
		if !strings.HasPrefix(key, pendingPrefix) {
			return data, nil
		}
		return data, errors.Join(
			bucket.WriteClusterMarker(f.ctx, f.Store, bucket.ClusterMarker{ClusterID: 77, Generation: 9}),
			bucket.PublishManifest(f.ctx, f.Store, manifests[0]))
	}}
	_, err = CreateBackup(f.ctx, f.Store, repository, CreateOptions{}, &Progress{})
	f.requireError(err, "was restored during the backup")
	if entries, err := loadCatalog(f.ctx, f.repository); err != nil || len(entries) != 1 || entries[0].id != first.ID {
		t.Errorf("loadCatalog returned %d backups and %v, expected only %s", len(entries), err, first.ID)
	}
}
