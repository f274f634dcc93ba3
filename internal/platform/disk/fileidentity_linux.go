package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// GetFileIdentity returns a value that a rename preserves and a copy does not: the inode number, and the birth time if
// the kernel and the filesystem report one.
func GetFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) != nil || extended.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprint(status.Ino), nil
	}
	return fmt.Sprint(status.Ino, extended.Btime.Sec, extended.Btime.Nsec), nil
}
