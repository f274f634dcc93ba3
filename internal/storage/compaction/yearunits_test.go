package compaction

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// yearUnits records the largest units of work of one report interval, to show which follow the age of a partition.
type yearUnits struct {
	lastManifests map[keyspace.Range]*format.Manifest
	// maxJobIndexSize is the index that one merge, erasure or rewrite after a split replaces. The weight of its runs
	// would be misleading: each purge can add one small object, and a scaled run is full at 39 instead of 262,144.
	maxJobIndexSize int64
	maxManifestSize int
}

// observeManifest requires that each edit is published by itself.
func (u *yearUnits) observeManifest(manifest *format.Manifest, size int) {
	hashRange := keyspace.GetRange(manifest)
	inputs := slices.DeleteFunc(slices.Clone(u.lastManifests[hashRange].GetRuns()), func(old *formatpb.Run) bool {
		return slices.ContainsFunc(manifest.Runs, func(run *formatpb.Run) bool {
			return format.GetFileID(run.File) == format.GetFileID(old.File)
		})
	})
	u.lastManifests[hashRange] = manifest
	var indexSize int64
	for _, run := range inputs {
		indexSize += format.GetRunIndexSize(run)
	}
	u.maxJobIndexSize = max(u.maxJobIndexSize, indexSize)
	u.maxManifestSize = max(u.maxManifestSize, size)
}

// openReplica opens the first partition on filesystem, as a starting replica does. It returns the sequential store
// calls that this has awaited, and the index pages that the first commit of a new session then reads.
func (c *testCluster) openReplica(filesystem disk.FS) (roundTripCount, pageCount int) {
	const roundTrip = 30 * time.Millisecond
	c.Store.SetGetHook(func(string) { c.AdvanceTime(roundTrip) })
	defer c.Store.SetGetHook(nil)
	trees, err := tree.NewIndexStore(tree.Options{
		Runtime: c.Runtime, FS: filesystem, Store: c.Store, Layout: c.Layout, Logger: slog.New(slog.DiscardHandler),
	})
	c.Check(err)
	defer trees.Close()
	startTime := c.Runtime.Elapsed()
	opened, err := trees.OpenInBackground(context.Background(), c.Partitions[0].GetManifest())
	c.Check(err)
	defer opened.Release()
	roundTripCount = int((c.Runtime.Elapsed() - startTime) / roundTrip)
	for opened.IsDownloading() {
		c.AdvanceTime(roundTrip)
	}
	return roundTripCount, c.countLookupPages(opened, "a new session")
}

func (c *testCluster) countLookupPages(source *tree.Tree, sessionID string) int {
	var view tree.CachedView
	var pages tree.Pages
	for {
		_, _, err := view.GetTree(source, pages).GetHead(sessionID)
		miss, isMiss := errors.AsType[*tree.PageMissError](err)
		if !isMiss {
			c.Check(err)
			return len(pages)
		}
		pages, err = source.LoadPages(miss, pages, true, func(*tree.Tree) {})
		c.Check(err)
	}
}

// measureStarts returns the round trips of a restart and of a rebuild, and the pages of a lookup.
func (c *testCluster) measureStarts() (restartCount, rebuildCount, pageCount int) {
	restartCount, pageCount = c.openReplica(c.Disk.Clone())
	rebuildCount, _ = c.openReplica(memdisk.New(memdisk.Options{}))
	return restartCount, rebuildCount, pageCount
}
