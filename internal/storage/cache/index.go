package cache

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/qcommit/qcommit/internal/platform/mempool"
)

// maxExtentsPerSlab bounds the index size per cached byte when ranges are small.
const maxExtentsPerSlab = 256

// extent maps bytes of an object to bytes of one slab. It has no pointer, so the garbage
// collector does not scan the bulk of the index.
type extent struct {
	objectOffset int64
	slabID       uint64
	slabOffset   int32
	length       int32
}

func (e extent) getEnd() int64 { return e.objectOffset + int64(e.length) }

type object struct {
	key       string
	extents   []extent // disjoint, sorted by objectOffset
	fetches   []*fetch
	userCount int // running insertions and fetches
	isEvicted bool
}

// findExtent returns the index of the first extent that ends after offset.
func (o *object) findExtent(offset int64) int {
	return sort.Search(len(o.extents), func(index int) bool { return o.extents[index].getEnd() > offset })
}

type slab struct {
	id           uint64
	creationTime time.Duration
	buffer       *mempool.Buffer
	usedSize     int
	owners       []*object // one element per extent
}

func (c *Cache) acquireObjectLocked(key string) *object {
	target := c.objects[key]
	if target == nil {
		target = &object{key: key}
		c.objects[key] = target
	}
	target.userCount++
	return target
}

func (c *Cache) releaseObjectLocked(target *object) {
	target.userCount--
	c.removeEmptyObjectLocked(target)
}

func (c *Cache) removeEmptyObjectLocked(target *object) {
	if target.userCount == 0 && len(target.extents) == 0 && !target.isEvicted {
		delete(c.objects, target.key)
	}
}

func findSlabIndex(slabs []*slab, id uint64) int {
	index, _ := slices.BinarySearchFunc(slabs, id, func(s *slab, id uint64) int { return cmp.Compare(s.id, id) })
	return index
}

func (c *Cache) getSlabLocked(id uint64) *slab {
	return c.slabs[findSlabIndex(c.slabs, id)]
}

// appendLocked caches a prefix of data, or skips a prefix that is cached, and returns its size.
func (c *Cache) appendLocked(target *object, offset int64, data []byte) int {
	var active *slab
	if len(c.slabs) > 0 {
		active = c.slabs[len(c.slabs)-1]
	}
	if active == nil || active.usedSize == c.slabSize || len(active.owners) == maxExtentsPerSlab {
		active = c.addSlabLocked()
	}
	index := target.findExtent(offset)
	if index < len(target.extents) {
		next := target.extents[index]
		if next.objectOffset <= offset {
			return int(min(next.getEnd()-offset, int64(len(data))))
		}
		data = data[:min(next.objectOffset-offset, int64(len(data)))]
	}
	size := copy(active.buffer.Data[active.usedSize:], data)
	added := extent{
		objectOffset: offset, slabID: active.id, slabOffset: int32(active.usedSize), length: int32(size),
	}
	active.usedSize += size
	if index > 0 {
		previous := &target.extents[index-1]
		if previous.slabID == active.id && previous.getEnd() == offset &&
			previous.slabOffset+previous.length == added.slabOffset {
			previous.length += added.length
			return size
		}
	}
	target.extents = slices.Insert(target.extents, index, added)
	active.owners = append(active.owners, target)
	return size
}

func (c *Cache) addSlabLocked() *slab {
	if len(c.slabs) == c.maxSlabCount {
		c.removeSlabLocked(c.slabs[0])
	}
	c.lastSlabID++
	added := &slab{id: c.lastSlabID, creationTime: c.options.Runtime.Elapsed(), buffer: c.buffers.Acquire()}
	c.slabs = append(c.slabs, added)
	c.metrics.memoryBytes.Add(float64(c.slabSize))
	if len(c.slabs) == 1 {
		c.expirySignal.Notify()
	}
	return added
}

// removeSlabLocked erases target and removes its extents from the index.
func (c *Cache) removeSlabLocked(target *slab) {
	clear(target.buffer.Data[:target.usedSize])
	c.buffers.Release(target.buffer)
	c.metrics.memoryBytes.Sub(float64(c.slabSize))
	for _, owner := range slices.Compact(target.owners) {
		owner.extents = slices.DeleteFunc(owner.extents, func(e extent) bool { return e.slabID == target.id })
		c.removeEmptyObjectLocked(owner)
	}
	index := findSlabIndex(c.slabs, target.id)
	c.slabs = slices.Delete(c.slabs, index, index+1)
}

// eraseLastExtentLocked removes the last extent of target.
func (c *Cache) eraseLastExtentLocked(target *object) {
	last := target.extents[len(target.extents)-1]
	target.extents = target.extents[:len(target.extents)-1]
	container := c.getSlabLocked(last.slabID)
	ownerIndex := slices.Index(container.owners, target)
	container.owners = slices.Delete(container.owners, ownerIndex, ownerIndex+1)
	if len(container.owners) == 0 {
		c.removeSlabLocked(container)
		return
	}
	clear(container.buffer.Data[last.slabOffset:][:last.length])
}

// IsCached reports whether all of requested is cached.
func (c *Cache) IsCached(requested Range) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCached := c.findCoveringExtentsLocked(requested)
	return isCached
}

// ReadCached returns a copy of the range if all of it is cached. It never calls the store.
func (c *Cache) ReadCached(requested Range) ([]byte, bool) {
	if !c.IsCached(requested) {
		return nil, false
	}
	data := make([]byte, requested.Length) // An allocation can wait for the garbage collector, so it holds no lock.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extents, isCached := c.findCoveringExtentsLocked(requested)
	if !isCached {
		return nil, false
	}
	for _, source := range extents {
		start, end := max(source.objectOffset, requested.Offset), min(source.getEnd(), requested.getEnd())
		destination := data[start-requested.Offset : end-requested.Offset]
		slabOffset := int(source.slabOffset) + int(start-source.objectOffset)
		copy(destination, c.getSlabLocked(source.slabID).buffer.Data[slabOffset:])
	}
	c.metrics.memoryReads.Inc()
	return data, true
}

func (c *Cache) findCoveringExtentsLocked(requested Range) ([]extent, bool) {
	source := c.objects[requested.Key]
	if source == nil || !requested.isValid() {
		return nil, false
	}
	first := source.findExtent(requested.Offset)
	last := first
	for offset := requested.Offset; offset < requested.getEnd(); last++ {
		if last == len(source.extents) || source.extents[last].objectOffset > offset {
			return nil, false
		}
		offset = source.extents[last].getEnd()
	}
	return source.extents[first:last], true
}
