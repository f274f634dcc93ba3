package tree

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxPageExtentCount bounds the ranges that one ReadCommits fetches.
const maxPageExtentCount = 4096

// maxResolvedExtentCount bounds the extents that a read keeps of one run: those of its page and of its prefetch.
const maxResolvedExtentCount = 2 * maxPageExtentCount

// prefetchedPageCount is the number of following pages that a read of a longer range starts to fetch.
const prefetchedPageCount = 8

// sessionReader reads extents of one session, without the commits that end before the message index low.
type sessionReader struct {
	tree         *Tree
	sessionID    string
	sessionHash  keyspace.SessionHash
	cacheVersion uint64
	low          uint64
	onDisk       commitcache.Session
	// trimIndex is the index of the session's first message.
	trimIndex uint64
	// reservedSize is the argument of backend.ReserveLoadMemory.
	reservedSize int
}

// ReadCommits returns the commits that hold the messages [low, high), or a prefix of them with about
// sizeLimit decoded bytes. The first and the last commit may reach beyond that range. It calls
// backend.ReserveLoadMemory before it loads them.
//
// Each extent comes from the first of these that has it: the memory cache, the disk cache, the store and the
// disk caches of the other replicas.
func (t *Tree) ReadCommits(
	ctx context.Context, sessionID string, low, high uint64, sizeLimit int,
) ([]format.Commit, error) {
	head, extents, err := t.findExtents(sessionID, low, high, (1+prefetchedPageCount)*int64(sizeLimit))
	if err != nil {
		return nil, err
	}
	reader := sessionReader{tree: t, sessionID: sessionID, sessionHash: keyspace.HashSessionID(sessionID), low: low}
	page := selectPage(extents, sizeLimit)
	var size, requestedSize int64
	for _, extent := range page {
		size += max(extent.Length, getPageShare(extent))
		if !extent.HasRemovedMessages { // That is also set for an extent that reaches beyond [low, high).
			requestedSize += extent.DecodedSize
		}
	}
	if err := backend.ReserveLoadMemory(ctx, int(size), int(requestedSize)); err != nil {
		return nil, err
	}
	if t.isMemoryView {
		return reader.readFromMemory(page, extents)
	}
	reader.reservedSize = int(size)
	reader.cacheVersion, reader.trimIndex = format.GetCacheVersion(t.manifest, head), head.FirstIndex
	reader.onDisk = t.store.options.DiskCache.FindSession(ctx, sessionID, reader.cacheVersion)
	reader.prefetchExtents(selectPage(extents[len(page):], prefetchedPageCount*sizeLimit))
	return reader.readExtents(ctx, page)
}

// findExtents returns the session's head and the extents of a prefix of its messages [low, high), ascending. The prefix
// is shorter than the range only if it has sizeLimit bytes or maxResolvedExtentCount extents.
func (t *Tree) findExtents(
	sessionID string, low, high uint64, sizeLimit int64,
) (head format.Head, extents []RunExtent, err error) {
	resolver := extentResolver{low: low, high: high}
	err = t.visitEntries(sessionID, func(runIndex int, value []byte) (needsMore bool, err error) {
		if head.Version == 0 {
			head, err = format.DecodeHead(value)
		}
		err = cmp.Or(err, resolver.addEntryPrefix(runIndex, t.runs[runIndex].Run, value, sizeLimit))
		needsMore = resolver.high > low
		if count := len(resolver.extents); needsMore && err == nil && t.isMemoryView && count > 0 {
			err = t.checkMemory(resolver.extents[count-1:]) // A failure saves the lookups in the older runs.
		}
		return needsMore, err
	})
	if err == nil && resolver.high > low {
		err = fmt.Errorf("%w: the index has no extent for messages %d to %d", format.ErrCorrupt, low, resolver.high)
	}
	return head, resolver.finish(), err
}

// getPageShare returns the part of a page that the messages of extent fill. Neither the length nor the decoded size of
// a packed extent bounds the number of its commits, each of which takes memory and time.
func getPageShare(extent RunExtent) int64 {
	return extent.DecodedSize + backend.MessageOverhead*int64(extent.NextIndex-extent.FirstIndex)
}

// selectPage returns the first extents, up to the one that reaches a decoded size of sizeLimit.
func selectPage(extents []RunExtent, sizeLimit int) []RunExtent {
	var decodedSize int64
	for index, extent := range extents {
		decodedSize += getPageShare(extent)
		if decodedSize >= int64(sizeLimit) || index+1 == maxPageExtentCount {
			return extents[:index+1]
		}
	}
	return extents
}

// getRanges locates extents in their objects.
func (t *Tree) getRanges(extents []RunExtent) ([]cache.Range, error) {
	ranges := make([]cache.Range, len(extents))
	for index, extent := range extents {
		object, err := t.runs[extent.RunIndex].ReadObject(extent.ObjectIndex)
		if err != nil {
			return nil, err
		}
		ranges[index] = cache.Range{Key: object.ID.GetDataKey(), Offset: extent.Offset, Length: extent.Length}
	}
	return ranges, nil
}

func (r *sessionReader) isOnDisk(extent RunExtent) bool {
	return r.onDisk.ContainsMessages(max(r.low, extent.FirstIndex), extent.NextIndex)
}

// shouldCache is false in a retired tree, because the erasure of its messages may already count as complete.
func (r *sessionReader) shouldCache(extent RunExtent) bool {
	return r.cacheVersion != 0 && !r.isOnDisk(extent) && !r.tree.isRetired.Load()
}

// prefetchExtents starts to fetch those of extents that need the store. It modifies extents.
func (r *sessionReader) prefetchExtents(extents []RunExtent) {
	ranges, err := r.tree.getRanges(slices.DeleteFunc(extents, r.isOnDisk))
	if err == nil && len(ranges) > 0 {
		r.tree.store.options.Cache.Prefetch(ranges)
	}
}

// readExtents returns the commits of contiguous extents. It modifies extents.
func (r *sessionReader) readExtents(ctx context.Context, extents []RunExtent) ([]format.Commit, error) {
	memoryCache := r.tree.store.options.Cache
	ranges, err := r.tree.getRanges(extents)
	if err != nil {
		return nil, err
	}
	var commits []format.Commit
	remainingExtents, remainingRanges := extents[:0], ranges[:0]
	for start, end := 0, 0; start < len(extents); start = end {
		for end < len(extents) && r.isOnDisk(extents[end]) && !memoryCache.IsCached(ranges[end]) {
			end++
		}
		var cached []format.Commit
		if end > start {
			if err := r.reserveRecords(ctx, len(commits), extents[start:end]); err != nil {
				return nil, err
			}
			cached = r.onDisk.ReadCommits(max(r.low, extents[start].FirstIndex), extents[end-1].NextIndex)
		}
		end = max(end, start+1)
		if cached == nil {
			remainingExtents = append(remainingExtents, extents[start:end]...)
			remainingRanges = append(remainingRanges, ranges[start:end]...)
		}
		commits = append(commits, cached...)
	}
	commits, err = r.fetchExtents(ctx, commits, remainingExtents, remainingRanges)
	slices.SortFunc(commits, func(a, b format.Commit) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	return commits, err
}

// reserveRecords precedes the decoding of extents, in addition to commitCount commits. It does not precede their fetch,
// because a few reads that wait for the store would then hold all response memory of their token.
func (r *sessionReader) reserveRecords(ctx context.Context, commitCount int, extents []RunExtent) error {
	for _, extent := range extents {
		commitCount += int(extent.NextIndex - extent.FirstIndex) // An extent does not state its number of commits.
	}
	commitCount = min(commitCount, 2*backend.PageSize/backend.MessageOverhead) // One commit can exceed the page.
	return backend.ReserveCommitRecords(ctx, r.reservedSize, commitCount)
}

// decodeExtents appends the commits of extents, whose bytes are contents. It adds them to the disk cache.
func (r *sessionReader) decodeExtents(
	commits []format.Commit, extents []RunExtent, ranges []cache.Range, contents [][]byte,
) ([]format.Commit, error) {
	for index, content := range contents {
		var err error
		start := len(commits)
		commits, err = format.DecodeExtent(commits, content, extents[index].Extent, uint64(r.sessionHash), r.low)
		if err != nil {
			r.tree.store.options.Cache.Evict([]string{ranges[index].Key})
			return nil, fmt.Errorf("object %s: %w", ranges[index].Key, err)
		}
		if r.shouldCache(extents[index]) {
			r.tree.store.options.DiskCache.AddFetchedCommits(r.sessionID, r.cacheVersion, commits[start:])
		}
	}
	return commits, nil
}
