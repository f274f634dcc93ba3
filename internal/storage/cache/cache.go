// Package cache keeps ranges of immutable objects in memory, and fetches missing ranges from the object
// store. It follows the rules of package sched.
//
// Cached bytes are appended to a log of fixed-size slabs, of which the oldest is evicted first. Package
// commitcache is the tier on the disk.
package cache

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	defaultMemorySize = 256 << 20
	maxSlabSize       = 1 << 20
	slabAlignment     = 4096
	minSlabCount      = 16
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
	Store   objstore.Store
	// MemorySize bounds the slabs, which are allocated on demand. 0 selects 256 MiB.
	MemorySize int64
	// MaxAge bounds the time for which inserted bytes stay in memory. 0 means no bound.
	MaxAge     time.Duration
	Registerer prometheus.Registerer
}

// Cache is safe for concurrent use.
type Cache struct {
	options        Options
	metrics        *metrics
	slabSize       int
	maxSlabCount   int
	ctx            context.Context
	cancel         context.CancelFunc
	tasks          *sched.Group
	expirySignal   sched.Signal
	fetchSemaphore *sched.Semaphore
	hedging        *hedgePolicy
	buffers        *mempool.Pool[mempool.Buffer] // zeroed
	maxAge         atomic.Int64                  // a time.Duration

	mutex         sync.Mutex // guards the fields below, and every object, slab and fetch
	objects       map[string]*object
	slabs         []*slab // sorted by id; the last one receives the appends
	lastSlabID    uint64
	prefetchBytes int64
}

// New returns an empty Cache.
func New(options Options) (*Cache, error) {
	if options.MemorySize < 0 || options.MaxAge < 0 {
		return nil, fmt.Errorf("cache memory size %d and maximum age %v must not be negative",
			options.MemorySize, options.MaxAge)
	}
	if options.MemorySize == 0 {
		options.MemorySize = defaultMemorySize
	}
	slabSize := min(max(options.MemorySize/minSlabCount/slabAlignment, 1)*slabAlignment, maxSlabSize)
	c := &Cache{
		options:        options,
		metrics:        newMetrics(options.Registerer),
		slabSize:       int(slabSize),
		maxSlabCount:   int(max(options.MemorySize/slabSize, 1)),
		tasks:          sched.NewGroup(options.Runtime, 0),
		expirySignal:   options.Runtime.NewSignal(),
		fetchSemaphore: sched.NewSemaphore(options.Runtime, maxFetchBytes),
		objects:        map[string]*object{},
		hedging:        newHedgePolicy(),
		buffers:        mempool.NewBufferPool(int(slabSize)),
	}
	c.maxAge.Store(int64(options.MaxAge))
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.tasks.Go(c.runExpiry)
	return c, nil
}

// Close cancels the fetches and waits for the background tasks.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	_ = c.tasks.Wait() // No task returns an error.
}

// Insert caches a whole object. It copies data, and blocks only to follow the pacing.Schedule of ctx.
func (c *Cache) Insert(ctx context.Context, key string, data []byte) {
	c.mutex.Lock()
	target := c.acquireObjectLocked(key)
	c.mutex.Unlock()
	pacer := pacing.NewPacer(ctx)
	for offset := 0; offset < len(data); offset += insertStepSize {
		c.insertRange(target, int64(offset), data[offset:min(offset+insertStepSize, len(data))])
		pacer.CountBytes(insertStepCost)
	}
	c.mutex.Lock()
	c.releaseObjectLocked(target)
	c.mutex.Unlock()
}

// insertRange caches those bytes of data, which starts at offset, that are not yet cached.
func (c *Cache) insertRange(target *object, offset int64, data []byte) {
	for len(data) > 0 {
		c.mutex.Lock()
		size := len(data)
		if !target.isEvicted {
			size = c.appendLocked(target, offset, data[:min(size, insertStepSize)])
		}
		c.mutex.Unlock()
		offset, data = offset+int64(size), data[size:]
	}
}

// Evict removes the objects. It never blocks.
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

// IsCachedNow is IsCached, but returns false instead of waiting while the cache is in use.
func (c *Cache) IsCachedNow(requested Range) bool {
	if !c.mutex.TryLock() {
		return false
	}
	defer c.mutex.Unlock()
	_, isCached := c.findCoveringExtentsLocked(requested)
	return isCached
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
		data, isCached := c.ReadCached(requested)
		if !isCached {
			return nil, false
		}
		contents[index] = data
	}
	return contents, true
}
