package disk

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Zeros are written in small steps, so that a sync of the WAL waits behind at most one.
	overwriteStepSize     = 256 << 10
	overwriteStepInterval = time.Millisecond
	// Beyond maxPendingFileCount files, or the free space divided by pendingSpaceDivisor, a removal waits for
	// its overwrite. Each pending file holds two descriptors.
	maxPendingFileCount = 16
	pendingSpaceDivisor = 16
)

var getOverwriteZeros = sync.OnceValue(func() []byte { return NewAlignedBuffer(overwriteStepSize) })

// OverwritingFS overwrites a removed or replaced file with zeros before the filesystem frees its blocks. It starts
// once the removal is durable and the last File is closed, so nothing reads the zeros.
type OverwritingFS struct {
	*Directory
	logger    *slog.Logger
	tasks     sync.WaitGroup
	taskMutex sync.Mutex // serializes tasks
	isClosing atomic.Bool

	mutex  sync.Mutex // guards the fields below
	inodes map[inodeID]*openInode
	// pendingCount and pendingSize cover the closed files that await their overwrite.
	pendingCount int
	pendingSize  int64
}

type inodeID struct{ device, number uint64 }

type openInode struct {
	fileCount int
	// removed is nil while the inode has a name.
	removed *removedFile
}

// removedFile keeps the blocks of a file allocated.
type removedFile struct {
	file, parent *os.File
	size         int64
}

type trackedFile struct {
	File
	release func()
}

func (f *trackedFile) Close() error {
	defer f.release()
	return f.File.Close()
}

// NewOverwritingFS returns an FS whose FinishOverwrites must precede the end of the process.
func NewOverwritingFS(directory *Directory, logger *slog.Logger) *OverwritingFS {
	return &OverwritingFS{Directory: directory, logger: logger, inodes: map[inodeID]*openInode{}}
}

func statInode(file *os.File) (id inodeID, status unix.Stat_t, err error) {
	err = unix.Fstat(int(file.Fd()), &status)
	return inodeID{uint64(status.Dev), status.Ino}, status, err //nolint:unconvert // Dev is an int32 on macOS.
}

// Open implements FS.
func (o *OverwritingFS) Open(name string, flags OpenFlags) (File, error) {
	handle, err := o.openHandle(name, flags)
	if err != nil {
		return nil, err
	}
	file, err := newFile(handle, flags)
	if err != nil {
		return nil, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	id, status, err := statInode(handle)
	if err == nil && status.Nlink == 0 {
		err = fs.ErrNotExist // A concurrent removal may have started to overwrite it.
	}
	if err != nil {
		return nil, errors.Join(&fs.PathError{Op: "open", Path: handle.Name(), Err: err}, file.Close())
	}
	if o.inodes[id] == nil {
		o.inodes[id] = &openInode{}
	}
	o.inodes[id].fileCount++
	return &trackedFile{file, sync.OnceFunc(func() { o.releaseInode(id) })}, nil
}

func (o *OverwritingFS) releaseInode(id inodeID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	inode := o.inodes[id]
	if inode.fileCount--; inode.fileCount > 0 {
		return
	}
	delete(o.inodes, id)
	if inode.removed != nil {
		o.startOverwriteLocked(inode.removed)
	}
}

// Rename implements FS.
func (o *OverwritingFS) Rename(oldName, newName string) error {
	return o.unlinkFile(o.resolvePath(newName), func() error { return o.Directory.Rename(oldName, newName) })
}

// Remove implements FS.
func (o *OverwritingFS) Remove(name string) error {
	// The final removal reports the errors.
	_ = filepath.WalkDir(o.resolvePath(name), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			_ = o.unlinkFile(path, func() error { return os.Remove(path) })
		}
		return nil
	})
	return o.Directory.Remove(name)
}

// unlinkFile calls unlink, which takes the name path from its file.
func (o *OverwritingFS) unlinkFile(path string, unlink func() error) error {
	removed, err := openForOverwrite(path)
	if err != nil {
		o.reportFailure(path, err)
		return unlink()
	}
	freeBytes, _ := o.GetFreeBytes() // After an error, the caller waits.
	err = unlink()
	if o.scheduleOverwrite(removed, freeBytes) {
		o.overwriteFile(removed)
	}
	return err
}

func openForOverwrite(path string) (*removedFile, error) {
	file, err := waitForDescriptor(func() (*os.File, error) { return os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0) })
	if err != nil {
		return nil, err
	}
	parent, err := waitForDescriptor(func() (*os.File, error) { return os.Open(filepath.Dir(path)) })
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &removedFile{file: file, parent: parent}, nil
}

// scheduleOverwrite takes the ownership of removed, unless it leaves the overwrite to the caller.
func (o *OverwritingFS) scheduleOverwrite(removed *removedFile, freeBytes int64) (isLeftToCaller bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	id, status, err := statInode(removed.file)
	removed.size = status.Size
	switch inode := o.inodes[id]; {
	// A remaining link can belong to an operator's copy of the directory.
	case err != nil || status.Nlink > 0 || inode != nil && inode.removed != nil:
		removed.closeHandles()
	case inode != nil:
		inode.removed = removed
	case o.pendingCount >= maxPendingFileCount || o.pendingSize+removed.size > freeBytes/pendingSpaceDivisor:
		return true
	default:
		o.startOverwriteLocked(removed)
	}
	return false
}

func (o *OverwritingFS) startOverwriteLocked(removed *removedFile) {
	o.pendingCount++
	o.pendingSize += removed.size
	o.tasks.Go(func() {
		o.taskMutex.Lock()
		o.overwriteFile(removed)
		o.taskMutex.Unlock()
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.pendingCount--
		o.pendingSize -= removed.size
	})
}

func (o *OverwritingFS) overwriteFile(removed *removedFile) {
	defer removed.closeHandles()
	// Otherwise a power loss could bring the name back, with zeros as its content.
	err := removed.parent.Sync()
	_ = bypassPageCache(removed.file) // Buffered writes have the same effect.
	for offset := int64(0); offset < removed.size && err == nil; offset += overwriteStepSize {
		if offset > 0 && !o.isClosing.Load() {
			time.Sleep(overwriteStepInterval)
		}
		size := min(overwriteStepSize, AlignUp(removed.size-offset))
		_, err = removed.file.WriteAt(getOverwriteZeros()[:size], offset)
	}
	o.reportFailure(removed.file.Name(), errors.Join(err, syncData(removed.file)))
}

func (f *removedFile) closeHandles() { _, _ = f.file.Close(), f.parent.Close() }

// reportFailure only logs, because a full or failing disk must still be able to remove files.
func (o *OverwritingFS) reportFailure(path string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.logger.Warn("cannot overwrite a removed file, so its content may remain in free blocks",
			"path", path, "error", err)
	}
}

// HasPendingOverwrites reports whether a file that is removed and closed still has its content.
func (o *OverwritingFS) HasPendingOverwrites() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.pendingCount > 0
}

// FinishOverwrites overwrites all removed files at full speed, also the open ones. The FS must not be in use.
func (o *OverwritingFS) FinishOverwrites() {
	o.isClosing.Store(true)
	o.mutex.Lock()
	for _, inode := range o.inodes {
		if inode.removed != nil {
			o.startOverwriteLocked(inode.removed)
			inode.removed = nil
		}
	}
	o.mutex.Unlock()
	o.tasks.Wait()
}
