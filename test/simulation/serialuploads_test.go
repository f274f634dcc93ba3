package simulation

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The store's latency limits the uploads, so the backlog drains in time only if they run in parallel.
func TestErasureMeetsDeadlineBehindBurstThatFillsBuffer(t *testing.T) {
	const bufferLimit = 3 << 20
	runScenario(t, func(s *settings) {
		s.EraseDeadline, s.MemtableSize, s.BufferLimit = 40*time.Second, 16<<10, bufferLimit
		s.MaxProposalCount, s.FragmentSize, s.SegmentSize, s.syncLatency = 16, 128<<10, 1<<20, 200*time.Microsecond
	}, func(s *scenario) {
		s.store.latency, s.network.latency = 2*time.Millisecond, 100*time.Microsecond
		deletion := s.createTransientSession()
		s.store.latency = 120 * time.Millisecond
		load := &steadyLoad{simulatedCluster: s.simulatedCluster, payloads: rand.NewChaCha8([32]byte{})}
		for range bufferLimit / loadMessageSize {
			load.submitCommit(s.inspectGroups())
			s.sleep(time.Millisecond)
		}
		if fill := s.a.node.Partitions().GetBufferUsage().Fill; fill <= 0.5 {
			s.fail("the burst has filled %.2f of the buffer, expected more than 0.5", fill)
		}
		s.requireWrite(deletion)
		s.sleep(s.settings.EraseDeadline)
		s.checkEraseDeadline(s.collectRemovals())
	})
}
