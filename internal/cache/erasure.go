package cache

// IsEmpty reports whether neither memory nor the disk holds a cached byte.
func (c *Cache) IsEmpty() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.segments) == 0 && len(c.slots.files) == 0
}
