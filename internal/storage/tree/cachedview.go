package tree

import (
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// filterReadCount bounds the parallel reads of one PrefetchFilters.
const filterReadCount = 8

// Pages holds the index pages that one request has read from the disk. Unlike those of the page cache,
// they cannot be evicted before the request is evaluated again. The nil value is empty.
type Pages map[pageKey][]byte

// PageMissError is returned by a lookup in a CachedView that needs a page from the disk.
type PageMissError struct {
	reader    cachedReader
	pageIndex int64
}

func (*PageMissError) Error() string { return "an index page is not in memory" }

// pageAccess changes how the readers of a view treat a page that is not in the page cache.
type pageAccess struct {
	pages Pages
	// Unless isMemoryOnly, the readers read the page and add it to pages.
	isMemoryOnly bool
	// isLocalOnly makes the readers return errOnlyInBucket instead of calling the store.
	isLocalOnly bool
}

var errOnlyInBucket = errors.New("it is only in the bucket, because this node's disk has refused it")

// newView returns a copy of t for lookups, which shares its references.
func (t *Tree) newView(access *pageAccess) *Tree {
	bindReader := func(reader format.ContentReader) format.ContentReader {
		bound := reader.(cachedReader)
		bound.access = access
		return bound
	}
	view := *t
	view.access = access
	view.runs = slices.Clone(t.runs)
	for index, run := range t.runs {
		view.runs[index].Content = bindReader(run.Content)
	}
	view.dedupReaders = slices.Clone(t.dedupReaders)
	for index, reader := range t.dedupReaders {
		view.dedupReaders[index] = bindReader(reader)
	}
	return &view
}

// CachedView gives one task lookups that never read the disk. Its zero value is ready for use.
type CachedView struct {
	access       pageAccess
	source, view *Tree
}

// GetTree returns a view of source whose lookups read only the page cache and pages, and otherwise
// return a *PageMissError. The view is valid until the next call.
func (v *CachedView) GetTree(source *Tree, pages Pages) *Tree {
	if v.source != source {
		v.source = source
		v.view = source.newView(&v.access)
	}
	v.access = pageAccess{pages: pages, isMemoryOnly: true}
	return v.view
}

// LoadPages adds the page of miss, which a view of t returned, to pages. It also adds the pages of the
// lookups that prefetch makes, so that the request does not miss the cache again. With isLocalOnly, it fails
// instead of calling the store.
func (t *Tree) LoadPages(miss *PageMissError, pages Pages, isLocalOnly bool, prefetch func(*Tree)) (Pages, error) {
	if pages == nil {
		pages = Pages{}
	}
	reader := miss.reader
	reader.access = &pageAccess{pages: pages, isLocalOnly: isLocalOnly}
	// After ErrIndexClosed, the next lookup uses the file's replacement.
	if _, err := reader.getUncachedPage(miss.pageIndex, nil); err != nil && !errors.Is(err, ErrIndexClosed) {
		return nil, err
	}
	prefetch(t.newView(reader.access))
	return pages, nil
}

// PrefetchFilters reads, in parallel, the filter page for sessionHash of each large run, if miss is in
// such a run. The lookup of a new session needs them all, and they outgrow the page cache.
func (t *Tree) PrefetchFilters(miss *PageMissError, sessionHash keyspace.SessionHash) {
	largeSize := t.store.options.Layout.LargeFileSize
	if miss.reader.description.Size <= largeSize {
		return
	}
	reads := sched.NewGroup(t.store.options.Runtime, filterReadCount)
	for runIndex, reader := range t.runs {
		isResident := t.sessionFilters[runIndex].resident.Load() != nil
		if !isResident && reader.Run.File.Size > largeSize && !reader.Content.(cachedReader).file.isOnlyInBucket() {
			reads.Go(func() error {
				var cursor format.Cursor
				cursor.Reset(reader.Content, reader.Run.File, reader.Run.Sessions)
				cursor.TestFilter(uint64(sessionHash))
				return cursor.Err
			})
		}
	}
	_ = reads.Wait() // The lookup repeats the reads that it needs, and reports their errors.
}
