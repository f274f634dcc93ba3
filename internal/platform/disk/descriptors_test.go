package disk_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// This test changes a limit of the process, so it must not be parallel.
func TestOperationsWaitForAFreeDescriptor(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	requireSuccess(t, err)
	defer directory.Close()
	var original syscall.Rlimit
	requireSuccess(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	for _, operation := range []func() error{
		func() error { return disk.WriteFileAtomically(directory, "file", nil) },
		func() error { return directory.SyncDirectory(".") },
		func() error { _, err := directory.List("."); return err },
	} {
		requireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: original.Max}))
		restored := make(chan error, 1)
		time.AfterFunc(20*time.Millisecond, func() { restored <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original) })
		requireSuccess(t, operation(), <-restored)
	}
}
