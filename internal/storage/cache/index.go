package cache

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/qcommit/qcommit/internal/platform/mempool"
)

// maxExtentsPerSegment bounds the index size per cached byte when ranges are small.
const maxExtentsPerSegment = 256

// extent maps bytes of an object to bytes of one segment. It has no pointer, so the garbage
// collector does not scan the bulk of the index.
type extent struct {
	objectOffset  int64
	segmentID     uint64
	segmentOffset int32
	length        int32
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

type segment struct {
	id           uint64
	priority     Priority
	creationTime time.Duration
	buffer       *mempool.Buffer // nil if the segment is only on disk
	usedSize     int
	owners       []*object // one element per extent
	eraseCount   int       // a change invalidates a disk write that is in progress
	slot         *slot     // nil if the segment is only in memory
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

func findSegmentIndex(segments []*segment, id uint64) int {
	index, _ := slices.BinarySearchFunc(segments, id, func(s *segment, id uint64) int { return cmp.Compare(s.id, id) })
	return index
}

func deleteSegment(segments []*segment, target *segment) []*segment {
	index := findSegmentIndex(segments, target.id)
	return slices.Delete(segments, index, index+1)
}

func (c *Cache) getSegmentLocked(id uint64) *segment {
	return c.segments[findSegmentIndex(c.segments, id)]
}

// appendLocked caches a prefix of data, or skips a prefix that is cached, and returns its size.
func (c *Cache) appendLocked(target *object, offset int64, data []byte, priority Priority) int {
	active := c.activeSegments[priority]
	if active == nil || active.usedSize == c.segmentSize || len(active.owners) == maxExtentsPerSegment {
		active = c.addSegmentLocked(priority)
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
	added := extent{objectOffset: offset, segmentID: active.id, segmentOffset: int32(active.usedSize), length: int32(size)}
	active.usedSize += size
	if index > 0 {
		previous := &target.extents[index-1]
		if previous.segmentID == active.id && previous.getEnd() == offset && previous.segmentOffset+previous.length == added.segmentOffset {
			previous.length += added.length
			return size
		}
	}
	target.extents = slices.Insert(target.extents, index, added)
	active.owners = append(active.owners, target)
	return size
}

func (c *Cache) addSegmentLocked(priority Priority) *segment {
	if len(c.memorySegments) == c.maxMemorySegments {
		oldest := c.memorySegments[0]
		if oldest.slot == nil {
			c.removeSegmentLocked(oldest)
		} else {
			c.releaseBufferLocked(oldest)
		}
	}
	c.lastSegmentID++
	added := &segment{id: c.lastSegmentID, priority: priority, creationTime: c.options.Runtime.Elapsed()}
	added.buffer = c.buffers.Acquire()
	c.segments = append(c.segments, added)
	c.memorySegments = append(c.memorySegments, added)
	c.activeSegments[priority] = added
	c.metrics.memoryBytes.Add(float64(c.segmentSize))
	c.maintenanceSignal.Notify()
	return added
}

func (c *Cache) releaseBufferLocked(target *segment) {
	clear(target.buffer.Data[:target.usedSize])
	c.buffers.Release(target.buffer)
	target.buffer = nil
	c.memorySegments = deleteSegment(c.memorySegments, target)
	c.metrics.memoryBytes.Sub(float64(c.segmentSize))
	c.deactivateSegmentLocked(target)
}

// deactivateSegmentLocked ends the appends to target.
func (c *Cache) deactivateSegmentLocked(target *segment) {
	if c.activeSegments[target.priority] == target {
		c.activeSegments[target.priority] = nil
	}
}

func (c *Cache) releaseSlotLocked(target *segment) {
	c.slots.release(target.slot, c.options.Runtime.Elapsed())
	target.slot = nil
	c.metrics.diskBytes.Sub(float64(c.segmentSize))
	c.maintenanceSignal.Notify()
}

// removeDiskCopyLocked removes target from disk, and from the index unless it is in memory.
func (c *Cache) removeDiskCopyLocked(target *segment) {
	if target.buffer == nil {
		c.removeSegmentLocked(target)
	} else if target.slot != nil {
		c.releaseSlotLocked(target)
	}
}

// removeSegmentLocked removes target from both tiers and from the index.
func (c *Cache) removeSegmentLocked(target *segment) {
	if target.buffer != nil {
		c.releaseBufferLocked(target)
	}
	if target.slot != nil {
		c.releaseSlotLocked(target)
	}
	for _, owner := range slices.Compact(target.owners) {
		owner.extents = slices.DeleteFunc(owner.extents, func(e extent) bool { return e.segmentID == target.id })
		c.removeEmptyObjectLocked(owner)
	}
	target.owners = nil
	target.eraseCount++
	c.segments = deleteSegment(c.segments, target)
}

// eraseLastExtentLocked removes the last extent of target, with the disk copy of its segment.
func (c *Cache) eraseLastExtentLocked(target *object) {
	last := target.extents[len(target.extents)-1]
	target.extents = target.extents[:len(target.extents)-1]
	container := c.getSegmentLocked(last.segmentID)
	ownerIndex := slices.Index(container.owners, target)
	container.owners = slices.Delete(container.owners, ownerIndex, ownerIndex+1)
	container.eraseCount++
	if len(container.owners) == 0 {
		c.removeSegmentLocked(container)
		return
	}
	if container.buffer != nil {
		clear(container.buffer.Data[last.segmentOffset:][:last.length])
	}
	c.removeDiskCopyLocked(container)
}

// readMemory reports whether all of requested is cached. If so, it returns a buffer with the bytes
// that are in memory, and the disk reads that fill the rest.
func (c *Cache) readMemory(requested Range) (data []byte, diskReads []diskRead, isCached bool) {
	c.mutex.Lock()
	_, isCached = c.findCoveringExtentsLocked(requested)
	c.mutex.Unlock()
	if !isCached {
		return nil, nil, false
	}
	data = make([]byte, requested.Length) // An allocation can wait for the garbage collector, so it holds no lock.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extents, isCached := c.findCoveringExtentsLocked(requested)
	if !isCached {
		return nil, nil, false
	}
	for _, source := range extents {
		start, end := max(source.objectOffset, requested.Offset), min(source.getEnd(), requested.getEnd())
		destination := data[start-requested.Offset : end-requested.Offset]
		segmentOffset := int(source.segmentOffset) + int(start-source.objectOffset)
		if container := c.getSegmentLocked(source.segmentID); container.buffer != nil {
			copy(destination, container.buffer.Data[segmentOffset:])
		} else {
			diskReads = append(diskReads, diskRead{container, container.slot, segmentOffset, destination})
		}
	}
	if len(diskReads) == 0 {
		c.metrics.memoryReads.Inc()
	}
	return data, diskReads, true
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
