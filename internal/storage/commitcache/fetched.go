package commitcache

import (
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// Fetched commits are gathered for fetchedWriteDelay, up to maxFetchedSize bytes. That bounds the memory, the
	// syncs, and the rate at which reads of old sessions displace the live ones.
	fetchedWriteDelay = time.Second
	maxFetchedSize    = 16 << 20
)

// fetchedQueue holds commits that reads have fetched from the store, until they are on the disk.
type fetchedQueue struct {
	ranges []fetchedRange
	// size includes the ranges that are being written. While it is not 0, none was added before oldestTime.
	size       int
	oldestTime time.Duration
}

type fetchedRange struct {
	sessionID      string
	rewriteVersion uint64
	commits        []format.Commit
	size           int
}

// AddFetchedCommits copies contiguous commits that a read did not find in the cache, and writes them later. It never
// blocks, and discards them if too many are waiting.
func (c *Cache) AddFetchedCommits(sessionID string, rewriteVersion uint64, commits []format.Commit) {
	if !c.IsEnabled() {
		return
	}
	size := sessionOverhead + len(sessionID)
	for _, commit := range commits {
		size += len(commit.Payload) + commitOverhead
	}
	if !c.reserveFetchedSize(size) {
		return
	}
	commits = slices.Clone(commits)
	for index := range commits {
		commits[index].Payload = slices.Clone(commits[index].Payload)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fetched.ranges = append(c.fetched.ranges, fetchedRange{strings.Clone(sessionID), rewriteVersion, commits, size})
	c.fetchedSignal.Notify()
}

func (c *Cache) reserveFetchedSize(size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fetched.size+size > maxFetchedSize {
		return false
	}
	if c.fetched.size == 0 {
		c.fetched.oldestTime = c.options.Runtime.Elapsed()
	}
	c.fetched.size += size
	return true
}

// runFetchedWriter writes the fetched commits until Close.
func (c *Cache) runFetchedWriter() error {
	for {
		c.fetchedSignal.Wait(c.ctx, sched.NoTimeout)
		delay := min(fetchedWriteDelay, c.GetMaxAge()/minFileCount)
		if err := sched.Sleep(c.ctx, c.options.Runtime, delay); err != nil {
			return err
		}
		c.writeFetchedCommits()
	}
}

func (c *Cache) writeFetchedCommits() {
	c.mutex.Lock()
	taken, takenAt := c.fetched, c.options.Runtime.Elapsed()
	c.fetched.ranges = nil
	c.mutex.Unlock()

	writer, writtenSize := c.NewWriter(c.ctx), 0
	writer.startTime = taken.oldestTime
	for _, fetched := range taken.ranges {
		writer.AddCommits(fetched.sessionID, Rewrite{Version: fetched.rewriteVersion}, fetched.commits)
		writtenSize += fetched.size
	}
	_ = writer.Close() // It has reported a failure.

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fetched.size -= writtenSize
	c.fetched.oldestTime = takenAt
}
