package simulation

import (
	"strings"
	"syscall"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
)

func TestErasureStaysPendingWhileIndexFilesCannotBeRemoved(t *testing.T) {
	runStalledLogScenario(t, func(m *machine, isFailing bool) {
		m.disk.SetFaultInjector(func(operation memdisk.Operation, name string) error {
			if isFailing && operation == memdisk.OperationRemove && strings.HasPrefix(name, "index/") {
				return syscall.EIO
			}
			return nil
		})
	})
}
