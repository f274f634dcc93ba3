package compaction

import (
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// These bound the lists in one manifest edit, together with Layout.FreedObjectLimit. The rest of the work
// is left to the next edit. docs/bounds.md lists all bounds.
const (
	// maxRewrittenObjectCount bounds the intact objects that one job copies.
	maxRewrittenObjectCount = 4096
	// maxErasedObjectCount bounds those among them that it copies for an erasure or for their space.
	maxErasedObjectCount = 1024
	// maxOrphanCount bounds the keys that one search for orphans adds to the delete list.
	maxOrphanCount = 4096
	// maxExpiredSectionCount bounds the deduplication sections that one collection drops.
	maxExpiredSectionCount = 4096
	// maxRelocationCount bounds the deduplication sections that one job copies.
	maxRelocationCount = 32
)

// isDeleteListFull reports whether the collector is so far behind that no data object may join the delete
// list of manifest. Merges of several runs continue without their data, because reads depend on them.
func isDeleteListFull(manifest *format.Manifest, layout tree.Layout) bool {
	keyCount := 0
	for _, batch := range manifest.DeleteList {
		keyCount += len(batch.Keys)
	}
	return keyCount >= 2*layout.FreedObjectLimit
}
