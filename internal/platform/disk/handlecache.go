package disk

import (
	"container/list"
	"io/fs"
	"sync"
)

// HandleCache lets any number of immutable files be read with a bounded number of descriptors: limit idle ones,
// limit pinned ones, and one for each read in progress. It is safe for concurrent use.
type HandleCache struct {
	filesystem FS
	limit      int

	mutex sync.Mutex // guards the fields below, and the mutable fields of each CachedFile
	// idleFiles holds each *CachedFile that has a handle and no user, the least recently used first.
	idleFiles   list.List
	pinnedCount int
}

// CachedFile is a file that is opened on demand.
type CachedFile struct {
	cache *HandleCache
	name  string

	handle File
	// userCount counts the reads in progress, and the pin.
	userCount          int
	idleElement        *list.Element
	isPinned, isClosed bool
}

// NewHandleCache returns an empty cache for the files of filesystem.
func NewHandleCache(filesystem FS, limit int) *HandleCache {
	return &HandleCache{filesystem: filesystem, limit: limit}
}

// NewFile returns the file with name, without opening it.
func (c *HandleCache) NewFile(name string) *CachedFile { return &CachedFile{cache: c, name: name} }

// ReadAt implements io.ReaderAt.
func (f *CachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	handle, err := f.acquireHandle()
	defer f.releaseHandle()
	if err != nil {
		return 0, err
	}
	return handle.ReadAt(buffer, offset)
}

// PinHandle keeps the file readable after the removal of its name, unless the limit of pinned files is reached.
func (f *CachedFile) PinHandle() {
	_, _ = f.acquireHandle() // After an error, f.handle is nil.
	defer f.releaseHandle()
	c := f.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if f.handle != nil && !f.isPinned && c.pinnedCount < c.limit {
		f.isPinned = true
		f.userCount++
		c.pinnedCount++
	}
}

// Close makes all later reads fail. Reads in progress may fail too.
func (f *CachedFile) Close() error {
	f.cache.mutex.Lock()
	if f.isPinned {
		f.cache.pinnedCount--
	}
	f.isClosed, f.isPinned = true, false
	handle := f.detachHandleLocked()
	f.cache.mutex.Unlock()
	return closeHandle(handle)
}

// acquireHandle must be followed by releaseHandle, also after an error.
func (f *CachedFile) acquireHandle() (File, error) {
	c := f.cache
	var opened File
	defer func() { _ = closeHandle(opened) }() // A concurrent call has opened or closed the file.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f.userCount++
	f.leaveIdleListLocked()
	if f.handle == nil && !f.isClosed {
		c.mutex.Unlock()
		handle, err := c.filesystem.Open(f.name, 0)
		c.mutex.Lock()
		if err != nil {
			return nil, err
		}
		opened = handle
	}
	if f.isClosed {
		return nil, &fs.PathError{Op: "read", Path: f.name, Err: fs.ErrClosed}
	}
	if f.handle == nil {
		f.handle, opened = opened, nil
	}
	return f.handle, nil
}

func (f *CachedFile) releaseHandle() {
	c := f.cache
	var evicted File
	c.mutex.Lock()
	f.userCount--
	if f.userCount == 0 && f.handle != nil {
		f.idleElement = c.idleFiles.PushBack(f)
	}
	if c.idleFiles.Len() > c.limit {
		evicted = c.idleFiles.Front().Value.(*CachedFile).detachHandleLocked()
	}
	c.mutex.Unlock()
	_ = closeHandle(evicted) // The file was only read.
}

func (f *CachedFile) leaveIdleListLocked() {
	if f.idleElement != nil {
		f.cache.idleFiles.Remove(f.idleElement)
		f.idleElement = nil
	}
}

func (f *CachedFile) detachHandleLocked() (handle File) {
	f.leaveIdleListLocked()
	handle, f.handle = f.handle, nil
	return handle
}

func closeHandle(handle File) error {
	if handle == nil {
		return nil
	}
	return handle.Close()
}
