package tree

import (
	"context"
	"errors"

	"github.com/qcommit/qcommit/internal/storage/cache"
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

// readRanges returns the content of ranges, which locate a prefix of extents.
func (t *Tree) readRanges(
	ctx context.Context, ranges []cache.Range, extents []RunExtent, sizeLimit int,
) ([][]byte, error) {
	objects := t.store.options.Cache
	if !t.isMemoryView {
		following, err := t.getRanges(extents[len(ranges):], prefetchedPageCount*sizeLimit)
		if err == nil && len(following) > 0 {
			objects.Prefetch(following)
		}
		return objects.Read(ctx, ranges)
	}
	var decodedSize int64
	for _, extent := range extents {
		decodedSize += extent.DecodedSize
	}
	if decodedSize <= MaxMemoryReadSize {
		if contents, isInMemory := objects.ReadFromMemory(ranges); isInMemory {
			return contents, nil
		}
	}
	return nil, errNotInMemory
}
