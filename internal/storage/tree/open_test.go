package tree_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestOpenMakesAllFetchedFilesDurableWithOneDirectorySync(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		const flushCount = 10
		for number := range flushCount {
			c.Append(treetest.GetSessionID(number), c.NewMessages(1, 100)...)
			c.Flush()
		}
		expectedNames, err := c.Disk.List("index")
		c.Check(err)
		for _, name := range expectedNames {
			c.Check(c.Disk.Remove("index/" + name))
		}
		c.Check(c.Disk.SyncDirectory("index"))
		syncCount := 0
		c.Disk.SetFaultInjector(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationSyncDirectory && name == "index" {
				syncCount++
			}
			return nil
		})
		c.Restart()
		c.Disk.Crash()
		names, err := c.Disk.List("index")
		c.Check(err)
		if syncCount != 1 || len(names) < flushCount || !slices.Equal(names, expectedNames) {
			t.Fatalf("%d directory syncs left the files %q, expected 1 and %q", syncCount, names, expectedNames)
		}
	})
}

// unreachableStore fails each GET after the time of its retries.
type unreachableStore struct {
	objstore.Store
	runtime sched.Runtime
}

const storeFailureDelay = time.Minute

func (s unreachableStore) Get(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	return nil, errors.Join(sched.Sleep(ctx, s.runtime, storeFailureDelay), errors.New("the store is unreachable"))
}

func TestRebuildDuringOutageWaitsForTheStoreOnce(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for number := range 20 {
			c.Append(treetest.GetSessionID(number), c.NewMessages(1, 100)...)
			c.Flush()
		}
		replica, err := tree.NewIndexStore(tree.Options{
			Runtime: c.Runtime, FS: memdisk.New(memdisk.Options{}), Store: unreachableStore{c.Store, c.Runtime},
			Logger: slog.New(slog.DiscardHandler), Layout: c.Layout, ReadFromPeers: func(
				_ context.Context, file *formatpb.IndexFile, offset int64,
			) ([]byte, error) {
				return c.Trees.ReadIndexPages(file, offset)
			},
		})
		c.Check(err)
		defer replica.Close()
		startTime := c.Runtime.Elapsed()
		opened, err := replica.OpenInBackground(context.Background(), c.Partitions[0].GetManifest())
		c.Check(err)
		defer opened.Release()
		if duration := c.Runtime.Elapsed() - startTime; duration >= 2*storeFailureDelay || opened.IsDownloading() {
			t.Errorf("the tree opened after %v, expected all files after one failure of the store", duration)
		}
	})
}
