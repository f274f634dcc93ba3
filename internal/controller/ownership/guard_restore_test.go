package ownership_test

import (
	"errors"
	"testing"

	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// openReplacedGuard returns a guard that has stored "object", after which another cluster has taken the store.
func openReplacedGuard(t *testing.T) (*ownership.Guard, objstore.Store) {
	ctx, store := t.Context(), memstore.New()
	runtime := sched.NewSystemRuntime()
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
		bucket.WriteClusterMarker(ctx, store, bucket.ClusterMarker{ClusterID: 2, Generation: 2}),
	); err != nil {
		t.Fatal(err)
	}
	return guarded, store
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
