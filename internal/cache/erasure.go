package cache

import (
	"errors"
	"io/fs"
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
