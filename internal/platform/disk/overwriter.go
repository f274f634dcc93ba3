package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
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
	pendingLinkLayout   = "removed-%016x"
)

var getOverwriteZeros = sync.OnceValue(func() []byte { return NewAlignedBuffer(overwriteStepSize) })

// OverwritingFS overwrites a removed or replaced file with zeros before the filesystem frees its blocks. It starts
// once the removal is durable and the last File is closed, so nothing reads the zeros. Until the zeros are synced, the
// file keeps a hard link in the root directory, through which the next process finishes the overwrite after a crash.
type OverwritingFS struct {
	*Directory
	logger    *slog.Logger
	tasks     sync.WaitGroup
	taskMutex sync.Mutex // serializes tasks
	isClosing atomic.Bool
	// removePath is os.Remove, except in tests.
	removePath func(path string) error

	mutex  sync.Mutex // guards the fields below
	inodes map[inodeID]*openInode
	// isRemoved has the inodes whose overwrite is due or running.
	isRemoved map[inodeID]bool
	// pendingCount and pendingSize cover the closed files that await their overwrite.
	pendingCount int
	pendingSize  int64
	// failedLinks has the paths of the links that remain after an error. retryTimer is set until they are retried.
	failedLinks []string
	retryTimer  *time.Timer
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
	// linkPath is empty if the filesystem has refused the link.
	linkPath string
	id       inodeID
	size     int64
}

type trackedFile struct {
	File
	release func()
}

func (f *trackedFile) Close() error {
	defer f.release()
	return f.File.Close()
}

// NewOverwritingFS returns an FS whose FinishOverwrites must precede the end of the process. It resumes the overwrites
// of a crashed process in the background.
func NewOverwritingFS(directory *Directory, logger *slog.Logger) *OverwritingFS {
	o := &OverwritingFS{
		Directory: directory, logger: logger, inodes: map[inodeID]*openInode{}, isRemoved: map[inodeID]bool{},
		removePath: os.Remove,
	}
	o.reportFailure(directory.path, o.resumeOverwrites())
	return o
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
	if err == nil && (status.Nlink == 0 || o.isRemoved[id]) {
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
	removed, err := o.retainFile(path)
	if err != nil {
		o.reportFailure(path, err)
		return unlink()
	}
	defer o.disposeFile(removed)
	return unlink()
}

// retainFile links the file instead of renaming it, so that its replacement by Rename stays atomic.
func (o *OverwritingFS) retainFile(path string) (*removedFile, error) {
	linkPath := o.resolvePath(fmt.Sprintf(pendingLinkLayout, rand.Uint64()))
	if os.Link(path, linkPath) != nil {
		// A full disk must still be able to remove files. Only a crash then prevents the overwrite.
		return openForOverwrite(path, filepath.Dir(path))
	}
	removed, err := openForOverwrite(linkPath, filepath.Dir(path))
	if err != nil {
		o.finishLink(linkPath, err)
		return nil, err
	}
	removed.linkPath = linkPath
	return removed, nil
}

// disposeFile takes the ownership of removed, and overwrites it unless it still has a name.
func (o *OverwritingFS) disposeFile(removed *removedFile) {
	freeBytes, _ := o.GetFreeBytes() // After an error, the caller waits.
	if o.scheduleOverwrite(removed, freeBytes) {
		o.overwriteFile(removed)
	}
}

func openForOverwrite(path, parentPath string) (*removedFile, error) {
	file, err := waitForDescriptor(func() (*os.File, error) { return os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0) })
	if err != nil {
		return nil, err
	}
	parent, err := waitForDescriptor(func() (*os.File, error) { return os.Open(parentPath) })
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
	removed.id, removed.size = id, status.Size
	// Another link shows a removal that has failed, or belongs to an operator's copy of the directory.
	hasOtherLink := status.Nlink > 1 || status.Nlink == 1 && removed.linkPath == ""
	if err != nil || hasOtherLink || o.isRemoved[id] {
		if removed.linkPath != "" && !o.tryRemoveLink(removed.linkPath) {
			o.addFailedLinkLocked(removed.linkPath)
		}
		removed.closeHandles()
		return false
	}
	o.isRemoved[id] = true
	switch inode := o.inodes[id]; {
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
	o.finishRemoval(removed, errors.Join(err, syncData(removed.file)))
}

// finishRemoval updates isRemoved while the inode has no link, and before another file can reuse its number.
func (o *OverwritingFS) finishRemoval(removed *removedFile, overwriteError error) {
	o.reportFailure(removed.file.Name(), overwriteError)
	o.finishLink(removed.linkPath, overwriteError)
	o.mutex.Lock()
	delete(o.isRemoved, removed.id)
	o.mutex.Unlock()
	removed.closeHandles()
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
	return o.pendingCount > 0 || len(o.failedLinks) > 0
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
