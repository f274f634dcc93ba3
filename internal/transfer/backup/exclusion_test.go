package backup

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

func TestCloneIsRefusedInTheTargetOfItsOriginal(t *testing.T) {
	f := newFixture(t)
	createBackup := func(source objstore.Store, options CreateOptions) error {
		_, err := CreateBackup(f.ctx, source, f.repository, options, &Progress{})
		return err
	}
	original, err := bucket.ReadClusterMarker(f.ctx, f.Store)
	f.Check(err)
	clone := f.cloneStore(f.Store)
	f.Check(createBackup(f.Store, CreateOptions{SourceLocation: "original"}))
	f.Check(createBackup(clone, CreateOptions{SourceLocation: "clone"}))
	f.Check(clone.Put(f.ctx, bucket.GetClaimKey(original), nil))
	f.Check(bucket.WriteClusterMarker(f.ctx, clone, bucket.ClusterMarker{ClusterID: 77, Generation: 9}))
	f.requireError(createBackup(clone, CreateOptions{SourceLocation: "clone"}), "another cluster")
	f.Check(createBackup(f.Store, CreateOptions{SourceLocation: "original"}))
	f.Check(createBackup(clone, CreateOptions{SourceLocation: "clone", IsSourceConfirmed: true}))
	f.Check(createBackup(clone, CreateOptions{SourceLocation: "clone"}))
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

func TestCloneAtTheSameLocationIsRefused(t *testing.T) {
	f := newFixture(t)
	predecessor, err := bucket.ReadClusterMarker(f.ctx, f.Store)
	f.Check(err)
	publishState := func(store *timedStore) {
		for key, content := range f.readObjects(f.Store) {
			f.Check(store.Put(f.ctx, key, []byte(content)))
		}
	}
	createStore := func(planDelay time.Duration) *timedStore {
		store := newTimedStore()
		store.advanceClock(planDelay)
		f.Check(store.Put(f.ctx, bucket.GetClaimKey(predecessor), nil))
		f.Check(store.Put(f.ctx, bucket.GetPlanKey(predecessor.ClusterID), nil))
		publishState(store)
		return store
	}
	createBackup := func(source objstore.Store) error {
		_, err := CreateBackup(f.ctx, source, f.repository, CreateOptions{SourceLocation: "same"}, &Progress{})
		return err
	}
	startSuccessor := func(store *timedStore) objstore.Store {
		f.Check(bucket.WriteClusterMarker(f.ctx, store, bucket.ClusterMarker{ClusterID: 77, Generation: 9}))
		f.Check(store.Put(f.ctx, bucket.GetPlanKey(77), nil))
		return store
	}
	original, cloneWithEqualTimes := createStore(0), startSuccessor(createStore(0))
	original.advanceClock(time.Minute)
	publishState(original)
	f.Check(createBackup(original))
	f.requireError(createBackup(cloneWithEqualTimes), "another cluster")
	laterCopy := createStore(time.Hour)
	f.Check(createBackup(laterCopy))
	f.requireError(createBackup(startSuccessor(laterCopy)), "another cluster")
	// A change of the node addresses rewrites the claim.
	f.Check(original.Put(f.ctx, bucket.GetClaimKey(predecessor), nil))
	f.Check(createBackup(startSuccessor(original)))
}
