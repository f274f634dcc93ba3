// Package commitcache keeps flushed commits on a node's disk, addressed by session and message index. A merge
// moves commits to other objects but changes neither, so it invalidates nothing here, and every replica can fill
// the cache from its own log without a call to the store. The package follows the rules of package sched.
//
// Invariants:
//
//  1. Within one cluster history, a session's rewrite version and a message index determine the message. A lookup
//     names both, so a cache that is stale, incomplete or rolled back can only miss.
//  2. Every record and every batch header has a checksum that covers its position, and a header names the node
//     that wrote it. Damaged, torn, moved or foreign bytes are therefore never returned.
//  3. A file is removed before its oldest byte reaches the maximum age, also across restarts. That erases
//     removed messages without any knowledge of removals.
//
// The cache is a first-in, first-out log of files. Its index is in memory, and a start rebuilds it from the batch
// headers in the background. batch.go has the format, and journal/cache.md the alternatives.
package commitcache

import (
	"cmp"
	"context"
	"crypto/sha256"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	directoryName = "cache"
	// A file has at most 1<<offsetBitCount bytes, and at most a minFileCount-th of Options.MaxSize.
	offsetBitCount = 26
	minFileCount   = 16
	minFileSize    = 16 * disk.BlockSize
	// batchesPerFile determines the batch size. A start reads the disk twice per batch.
	batchesPerFile      = 16
	defaultMaxIndexSize = 64 << 20
)

// Options configures a Cache.
type Options struct {
	Runtime   sched.Runtime
	Scheduler *pacing.Scheduler
	// FS holds the files in the directory "cache".
	FS disk.FS
	// NodeID identifies the writer. The files of another node are discarded.
	NodeID uint64
	// MaxSize bounds the files. With 0 nothing is cached. Also see Cache.mayGrow.
	MaxSize int64
	// MaxIndexSize bounds the memory of the index. 0 selects 64 MiB.
	MaxIndexSize int64
	// MaxAge bounds the time for which written bytes stay on the disk. It must be positive.
	MaxAge     time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Cache is safe for concurrent use.
type Cache struct {
	options           Options
	metrics           *metrics
	fileSize          int64
	batchSize         int
	batchBuffers      *mempool.Pool[mempool.Buffer]
	ctx               context.Context
	cancel            context.CancelFunc
	tasks             *sched.Group
	maintenanceSignal sched.Signal
	fetchedSignal     sched.Signal
	// loaded is set once the index contains the files of the previous process.
	loaded *sched.Future[struct{}]
	// fileLock is held by the task that creates, writes or removes a file, and guards active.
	fileLock *sched.Semaphore
	// active is nil or the file that receives the next batch.
	active *file

	mutex        sync.Mutex // guards the fields below
	files        []*file    // sorted by sequence; a change also requires fileLock
	lastSequence uint64
	maxAge       time.Duration
	index        sessionIndex
	fetched      fetchedQueue
}

// Open returns at once. Lookups and writes wait until the existing files are loaded.
func Open(options Options) *Cache {
	fileSize := min(max(options.MaxSize/minFileCount/minFileSize, 1)*minFileSize, 1<<offsetBitCount)
	batchSize := int(fileSize / batchesPerFile)
	c := &Cache{
		options: options, metrics: newMetrics(options.Registerer), maxAge: options.MaxAge,
		fileSize: fileSize, batchSize: batchSize, batchBuffers: mempool.NewBufferPool(batchSize),
		tasks: sched.NewGroup(options.Runtime, 0), maintenanceSignal: options.Runtime.NewSignal(),
		loaded: sched.NewFuture[struct{}](options.Runtime), fileLock: sched.NewSemaphore(options.Runtime, 1),
		fetchedSignal: options.Runtime.NewSignal(),
	}
	c.index = newSessionIndex(cmp.Or(options.MaxIndexSize, defaultMaxIndexSize))
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.tasks.Go(func() error {
		c.runMaintenance()
		return nil
	})
	c.tasks.Go(c.runFetchedWriter)
	return c
}

// Close keeps the files for the next Open. No other call may be running.
func (c *Cache) Close() {
	c.cancel()
	_ = c.tasks.Wait() // The only error is the cancellation.
	for _, closed := range c.files {
		closed.close()
	}
}

// IsEnabled reports whether the cache stores anything. The nil Cache does not.
func (c *Cache) IsEnabled() bool { return c != nil && c.options.MaxSize >= c.fileSize }

// GetSize returns the disk space that the cache uses or has reserved. It releases that before the disk is full.
func (c *Cache) GetSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(len(c.files)) * c.fileSize
}

// GetCapacity returns the size to which the cache may grow on its disk. It makes a system call.
func (c *Cache) GetCapacity() int64 {
	size := c.GetSize()
	freeSize, err := c.options.FS.GetFreeBytes()
	if err != nil || !c.mayGrow(freeSize) {
		return size
	}
	return min(c.options.MaxSize, (size+freeSize)/(1+freeSpaceFactor))
}

// sessionKey replaces the session ID, which the cache never stores.
type sessionKey [16]byte

func getSessionKey(sessionID string) sessionKey {
	digest := sha256.Sum256([]byte(sessionID))
	return sessionKey(digest[:])
}
