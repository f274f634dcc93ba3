package commitcache

import (
	"context"
	"fmt"
	"io/fs"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A read uses one task for each extentsPerTask extents, and up to maxReadTaskCount at once.
const (
	extentsPerTask   = 8
	maxReadTaskCount = 8
)

// maxPrefixSize ends a prefix, which one message carries to another replica.
const maxPrefixSize = 256 << 10

// ReadFunc returns the commits that hold a nonempty prefix of the messages [low, high) of a session, as
// Session.ReadCommits does, or an error.
type ReadFunc func(ctx context.Context, sessionID string, rewriteVersion, low, high uint64) ([]format.Commit, error)

// ReadForPeer is the ReadFunc of this cache.
func (c *Cache) ReadForPeer(
	ctx context.Context, sessionID string, rewriteVersion, low, high uint64,
) ([]format.Commit, error) {
	commits := c.FindSession(ctx, sessionID, rewriteVersion).ReadPrefix(low, high)
	if len(commits) == 0 {
		return nil, fmt.Errorf("the disk cache does not have message %d", low)
	}
	c.metrics.peerReads.Inc()
	return commits, nil
}

// Session is a snapshot of the cached parts of one session. The zero value contains nothing.
type Session struct {
	cache   *Cache
	key     sessionKey
	extents []extent
}

// FindSession returns the cached parts of a session whose rewrite version is rewriteVersion. It blocks only
// while the cache is loading.
func (c *Cache) FindSession(ctx context.Context, sessionID string, rewriteVersion uint64) Session {
	if !c.IsEnabled() {
		return Session{}
	}
	if _, err := c.loaded.Wait(ctx, sched.NoTimeout); err != nil {
		return Session{}
	}
	key := getSessionKey(sessionID)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRemoved := func(e extent) bool { return c.findFileLocked(e.position) == nil }
	return Session{c, key, slices.DeleteFunc(c.index.findExtents(key, rewriteVersion), isRemoved)}
}

// selectExtents returns nil unless the session has all of the messages [low, high).
func (s Session) selectExtents(low, high uint64) []extent {
	start := findExtent(s.extents, low)
	end := start
	for nextIndex := low; nextIndex < high; end++ {
		if end == len(s.extents) || s.extents[end].firstIndex > nextIndex {
			return nil
		}
		nextIndex = s.extents[end].nextIndex
	}
	return s.extents[start:end]
}

// ContainsMessages reports whether the nonempty range [low, high) is cached.
func (s Session) ContainsMessages(low, high uint64) bool { return len(s.selectExtents(low, high)) > 0 }

// FindGapEnd returns the index of the first cached message from low on, or high if that is less.
func (s Session) FindGapEnd(low, high uint64) uint64 {
	if index := findExtent(s.extents, low); index < len(s.extents) {
		return min(max(s.extents[index].firstIndex, low), high)
	}
	return high
}

// ReadPrefix is ReadCommits for the messages before the first gap, up to about maxPrefixSize bytes.
func (s Session) ReadPrefix(low, high uint64) []format.Commit {
	end, size := low, uint64(0)
	for _, next := range s.extents[findExtent(s.extents, low):] {
		if next.firstIndex > end || end >= high || size >= maxPrefixSize {
			break
		}
		end, size = next.nextIndex, size+next.length
	}
	return s.ReadCommits(low, min(end, high))
}

// ReadCommits returns the commits that hold the messages [low, high), or nil if some are not cached or cannot be
// read. The first may start before low. The last has a MessageCount that ends at high.
func (s Session) ReadCommits(low, high uint64) []format.Commit {
	extents := s.selectExtents(low, high)
	if len(extents) <= extentsPerTask {
		return s.readExtents(extents, low, high)
	}
	chunks := slices.Collect(slices.Chunk(extents, extentsPerTask))
	parts := make([][]format.Commit, len(chunks))
	readers := sched.NewGroup(s.cache.options.Runtime, maxReadTaskCount)
	for index, chunk := range chunks {
		readers.Go(func() error {
			parts[index] = s.readExtents(chunk, low, high)
			return nil
		})
	}
	_ = readers.Wait() // No task returns an error.
	if slices.ContainsFunc(parts, func(part []format.Commit) bool { return part == nil }) {
		return nil
	}
	return slices.Concat(parts...)
}

func (s Session) readExtents(extents []extent, low, high uint64) (commits []format.Commit) {
	for _, source := range extents {
		data, err := s.cache.readRecord(source)
		if err == nil {
			messages := format.Extent{FirstIndex: source.firstIndex, NextIndex: min(source.nextIndex, high)}
			commits, err = format.DecodeExtent(commits, data, messages, getChecksumSeed(s.key, source.position), low)
		}
		if err != nil {
			s.cache.discardExtent(s.key, source)
			return nil
		}
	}
	return commits
}

func (c *Cache) readRecord(source extent) ([]byte, error) {
	c.mutex.Lock()
	container := c.findFileLocked(source.position)
	c.mutex.Unlock()
	if container == nil {
		return nil, fs.ErrNotExist
	}
	c.metrics.reads.Inc()
	return container.readRange(int64(source.position-container.getPosition(0)), int64(source.length))
}

// discardExtent forgets an extent that could not be read, so that it is fetched from the store again.
func (c *Cache) discardExtent(key sessionKey, damaged extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexed := c.index.findSession(key)
	container := c.findFileLocked(damaged.position)
	if indexed == nil || container == nil || container.isClosed.Load() {
		return // The read lost a race with the eviction of its file.
	}
	c.metrics.errors.Inc()
	isDamaged := func(e extent) bool { return e.position == damaged.position }
	c.index.blocks.setExtents(&indexed.extents, slices.DeleteFunc(c.index.getExtents(indexed), isDamaged))
}
