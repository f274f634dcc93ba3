package replica

import (
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/session"
)

// sizeGenerationCount bounds each generation of a SizeCache, which then takes about 30 MiB.
const sizeGenerationCount = 1 << 18

// SizeCache has the sizes of uncounted messages that a node has read. A session's next commit stores the size in its
// head. The zero value is empty, and it is safe for concurrent use.
type SizeCache struct {
	// IsMeasuring is true during a measurement that no request waits for.
	IsMeasuring atomic.Bool

	mutex        sync.Mutex // guards the fields below
	newer, older map[session.UncountedRange]uint64
}

// FindSize returns the uncompressed size of the messages.
func (c *SizeCache) FindSize(messages session.UncountedRange) (size uint64, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size, isFound = c.newer[messages]; !isFound {
		size, isFound = c.older[messages]
	}
	return size, isFound
}

// AddSize may drop the older half of the sizes.
func (c *SizeCache) AddSize(messages session.UncountedRange, size uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.newer == nil || len(c.newer) == sizeGenerationCount {
		c.older, c.newer = c.newer, map[session.UncountedRange]uint64{}
	}
	c.newer[messages] = size
}
