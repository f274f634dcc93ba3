package controller_test

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
)

func TestNodeOnCopyOfTheBucketExits(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		m := c.machines[2]
		original, duplicate := m.store, memstore.New()
		if err := objstore.ListAll(c.ctx, original, "", func(object objstore.ObjectInfo) error {
			data, err := original.Get(c.ctx, object.Key, 0, objstore.WholeObject)
			if err != nil {
				return err
			}
			return duplicate.Put(c.ctx, object.Key, data)
		}); err != nil {
			c.Fatal(err)
		}
		for _, isEmptied := range []bool{false, true} {
			m.kill()
			m.store = duplicate
			if isEmptied {
				m.removeData()
			}
			m.start()
			c.sleep(15 * time.Second)
			c.expectError(m.exitError, "one bucket is a copy of the other")
		}
	})
}
