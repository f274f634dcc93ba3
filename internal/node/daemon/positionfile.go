package daemon

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// openPositionFile returns the replication.PositionFile of a node. It refuses a file that another user has
// placed in the shared directory. Processes with copies of one data directory share the file, and each holds a shared
// lock on it. All of them write it, because a record that omits an acknowledgment would be a false proof.
func openPositionFile(nodeID uint64) (*os.File, error) {
	path := fmt.Sprintf("/dev/shm/qcommit-%d-%016x", os.Geteuid(), nodeID)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var status syscall.Stat_t
	err = syscall.Fstat(int(file.Fd()), &status)
	if err == nil && int(status.Uid) != os.Geteuid() {
		err = fmt.Errorf("%s belongs to user %d, expected %d", path, status.Uid, os.Geteuid())
	}
	if err == nil {
		err = errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_SH), syscall.Fstat(int(file.Fd()), &status))
	}
	if err == nil && status.Nlink == 0 {
		_ = file.Close() // Another process has removed the file before the lock was granted.
		return openPositionFile(nodeID)
	}
	if err == nil && status.Size == 0 {
		// One byte is no record. It allocates the page, so that no later write needs space.
		_, err = file.Write([]byte{0})
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// closePositionFile accepts nil. It removes the file of a retired identity, unless another process has it open.
func closePositionFile(file *os.File, isRetired bool) {
	if file == nil {
		return
	}
	// A failure leaves one page allocated until the next reboot.
	if isRetired && syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		_ = os.Remove(file.Name())
	}
	_ = file.Close()
}
