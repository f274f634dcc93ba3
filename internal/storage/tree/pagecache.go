package tree

import (
	"sync"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const slabPageCount = 64

// pageKey is a file's serial number and a page index. A file has fewer than 2^pageIndexBits pages.
type pageKey uint64

const pageIndexBits = 27

type pageSlot struct {
	key          pageKey
	isReferenced bool
}

// pageCache holds verified index pages, in shards that have a lock each. A small cache has one.
type pageCache []pageShard

const maxPageShardCount, minShardPageCount = 16, 4 * slabPageCount

func newPageCache(size int64) pageCache {
	pageCount := int(max(1, size/format.PageSize))
	shards := make(pageCache, min(max(pageCount/minShardPageCount, 1), maxPageShardCount))
	for index := range shards {
		shards[index].maxPageCount, shards[index].slotIndexes = pageCount/len(shards), map[pageKey]int32{}
	}
	return shards
}

// getShard spreads the pages of one file, and the roots of all files.
func (c pageCache) getShard(key pageKey) *pageShard {
	return &c[uint32(key+key>>pageIndexBits)%uint32(len(c))]
}

// pageShard is a part of a pageCache. CLOCK replacement keeps the roots, which every lookup reads,
// ahead of the leaves. Memory is allocated on demand, and only the list of slabs contains pointers.
type pageShard struct {
	maxPageCount int

	mutex       sync.Mutex // guards the fields below
	slotIndexes map[pageKey]int32
	slots       []pageSlot
	slabs       []*[slabPageCount][format.PageSize]byte
	clockIndex  int
}

// readPage fills destination from offset in the page, and returns false if the page is absent.
func (c *pageShard) readPage(key pageKey, offset int64, destination []byte) bool {
	c.mutex.Lock()
	index, isCached := c.slotIndexes[key]
	if isCached {
		c.slots[index].isReferenced = true
		copy(destination, c.slabs[index/slabPageCount][index%slabPageCount][offset:])
	}
	c.mutex.Unlock()
	return isCached
}

func (c *pageShard) insertPage(key pageKey, page []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isCached := c.slotIndexes[key]; isCached {
		return
	}
	index := c.allocateSlotLocked()
	c.slots[index], c.slotIndexes[key] = pageSlot{key: key}, int32(index)
	copy(c.slabs[index/slabPageCount][index%slabPageCount][:], page)
}

func (c *pageShard) allocateSlotLocked() int {
	if index := len(c.slots); index < c.maxPageCount {
		if index%slabPageCount == 0 {
			c.slabs = append(c.slabs, new([slabPageCount][format.PageSize]byte))
		}
		c.slots = append(c.slots, pageSlot{})
		return index
	}
	for {
		c.clockIndex = (c.clockIndex + 1) % len(c.slots)
		slot := &c.slots[c.clockIndex]
		if !slot.isReferenced {
			delete(c.slotIndexes, slot.key)
			return c.clockIndex
		}
		slot.isReferenced = false
	}
}

var pageBufferPool = sync.Pool{New: func() any { return new([format.PageSize]byte) }}

// cachedReader is the format.ContentReader for lookups.
type cachedReader struct {
	file        *localFile
	description *formatpb.IndexFile
	// access is nil except in a view.
	access *pageAccess
}

func (r cachedReader) ReadContent(destination []byte, offset int64) error {
	for len(destination) > 0 {
		count, err := r.copyFromPage(destination, offset/format.PageContentSize, offset%format.PageContentSize)
		if err != nil {
			return err
		}
		destination, offset = destination[count:], offset+int64(count)
	}
	return nil
}

func (r cachedReader) getPageKey(pageIndex int64) pageKey {
	return pageKey(r.file.serial<<pageIndexBits | uint64(pageIndex))
}

func (r cachedReader) copyFromPage(destination []byte, pageIndex, pageOffset int64) (int, error) {
	destination = destination[:min(int64(len(destination)), format.PageContentSize-pageOffset)]
	if key := r.getPageKey(pageIndex); r.file.store.pages.getShard(key).readPage(key, pageOffset, destination) {
		return len(destination), nil
	}
	buffer := pageBufferPool.Get().(*[format.PageSize]byte)
	defer pageBufferPool.Put(buffer)
	page, err := r.getUncachedPage(pageIndex, buffer)
	if err != nil {
		return 0, err
	}
	return copy(destination, page[pageOffset:]), nil
}

// getUncachedPage uses buffer only if r.access is nil.
func (r cachedReader) getUncachedPage(pageIndex int64, buffer *[format.PageSize]byte) ([]byte, error) {
	key := r.getPageKey(pageIndex)
	switch {
	case r.access == nil:
		return r.readPage(pageIndex, buffer)
	case r.access.pages[key] != nil:
		return r.access.pages[key], nil
	case r.access.isMemoryOnly:
		return nil, &PageMissError{r, pageIndex}
	case r.access.isLocalOnly && r.file.isOnlyInBucket():
		return nil, errOnlyInBucket
	}
	page, err := r.readPage(pageIndex, new([format.PageSize]byte))
	r.access.pages[key] = page
	return page, err
}

// readPage reads and verifies a page, and adds it to the page cache. The bucket supplies one that the disk cannot.
func (r cachedReader) readPage(pageIndex int64, buffer *[format.PageSize]byte) ([]byte, error) {
	page := buffer[:min(format.PageSize, format.GetFileStoredSize(r.description)-pageIndex*format.PageSize)]
	readVerified := func(read func(pages []byte, offset int64) error) error {
		if err := read(page, pageIndex*format.PageSize); err != nil {
			return err
		}
		return format.VerifyPages(r.file.id, pageIndex, page)
	}
	hasFallback := !r.file.isOnlyCopy && !r.file.isOnlyInBucket() && (r.access == nil || !r.access.isLocalOnly)
	err := readVerified(r.file.readStored)
	if err != nil {
		if err = r.handleReadError(err); hasFallback {
			err = readVerified(r.file.readFromBucket)
		}
	}
	if err != nil {
		return nil, err
	}
	r.file.store.pageMisses.Inc()
	key := r.getPageKey(pageIndex)
	r.file.store.pages.getShard(key).insertPage(key, page)
	return page, nil
}

// scanReader is the format.ContentReader for one sequential scan. It bypasses the page cache.
type scanReader struct {
	cachedReader
	chunks *format.ChunkReader
}

func newScanReader(source cachedReader) scanReader {
	const chunkPageCount = 16
	return scanReader{source, format.NewChunkReader(source.description,
		chunkPageCount, func(partIndex int, offset, length int64, buffer []byte) ([]byte, error) {
			if int64(cap(buffer)) < length {
				buffer = make([]byte, length)
			}
			return buffer[:length], source.file.readStored(buffer[:length], int64(partIndex)*format.PartSize+offset)
		})}
}

func (r scanReader) ReadContent(destination []byte, offset int64) error {
	if err := r.chunks.ReadContent(destination, offset); err != nil {
		return r.handleReadError(err)
	}
	return nil
}
