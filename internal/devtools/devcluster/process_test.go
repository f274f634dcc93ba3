package devcluster

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestParseCPUList(t *testing.T) {
	if cpus, err := ParseCPUList("0-2,8"); err != nil || !slices.Equal(cpus, []int{0, 1, 2, 8}) {
		t.Errorf("ParseCPUList = %v, %v; expected 0, 1, 2 and 8", cpus, err)
	}
	for _, list := range []string{"3-1", "-1", "a", "1,", "0-99999999"} {
		if _, err := ParseCPUList(list); err == nil {
			t.Errorf("ParseCPUList(%q) succeeded", list)
		}
	}
}

func TestReservedAddressIsRefusedUntilReleased(t *testing.T) {
	var first, second PortReservations
	defer second.ReleaseAll()
	address, err := first.AllocateAddress()
	if err != nil {
		t.Fatal(err)
	}
	if second.reserveAddress(address) == nil {
		t.Errorf("%s was reserved twice", address)
	}
	first.ReleaseAll()
	if err := second.reserveAddress(address); err != nil {
		t.Error(err)
	}
}

func TestProcessReportsExitAndRestarts(t *testing.T) {
	process := &Process{
		name: "shell", logPath: filepath.Join(t.TempDir(), "log"),
		command: []string{"sh", "-c", "echo the cause; exit 3"},
	}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	<-process.getExecution().exited
	if err := process.GetExitError(); err == nil || !strings.Contains(err.Error(), "exit status 3") ||
		!strings.Contains(err.Error(), "the cause") {
		t.Fatalf("exit error = %v; expected the status and the output", err)
	}
	process.command = []string{"sleep", "60"}
	if err := process.Start(); err != nil || process.GetExitError() != nil || process.Start() == nil {
		t.Fatalf("restart error = %v; expected a running process that refuses a second start", err)
	}
	process.Pause()
	if err := process.Stop(); err != nil || process.GetExitError() == nil {
		t.Fatalf("stop of a paused process: %v", err)
	}
}
