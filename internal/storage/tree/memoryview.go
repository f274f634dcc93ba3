package tree

import (
	"errors"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// MaxMemoryReadSize bounds the decoded bytes of one ReadCommits of a memory view.
const MaxMemoryReadSize = 48 << 10

var errNotInMemory = errors.New("the commits are not in memory, or exceed MaxMemoryReadSize")

// GetMemoryView returns a view that shares the references of t. Its lookups and ReadCommits fail instead of
// reading the disk or the store.
func (t *Tree) GetMemoryView() *Tree {
	view := t.memoryView.Load()
	if view == nil {
		view = t.newView(&pageAccess{isMemoryOnly: true})
		view.isMemoryView = true
		t.memoryView.Store(view)
	}
	return view
}

// checkMemory fails unless the first of extents is in the memory cache.
func (t *Tree) checkMemory(extents []RunExtent) error {
	ranges, err := t.getRanges(extents[:1])
	if err == nil && !t.store.options.Cache.IsCachedNow(ranges[0]) {
		return errNotInMemory
	}
	return err
}

// readFromMemory returns the commits of page, a prefix of extents, if extents are small and page is in memory.
func (r *sessionReader) readFromMemory(page, extents []RunExtent) ([]format.Commit, error) {
	var decodedSize int64
	for _, extent := range extents {
		decodedSize += getPageShare(extent)
	}
	if decodedSize > MaxMemoryReadSize {
		return nil, errNotInMemory
	}
	ranges, err := r.tree.getRanges(page)
	if err != nil {
		return nil, err
	}
	contents, isInMemory := r.tree.store.options.Cache.ReadFromMemory(ranges)
	if !isInMemory {
		return nil, errNotInMemory
	}
	return r.decodeExtents(nil, page, ranges, contents)
}
