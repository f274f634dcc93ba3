package disk

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

func bypassPageCache(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err
}

func dropCachedPages(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func syncData(file *os.File) error {
	for {
		err := unix.Fdatasync(int(file.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
		}
	}
}

// getAvailableBytes uses Frsize, the unit of the block counts. Bsize is the preferred transfer size, which is 256 times
// as large on virtiofs.
func getAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail * uint64(status.Frsize))
}

// IsVolatile reports whether the directory is on a filesystem in memory, where a sync has no effect.
func (d *Directory) IsVolatile() bool {
	var status unix.Statfs_t
	if unix.Statfs(d.path, &status) != nil {
		return false // GetFreeBytes reports the error.
	}
	magic := uint32(status.Type)
	return magic == unix.TMPFS_MAGIC || magic == unix.RAMFS_MAGIC
}
