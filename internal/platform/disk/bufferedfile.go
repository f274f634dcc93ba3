package disk

import (
	"errors"
	"os"
	"sync"
)

// bufferedFile stands in for a Direct file on a filesystem without direct I/O. After a failed writeback, Linux marks
// the pages as clean, keeps serving them, and reports the error to only one sync.
type bufferedFile struct {
	File
	mutex     sync.Mutex // serializes Sync, and guards syncError
	syncError error
}

// newBufferedFile takes the ownership of file. Its reads return only what the device has, or what was written since.
func newBufferedFile(file *os.File) (File, error) {
	if err := errors.Join(syncData(file), dropCachedPages(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &bufferedFile{File: systemFile{file}}, nil
}

// Sync fails after any earlier one has, because that error may concern the caller's writes.
func (f *bufferedFile) Sync() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.syncError == nil {
		f.syncError = f.File.Sync()
	}
	return f.syncError
}
