//go:build !linux

package devcluster

import (
	"fmt"
	"syscall"
)

// newProcessAttributes leaves the child in its parent's process group, because this system has no
// parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

func setThreadAffinity(cpus []int) error {
	if len(cpus) > 0 {
		return fmt.Errorf("pin to CPUs %v: supported only on Linux", cpus)
	}
	return nil
}
