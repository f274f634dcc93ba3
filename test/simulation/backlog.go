package simulation

import (
	"math/rand/v2"
	"strings"
	"time"
)

// One of longOutageSeedInterval seeds has its faults during an outage of the store.
const longOutageSeedInterval = 7

// selectSpilling makes most simulations spill memtables and archive log entries within moments. It has its own
// generator, so that the other settings of a seed do not depend on it.
func selectSpilling(s *settings, seed uint64) {
	random := generator{rand.New(rand.NewPCG(seed, 1))}
	s.SpillDelay = drawElement(random, time.Millisecond, 100*time.Millisecond, time.Second, s.SpillDelay)
	s.ResidentLimit = drawElement(random, 128<<10, 1<<20, s.ResidentLimit)
	if seed%longOutageSeedInterval == 0 {
		s.BufferLimit, s.MemtableSize, s.SegmentSize = 0, 4<<10, 32<<10
		s.SpillDelay, s.largeMessageProbability = min(s.SpillDelay, 100*time.Millisecond), 0.1
	}
}

// scheduleLongOutage stops the store for most of duration, and damages the tables of one machine meanwhile.
func (sim *simulatedCluster) scheduleLongOutage(seed uint64, duration time.Duration) {
	if seed%longOutageSeedInterval == 0 {
		sim.scheduler.AfterFunc(duration/10, func() { sim.store.outageCount++ })
		sim.scheduler.AfterFunc(duration/2, sim.machines[seed%replicaCount].damageBacklogTables)
		sim.scheduler.AfterFunc(duration*8/10, func() { sim.store.outageCount-- })
	}
}

func isBacklogTable(name string) bool { return strings.HasPrefix(name, "backlog/") }

// damageBacklogTables flips a bit in the first page of each table, which a start does not read.
func (m *machine) damageBacklogTables() {
	for _, name := range m.disk.ListFiles() {
		if isBacklogTable(name) && m.disk.FlipBit(name, 8*20) == nil {
			m.sim.countEvent("damaged spill table")
		}
	}
}

// Rename counts the completed files of a backlog.
func (f slowReadFS) Rename(oldName, newName string) error {
	if isBacklogTable(newName) {
		f.machine.sim.countEvent("spill table")
	} else if strings.HasSuffix(newName, ".archive") {
		f.machine.sim.countEvent("archive file")
	}
	return f.FS.Rename(oldName, newName)
}
