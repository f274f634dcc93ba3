package bucket_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestOutageDoesNotCountTowardThePublicationTimeout(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("a", []byte("a"))
		c.Store.DelayPuts(func(key string) bool { return strings.HasPrefix(key, format.ManifestPrefix) })
		if c.TryFlush() == nil {
			t.Fatal("the flush has succeeded without its manifest")
		}
		outageStart, outageEnd := c.Runtime.Elapsed()+3*time.Second, c.Runtime.Elapsed()+time.Minute
		c.Store.SetGetHook(func(string) { // A RetryingStore blocks in the same way.
			if now := c.Runtime.Elapsed(); now > outageStart && now < outageEnd {
				c.AdvanceTime(outageEnd - now)
			}
		})
		c.Runtime.Go(func() {
			c.AdvanceTime(time.Minute + 10*time.Second)
			c.Store.ApplyDelayedPuts()
		})
		changes, err := bucket.WaitForPublication(context.Background(), c.Runtime, c.Store, bucket.Shard{})
		if err != nil || len(changes) > 0 {
			t.Errorf("WaitForPublication returned %v and error %v, expected no changes", changes, err)
		}
	})
}

func TestFlushStoresItsIndexFileAfterItsDataObjects(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("a", []byte("a"))
		c.Store.ObservePut = func(key string, _ []byte) {
			if strings.HasSuffix(key, ".data") {
				c.AdvanceTime(time.Minute)
				if objects := c.ListObjects(format.ObjectPrefix); len(objects) > 0 {
					t.Errorf("the bucket has %v before %s, expected no object", objects, key)
				}
			}
		}
		c.Flush()
	})
}
