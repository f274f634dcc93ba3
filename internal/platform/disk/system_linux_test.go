package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceDoesNotDependOnTheTransferSize(t *testing.T) {
	virtiofs := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 10}
	if freeBytes := getAvailableBytes(&virtiofs); freeBytes != 40960 {
		t.Errorf("getAvailableBytes returned %d, expected 40960", freeBytes)
	}
}
