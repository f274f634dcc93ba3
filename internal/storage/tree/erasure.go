package tree

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// SetEraseInterval bounds the time for which an unused local file remains, provided that RemoveUnused
// is called once per GetUnopenedFileLifetime.
func (s *IndexStore) SetEraseInterval(interval time.Duration) { s.eraseInterval.Store(int64(interval)) }

// GetUnopenedFileLifetime returns how long a file that no Tree has opened waits for its manifest.
func (s *IndexStore) GetUnopenedFileLifetime() time.Duration {
	if interval := time.Duration(s.eraseInterval.Load()); interval > 0 {
		return min(maxUnopenedFileLifetime, interval/2)
	}
	return maxUnopenedFileLifetime
}

// GetErasedUntil returns a monotonic time. The files that had been unused for an erase interval by then are removed.
func (s *IndexStore) GetErasedUntil() time.Duration { return time.Duration(s.erasedUntil.Load()) }

// IsEmpty reports whether the node has no index file, even after a power loss.
func (s *IndexStore) IsEmpty() bool {
	names, err := s.options.FS.List(indexDirectory)
	return err == nil && len(names) == 0 && s.options.FS.SyncDirectory(indexDirectory) == nil
}

// Retire releases a tree that its partition has replaced. Its remaining readers no longer keep its files
// in the directory. They continue with the open handles, and GetErasedUntil waits for them.
func (t *Tree) Retire() {
	t.isRetired.Store(true)
	t.store.countRetiredReferences(t.files, 1)
	t.Release()
}

func (s *IndexStore) countRetiredReferences(files []*localFile, change int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		file.retiredReferenceCount += change
		file.expiresAt = s.options.Runtime.Elapsed() + s.GetUnopenedFileLifetime()
	}
}

// expireFileLocked reports whether file, which may be nil, is to leave the directory.
func (s *IndexStore) expireFileLocked(file *localFile) bool {
	if file == nil {
		return true
	}
	if file.referenceCount > file.retiredReferenceCount || file.expiresAt > s.options.Runtime.Elapsed() {
		return false
	}
	if !file.isUnlinked.Swap(true) {
		file.erasedUntil = s.GetErasedUntil()
	}
	return true
}

// advanceErasedUntil stops before each file that has left the directory but is still open, and so still on the disk.
func (s *IndexStore) advanceErasedUntil(erasedUntil time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		if file.isUnlinked.Load() && file.referenceCount > 0 {
			erasedUntil = min(erasedUntil, file.erasedUntil)
		}
	}
	s.erasedUntil.Store(int64(erasedUntil))
}

// pinHandle lets the readers of retired trees continue after f, which may be nil, has left the directory.
func (f *localFile) pinHandle() {
	if f == nil {
		return
	}
	if content := f.content.Load(); content != nil {
		if file, isCached := content.file.(*disk.CachedFile); isCached {
			file.PinHandle()
		}
	}
}
