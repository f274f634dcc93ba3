package ownership_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

var successorMarker = bucket.ClusterMarker{ClusterID: 2, Generation: 2}

// openGuard returns a guard that owns store and has stored "object".
func openGuard(t *testing.T, store objstore.Store) *ownership.Guard {
	ctx, runtime := t.Context(), sched.NewSystemRuntime()
	log, err := logstore.Open(logstore.Options{FS: memdisk.New(memdisk.Options{}).Mount(), Runtime: runtime})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	guarded, err := ownership.NewGuard(ownership.GuardOptions{
		Runtime: runtime, Store: store, Log: log, GetClusterID: func() uint64 { return 1 }, StopNode: func(error) {},
	})
	if err := errors.Join(err,
		bucket.WriteClusterMarker(ctx, store, bucket.ClusterMarker{ClusterID: 1, Generation: 1}),
		guarded.Put(ctx, "object", []byte("content")),
	); err != nil {
		t.Fatal(err)
	}
	return guarded
}

// openReplacedGuard is openGuard, after which another cluster takes the store.
func openReplacedGuard(t *testing.T) (*ownership.Guard, objstore.Store) {
	store := memstore.New()
	guarded := openGuard(t, store)
	if err := bucket.WriteClusterMarker(t.Context(), store, successorMarker); err != nil {
		t.Fatal(err)
	}
	return guarded, store
}

// takeoverStore gets successorMarker while the PUT of triggerKey is in flight.
type takeoverStore struct {
	objstore.Store
	triggerKey string
}

func (s takeoverStore) Put(ctx context.Context, key string, data []byte) (err error) {
	if key == s.triggerKey {
		err = bucket.WriteClusterMarker(ctx, s.Store, successorMarker)
	}
	return errors.Join(err, s.Store.Put(ctx, key, data))
}

func TestManifestOfReplacedClusterDoesNotCountAsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manifest := format.NewManifest(1, keyspace.AllHashes.First, keyspace.AllHashes.Last)
		guarded := openGuard(t, takeoverStore{memstore.New(), format.GetManifestID(manifest).GetKey()})
		if err := bucket.PublishManifest(t.Context(), guarded, manifest); !errors.Is(err, ownership.ErrWrongStore) {
			t.Errorf("PublishManifest returned %v, expected ErrWrongStore", err)
		}
	})
}

func TestReplacedClusterCannotDeleteObjects(t *testing.T) {
	ctx := t.Context()
	guarded, store := openReplacedGuard(t)
	if err := guarded.Delete(ctx, []string{"object"}); !errors.Is(err, ownership.ErrWrongStore) {
		t.Errorf("Delete returned %v, expected ErrWrongStore", err)
	}
	if _, err := store.Get(ctx, "object", 0, objstore.WholeObject); err != nil {
		t.Errorf("the object is gone: %v", err)
	}
	if err := guarded.Put(ctx, "other", nil); !errors.Is(err, ownership.ErrWrongStore) {
		t.Errorf("a later Put returned %v, expected ErrWrongStore", err)
	}
}
