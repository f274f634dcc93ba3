package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// GetFileIdentity returns a value that a rename preserves and a copy does not: the inode number and the birth time.
func GetFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprint(status.Ino, status.Btim.Sec, status.Btim.Nsec), nil
}
