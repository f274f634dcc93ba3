package simulation

import (
	"path"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/shard"
)

// eventLoopFunctions come from the symbols, so that a rename cannot disable the check. Set.Run loads the groups.
var eventLoopFunctions = []string{
	runtime.FuncForPC(reflect.ValueOf((*shard.Loop).Run).Pointer()).Name(),
	runtime.FuncForPC(reflect.ValueOf((*shard.Set).Run).Pointer()).Name(),
}

// slowReadFS gives reads the latency of their machine, and fails the simulation if its event loop reads.
type slowReadFS struct {
	disk.FS
	machine *machine
}

type slowReadFile struct {
	disk.File
	name    string
	machine *machine
}

func (f slowReadFS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return slowReadFile{file, name, f.machine}, nil
}

func (f slowReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	m, sim := f.machine, f.machine.sim
	if isOnEventLoop() {
		sim.fail("the event loop of %s read %s:\n%s", m.address, f.name, debug.Stack())
	}
	if m.readLatency > 0 {
		sim.sleep(sim.random.drawDuration(m.readLatency/2, m.readLatency*3/2))
	}
	return f.File.ReadAt(buffer, offset)
}

func (f slowReadFile) WriteAt(data []byte, offset int64) (int, error) {
	for f.machine.isLogErasureStalled && isLogFile(f.name) && len(data) > 0 && slices.Max(data) == 0 {
		f.machine.sim.sleep(pollInterval)
	}
	return f.File.WriteAt(data, offset)
}

func (f slowReadFile) Sync() error {
	for f.machine.isLogSyncStalled && isLogFile(f.name) {
		f.machine.sim.sleep(pollInterval)
	}
	if delay := f.machine.syncDelays[path.Dir(f.name)]; delay > 0 {
		f.machine.sim.sleep(delay)
	}
	return f.File.Sync()
}

func isOnEventLoop() bool {
	var callers [64]uintptr
	return slices.ContainsFunc(callers[:runtime.Callers(2, callers[:])], func(caller uintptr) bool {
		return slices.Contains(eventLoopFunctions, runtime.FuncForPC(caller-1).Name())
	})
}

func (sim *simulatedCluster) delayDiskReads(target *machine) {
	targets := drawElement(sim.random, []*machine{target}, sim.machines)
	for _, m := range targets {
		m.readLatency = drawElement[time.Duration](sim.random, 1, 20, 300, 2000) * time.Millisecond
	}
	sim.sleep(2 * sim.drawFaultDuration())
	for _, m := range targets {
		m.readLatency = 0
	}
}
