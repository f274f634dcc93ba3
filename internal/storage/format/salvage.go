package format

// SkipUnreadableBlock follows a Next, or the first Seek, that failed in the ContentReader. It returns
// the last key below the block that could not be read, after which Next continues. isRoot is true if
// that block is the root, so that no entry is readable.
func (c *Cursor) SkipUnreadableBlock() (lastKey string, isRoot bool) {
	c.Err = nil
	for level := range len(c.levels) - 1 {
		if len(c.levels[level].rest.data) > 0 {
			c.levels[level].rest = decoder{}
			return string(c.Key), false
		}
	}
	return "", true
}
