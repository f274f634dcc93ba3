package backup

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// A clone on a snapshot of the store has the URL, the objects and the times of a restore in the original store.
func TestEveryNewClusterIDNeedsConfirmation(t *testing.T) {
	for name, hasReadableRecord := range map[string]bool{"intact record": true, "corrupt record": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			createBackup := func(source objstore.Store, isConfirmed bool) error {
				options := CreateOptions{IsSourceConfirmed: isConfirmed}
				_, err := CreateBackup(f.ctx, source, f.repository, options, &Progress{})
				return err
			}
			original, err := bucket.ReadClusterMarker(f.ctx, f.Store)
			f.Check(err)
			if id := f.createBackup().ID; !hasReadableRecord {
				f.Check(f.repository.Put(f.ctx, recordPrefix+id, []byte("corrupt")))
			}
			clone := f.cloneStore(f.Store)
			f.Check(clone.Put(f.ctx, bucket.GetClaimKey(original), nil))
			f.Check(bucket.WriteClusterMarker(f.ctx, clone, bucket.ClusterMarker{ClusterID: 77, Generation: 9}))
			f.requireError(createBackup(clone, false), "--confirm-source")
			f.Check(createBackup(f.Store, false))
			f.Check(createBackup(clone, true))
			f.Check(createBackup(clone, false))
			f.requireError(createBackup(f.Store, false), "another cluster")
		})
	}
}

func TestRestoreExcludesPrunesButNoBackups(t *testing.T) {
	f := newFixture(t)
	id := f.createBackup().ID
	var backupError, pruneError error
	runOthers := sync.OnceFunc(func() {
		_, backupError = CreateBackup(f.ctx, f.Store, f.repository, CreateOptions{}, &Progress{})
		_, pruneError = PruneBackups(f.ctx, f.repository, PruneOptions{KeepCount: 1})
	})
	var options RestoreOptions
	options.CopyInStore = func(context.Context, string, int64) error {
		runOthers()
		return objstore.ErrCopyRefused
	}
	_, err := RestoreCluster(f.ctx, f.repository, memstore.New(), id, options, &Progress{})
	f.requireError(pruneError, "a restore is running")
	f.Check(errors.Join(err, backupError, DeleteBackup(f.ctx, f.repository, id)))
}
