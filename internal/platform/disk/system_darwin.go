package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func bypassPageCache(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_NOCACHE, 1)
	return err
}

// syncData relies on os.File.Sync, which issues F_FULLFSYNC on darwin.
func syncData(file *os.File) error { return file.Sync() }

// getAvailableBytes uses Bsize, which on macOS is the unit of the block counts.
func getAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail * uint64(status.Bsize))
}

// IsVolatile returns false, because a RAM disk of macOS has an ordinary filesystem.
func (*Directory) IsVolatile() bool { return false }

// dropCachedPages does nothing, because macOS has no posix_fadvise.
func dropCachedPages(*os.File) error { return nil }
