package tree_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// handleCountingFS counts the open files. Only the tasks of a simulation may share it.
type handleCountingFS struct {
	disk.FS
	openCount, peakCount int
}

type countedHandle struct {
	disk.File
	filesystem *handleCountingFS
}

func (f *handleCountingFS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	f.openCount++
	f.peakCount = max(f.peakCount, f.openCount)
	return countedHandle{file, f}, nil
}

func (h countedHandle) Close() error {
	h.filesystem.openCount--
	return h.File.Close()
}

func TestIndexFilesShareABoundedNumberOfDescriptors(t *testing.T) {
	const fileCount, maxOpenCount = 300, 270
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for index := range fileCount {
			c.Append(fmt.Sprint(index), c.NewMessages(1, 16)...)
			c.Flush()
		}
		filesystem := &handleCountingFS{FS: c.Disk}
		// Without a Store, every lookup must use the local files.
		trees, err := tree.NewIndexStore(tree.Options{
			Runtime: c.Runtime, FS: filesystem, Logger: slog.New(slog.DiscardHandler),
		})
		c.Check(err)
		opened, err := trees.Open(context.Background(), c.Partitions[0].GetManifest())
		c.Check(err)
		for _, sessionID := range []string{"0", fmt.Sprint(fileCount - 1), "1"} {
			if _, isFound, err := opened.GetHead(sessionID); !isFound || err != nil {
				t.Errorf("GetHead(%q) returned isFound %t and the error %v", sessionID, isFound, err)
			}
		}
		trees.Close()
		if filesystem.peakCount > maxOpenCount || filesystem.openCount != 0 {
			t.Errorf("%d files were open at once and %d after Close, expected at most %d and 0",
				filesystem.peakCount, filesystem.openCount, maxOpenCount)
		}
	})
}
