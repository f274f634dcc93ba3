package ownership_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/objstore"
)

// The next cluster of an emptied bucket has the same generation, and therefore some of the same keys.
func TestReplacedClusterCannotOverwriteObjectsAfterItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guarded, store := openReplacedGuard(t)
		time.Sleep(4 * time.Second) // This is how long a takeover waits.
		if err := guarded.Put(t.Context(), "object", []byte("late")); !errors.Is(err, ownership.ErrWrongStore) {
			t.Errorf("Put returned %v, expected ErrWrongStore", err)
		}
		if data, err := store.Get(t.Context(), "object", 0, objstore.WholeObject); string(data) != "content" {
			t.Errorf("the object is %q, %v; expected its earlier content", data, err)
		}
	})
}
