package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrLocked is returned by OpenDirectory when the directory is already open.
var ErrLocked = errors.New("another process is using the data directory")

// Directory is the FS of an operating system directory.
type Directory struct {
	path   string
	handle *os.File // holds the lock
}

// OpenDirectory creates path if necessary and locks it until Close.
func OpenDirectory(path string) (*Directory, error) {
	if err := makeDirectoryDurably(filepath.Clean(path)); err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", path, err)
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory %q: %w", path, err)
	}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		handle.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock data directory %q: %w", path, err)
	}
	return &Directory{path: path, handle: handle}, nil
}

// NewUnlockedFS returns the FS of an existing directory that other processes may use too.
func NewUnlockedFS(path string) FS { return &Directory{path: path} }

// Close releases the lock.
func (d *Directory) Close() error { return d.handle.Close() }

func (d *Directory) resolvePath(name string) string {
	return filepath.Join(d.path, filepath.FromSlash(name))
}

// Open implements FS. On a filesystem without direct I/O, Direct gives a bufferedFile.
func (d *Directory) Open(name string, flags OpenFlags) (File, error) {
	file, err := d.openHandle(name, flags)
	if err != nil {
		return nil, err
	}
	return newFile(file, flags)
}

func (d *Directory) openHandle(name string, flags OpenFlags) (*os.File, error) {
	mode := os.O_RDWR
	if flags&Create != 0 {
		mode |= os.O_CREATE
	}
	return waitForDescriptor(func() (*os.File, error) { return os.OpenFile(d.resolvePath(name), mode, 0o600) })
}

// newFile takes the ownership of file.
func newFile(file *os.File, flags OpenFlags) (File, error) {
	if flags&Direct != 0 {
		if err := bypassPageCache(file); errors.Is(err, unix.EINVAL) {
			return newBufferedFile(file)
		} else if err != nil {
			file.Close()
			return nil, &fs.PathError{Op: "enable direct I/O", Path: file.Name(), Err: err}
		}
	}
	return systemFile{file}, nil
}

// MakeDirectory implements FS.
func (d *Directory) MakeDirectory(name string) error {
	path := d.resolvePath(name)
	if err := makeDirectoryDurably(path); err != nil {
		return err
	}
	// An earlier process may have stopped between creating the directory and syncing its parent.
	return syncPath(filepath.Dir(path))
}

// List implements FS.
func (d *Directory) List(directory string) ([]string, error) {
	entries, err := waitForDescriptor(func() ([]os.DirEntry, error) { return os.ReadDir(d.resolvePath(directory)) })
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, nil
}

// Rename implements FS.
func (d *Directory) Rename(oldName, newName string) error {
	return os.Rename(d.resolvePath(oldName), d.resolvePath(newName))
}

// Remove implements FS. It succeeds if name does not exist.
func (d *Directory) Remove(name string) error { return os.RemoveAll(d.resolvePath(name)) }

// SyncDirectory implements FS.
func (d *Directory) SyncDirectory(directory string) error {
	return syncPath(d.resolvePath(directory))
}

// GetFreeBytes implements FS.
func (d *Directory) GetFreeBytes() (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(d.path, &status); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	return getAvailableBytes(&status), nil
}

func makeDirectoryDurably(path string) error {
	if info, err := os.Stat(path); err == nil {
		if !info.IsDir() {
			return &fs.PathError{Op: "mkdir", Path: path, Err: unix.ENOTDIR}
		}
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := makeDirectoryDurably(parent); err != nil {
			return err
		}
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncPath(parent)
}

func syncPath(path string) error {
	handle, err := waitForDescriptor(func() (*os.File, error) { return os.Open(path) })
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

type systemFile struct{ *os.File }

func (f systemFile) Sync() error { return syncData(f.File) }

func (f systemFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
