package commitcache

import (
	"errors"
	"io/fs"
	"math"
	"strconv"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// fileNameLength is the number of decimal digits, with which names sort like sequence numbers.
	fileNameLength = 11
	// maintenanceInterval separates checks of the free space, and attempts after a failure.
	maintenanceInterval = time.Second
	// unknownWriteTime makes a file expire at once.
	unknownWriteTime time.Duration = math.MinInt64 / 2
)

// runMaintenance loads the files, and then removes those that expire or exceed the space, until Close.
func (c *Cache) runMaintenance() {
	defer c.loaded.Set(struct{}{}, fs.ErrClosed)
	c.loadFiles()
	for isFailing := false; c.ctx.Err() == nil; {
		err := c.removeExcessFiles()
		if err != nil && !isFailing && c.ctx.Err() == nil {
			c.metrics.errors.Inc()
			c.options.Logger.Warn("cannot remove a file of the disk cache and will retry", "error", err)
		}
		isFailing = err != nil
		timeout := maintenanceInterval
		if next, expiresAt := c.findNextExpiry(); next == nil {
			timeout = sched.NoTimeout
		} else if !isFailing {
			timeout = min(timeout, max(expiresAt-c.options.Runtime.Elapsed(), time.Millisecond))
		}
		c.maintenanceSignal.Wait(c.ctx, timeout)
	}
}

// loadFiles lists whatever it cannot load as an expired file: the directory itself, if it cannot be listed.
func (c *Cache) loadFiles() {
	names, err := c.options.FS.List(directoryName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.options.Logger.Warn("cannot list the disk cache, so it is discarded", "error", err)
	}
	// An empty directory is removed too, because the previous process may not have synced its last removal.
	if len(names) == 0 && !errors.Is(err, fs.ErrNotExist) {
		c.updateFiles(nil, &file{name: directoryName, oldestWriteAt: unknownWriteTime})
		_ = c.removeExcessFiles() // runMaintenance retries and reports it.
	}
	for _, name := range names {
		if c.ctx.Err() != nil {
			return
		}
		loaded := &file{name: directoryName + "/" + name, sequence: c.lastSequence, oldestWriteAt: unknownWriteTime}
		sequence, err := strconv.ParseUint(name, 10, 64)
		if err == nil && len(name) == fileNameLength {
			loaded.sequence = sequence
			if handle, err := c.options.FS.Open(loaded.name, disk.Direct); err == nil {
				loaded.handle = handle
			}
		}
		c.updateFiles(nil, loaded)
		if loaded.handle != nil {
			c.loadBatches(loaded)
		}
	}
	c.loaded.Set(struct{}{}, nil)
}

// loadBatches indexes the batches before the first invalid one, which is usually the end of the file.
func (c *Cache) loadBatches(source *file) {
	for offset := int64(0); ; {
		header, directory, err := c.readHeader(source, offset)
		if err != nil {
			return
		}
		c.indexBatch(directory, source.getPosition(offset+header.getRecordsOffset()), nil)
		offset += header.getBatchSize()
		// Only the wall clock spans restarts. If it was set back to before the write, the age is unknown.
		oldestWriteAt := unknownWriteTime
		if age := c.options.Runtime.Now().Sub(time.UnixMicro(header.oldestTime)); age >= 0 {
			oldestWriteAt = c.options.Runtime.Elapsed() - age
		}
		c.mutex.Lock()
		source.oldestWriteAt = oldestWriteAt
		c.mutex.Unlock()
	}
}

func (c *Cache) removeExcessFiles() error {
	if err := c.fileLock.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.fileLock.Release(1)
	for len(c.files) > 0 && c.ctx.Err() == nil {
		removed, expiresAt := c.findNextExpiry()
		if expiresAt > c.options.Runtime.Elapsed() {
			size := c.GetSize()
			freeSize, err := c.options.FS.GetFreeBytes()
			if err != nil || freeSize >= max(size, minFreeFileCount*c.fileSize) && size <= c.options.MaxSize {
				return err
			}
			removed = c.files[0]
		}
		if err := c.removeFile(removed); err != nil {
			return err
		}
	}
	return nil
}

// findNextExpiry returns nil and the end of time if there is no file.
func (c *Cache) findNextExpiry() (next *file, expiresAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expiresAt = math.MaxInt64
	for _, candidate := range c.files {
		candidateExpiresAt := c.getExpiryLocked(candidate.oldestWriteAt)
		if candidateExpiresAt < expiresAt {
			next, expiresAt = candidate, candidateExpiresAt
		}
	}
	return next, expiresAt
}

// SetMaxAge replaces Options.MaxAge, also for the bytes that are already cached.
func (c *Cache) SetMaxAge(maxAge time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxAge = maxAge
	c.maintenanceSignal.Notify()
}

// GetMaxAge returns the time for which written bytes may stay on the disk.
func (c *Cache) GetMaxAge() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.maxAge
}

// GetErasedUntil returns a monotonic time. The bytes that expired before it have left the disk.
func (c *Cache) GetErasedUntil() time.Duration {
	if !c.loaded.IsSet() {
		return unknownWriteTime
	}
	// Commits move from the queue to a file, so this order cannot miss any.
	queueExpiresAt := c.getQueueExpiry()
	_, expiresAt := c.findNextExpiry()
	return min(expiresAt, queueExpiresAt)
}

// getQueueExpiry returns the end of time if no fetched commit awaits its write.
func (c *Cache) getQueueExpiry() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fetched.size == 0 {
		return math.MaxInt64
	}
	return c.getExpiryLocked(c.fetched.oldestTime)
}

// getExpiryLocked leaves a quarter of the maximum age for the removal.
func (c *Cache) getExpiryLocked(writeTime time.Duration) time.Duration {
	return writeTime + c.maxAge - c.maxAge/4
}

// IsEmpty reports whether the disk holds no cached byte, even after a power loss.
func (c *Cache) IsEmpty() bool { return c.GetErasedUntil() == math.MaxInt64 }
