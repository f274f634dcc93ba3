package cache

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// SetMaxAge replaces Options.MaxAge, also for the bytes that are already cached.
func (c *Cache) SetMaxAge(maxAge time.Duration) {
	c.maxAge.Store(int64(maxAge))
	c.expirySignal.Notify()
}

// IsEmpty reports whether the cache holds no byte.
func (c *Cache) IsEmpty() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.slabs) == 0
}

// runExpiry removes old slabs until Close.
func (c *Cache) runExpiry() error {
	for c.ctx.Err() == nil {
		timeout := c.expireOldestSlab()
		if timeout != 0 {
			c.expirySignal.Wait(c.ctx, timeout)
		}
	}
	return nil
}

// expireOldestSlab returns 0 if it removed the slab, and otherwise the time until that is due. It leaves a
// quarter of the maximum age as a margin.
func (c *Cache) expireOldestSlab() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxAge := time.Duration(c.maxAge.Load())
	if len(c.slabs) == 0 || maxAge == 0 {
		return sched.NoTimeout
	}
	oldest := c.slabs[0]
	if remaining := oldest.creationTime + maxAge - maxAge/4 - c.options.Runtime.Elapsed(); remaining > 0 {
		return remaining
	}
	c.removeSlabLocked(oldest)
	return 0
}
