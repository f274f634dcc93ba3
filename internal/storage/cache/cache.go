// Package cache keeps ranges of immutable objects in memory and on disk, and fetches missing ranges
// from the object store. It follows the rules of package sched.
//
// Cached bytes are appended to a log of fixed-size segments. The newest segments are in memory. A
// background task copies segments to disk slots before their memory is recycled. Both tiers evict
// the oldest segment first. The index is in memory only, so a restart discards the disk tier.
package cache

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	defaultMemorySize = 256 << 20
	maxSegmentSize    = 1 << 20
	minSegmentCount   = 16
	// insertStepSize bounds the bytes that an insertion copies in one critical section.
	insertStepSize = 64 << 10
	// insertStepCost is the weight of such a copy in a pacing.Schedule, whose rate is meant for I/O.
	insertStepCost = insertStepSize / 8
)

// ErrClosed is returned by Cache.Read after Cache.Close.
var ErrClosed = errors.New("cache is closed")

// Range is Length bytes of the object Key, from Offset.
type Range struct {
	Key            string
	Offset, Length int64
}

func (r Range) getEnd() int64 { return r.Offset + r.Length }

func (r Range) isValid() bool { return r.Offset >= 0 && r.Length >= 0 && r.getEnd() >= 0 }

// Options configures a Cache.
type Options struct {
	Runtime sched.Runtime
	// FS holds the disk tier in the directory "cache". With nil there is no disk tier.
	FS    disk.FS
	Store objstore.Store
	// MemorySize bounds the memory tier, which is allocated on demand. 0 selects 256 MiB.
	MemorySize int64
	// DiskSize bounds the disk tier. With 0 there is no disk tier.
	DiskSize int64
	// IsDiskBusy, unless it is nil, suspends new copies to the disk tier while it returns true.
	IsDiskBusy func() bool
	// MaxAge bounds the time for which inserted bytes stay in memory and on disk. 0 means no bound.
	MaxAge     time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Cache is safe for concurrent use.
type Cache struct {
	options           Options
	metrics           *metrics
	segmentSize       int
	maxMemorySegments int
	ctx               context.Context
	cancel            context.CancelFunc
	tasks             *sched.Group
	maintenanceSignal sched.Signal
	fetchSemaphore    *sched.Semaphore
	hedging           *hedgePolicy
	buffers           *mempool.Pool[mempool.Buffer] // zeroed
	maxAge            atomic.Int64                  // a time.Duration
	erasedUntil       atomic.Int64                  // see GetErasedUntil

	mutex          sync.Mutex // guards the fields below, and every object, segment and fetch
	objects        map[string]*object
	segments       []*segment // in memory or on disk, sorted by id
	memorySegments []*segment // sorted by id
	// activeSegments receive the appends of each priority, and may be nil.
	activeSegments [priorityCount]*segment
	lastSegmentID  uint64
	slots          slotAllocator
	prefetchBytes  int64
}

// New removes the disk tier of an earlier run and returns an empty Cache.
func New(options Options) (*Cache, error) {
	if options.MemorySize < 0 || options.DiskSize < 0 || options.MaxAge < 0 {
		return nil, fmt.Errorf("cache memory size %d, disk size %d and maximum age %v must not be negative",
			options.MemorySize, options.DiskSize, options.MaxAge)
	}
	if options.MemorySize == 0 {
		options.MemorySize = defaultMemorySize
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	segmentSize := min(max(options.MemorySize/minSegmentCount/disk.BlockSize, 1)*disk.BlockSize, maxSegmentSize)
	c := &Cache{
		options:           options,
		metrics:           newMetrics(options.Registerer),
		segmentSize:       int(segmentSize),
		maxMemorySegments: int(max(options.MemorySize/segmentSize, 1)),
		tasks:             sched.NewGroup(options.Runtime, 0),
		maintenanceSignal: options.Runtime.NewSignal(),
		fetchSemaphore:    sched.NewSemaphore(options.Runtime, maxFetchBytes),
		objects:           map[string]*object{},
		hedging:           newHedgePolicy(),
		buffers:           mempool.NewBufferPool(int(segmentSize)),
	}
	if options.FS != nil {
		if err := removeDirectory(options.FS); err != nil {
			return nil, err
		}
		c.slots.capacity = int(options.DiskSize / segmentSize)
	}
	c.maxAge.Store(int64(options.MaxAge))
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.tasks.Go(c.runMaintenance)
	return c, nil
}

// Close cancels the fetches, waits for the background tasks and removes the disk tier.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	if err := c.tasks.Wait(); err != nil {
		c.options.Logger.Warn("cache cleanup failed", "error", err)
	}
}

// Priority tells which tier inserted bytes are meant for.
type Priority int

const (
	// HighPriority bytes stay in memory until they are the oldest.
	HighPriority Priority = iota
	// LowPriority bytes move to disk first, so that they do not displace the others.
	LowPriority
	priorityCount
)

// Insert caches a whole object. It copies data, and blocks only to follow the pacing.Schedule of ctx.
func (c *Cache) Insert(ctx context.Context, key string, data []byte, priority Priority) {
	c.mutex.Lock()
	target := c.acquireObjectLocked(key)
	c.mutex.Unlock()
	pacer := pacing.NewPacer(ctx)
	for offset := 0; offset < len(data); offset += insertStepSize {
		c.insertRange(target, int64(offset), data[offset:min(offset+insertStepSize, len(data))], priority)
		pacer.CountBytes(insertStepCost)
	}
	c.mutex.Lock()
	c.releaseObjectLocked(target)
	c.mutex.Unlock()
}

// insertRange caches those bytes of data, which starts at offset, that are not yet cached.
func (c *Cache) insertRange(target *object, offset int64, data []byte, priority Priority) {
	for len(data) > 0 {
		c.mutex.Lock()
		size := len(data)
		if !target.isEvicted {
			size = c.appendLocked(target, offset, data[:min(size, insertStepSize)], priority)
		}
		c.mutex.Unlock()
		offset, data = offset+int64(size), data[size:]
	}
}

// Evict removes the objects from the index and from memory at once, and from disk in the
// background. It never blocks.
func (c *Cache) Evict(keys []string) {
	for _, key := range keys {
		c.mutex.Lock()
		target := c.objects[key]
		if target != nil {
			target.isEvicted = true
			delete(c.objects, key)
		}
		for target != nil && len(target.extents) > 0 {
			c.eraseLastExtentLocked(target)
			c.mutex.Unlock() // Readers proceed between extents.
			c.mutex.Lock()
		}
		c.mutex.Unlock()
	}
}

// ReadCached returns a copy of the range if all of it is in memory or on disk. It never calls the store.
func (c *Cache) ReadCached(requested Range) ([]byte, bool) {
	data, diskReads, isCached := c.readMemory(requested)
	if !isCached || !c.readDisk(diskReads) {
		return nil, false
	}
	return data, true
}

// ReadFromMemory returns copies of the ranges if all are in memory and the cache is not in use. It does no I/O.
func (c *Cache) ReadFromMemory(ranges []Range) (contents [][]byte, isInMemory bool) {
	// An insertion can hold the mutex during page faults.
	if !c.mutex.TryLock() {
		return nil, false
	}
	c.mutex.Unlock()
	contents = make([][]byte, len(ranges))
	for index, requested := range ranges {
		data, diskReads, isCached := c.readMemory(requested)
		if !isCached || len(diskReads) > 0 {
			return nil, false
		}
		contents[index] = data
	}
	return contents, true
}
