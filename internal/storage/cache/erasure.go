package cache

import (
	"errors"
	"io/fs"
	"time"
)

// IsEmpty reports whether neither memory nor the disk holds a cached byte, even after a power loss.
func (c *Cache) IsEmpty() bool {
	c.mutex.Lock()
	hasContent := len(c.segments) > 0 || len(c.slots.files) > 0
	c.mutex.Unlock()
	if hasContent {
		return false
	}
	names, err := c.options.FS.List(directoryName)
	if errors.Is(err, fs.ErrNotExist) {
		return c.options.FS.SyncDirectory(".") == nil
	}
	return err == nil && len(names) == 0 && c.options.FS.SyncDirectory(directoryName) == nil
}

// GetErasedUntil returns a monotonic time. The bytes that expired or were evicted before it have left the disk.
func (c *Cache) GetErasedUntil() time.Duration { return time.Duration(c.erasedUntil.Load()) }

// publishErasedUntil runs between disk steps. limit applies if no slot awaits its erasure.
func (m *maintainer) publishErasedUntil(limit time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.slots.stale) > 0 {
		limit = m.slots.stale[0].releaseTime
	}
	if !m.mustRemoveFiles {
		m.erasedUntil.Store(int64(limit))
	}
}
