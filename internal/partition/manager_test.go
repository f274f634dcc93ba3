package partition

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/shard"
)

// The first shard has an unopened tree and late flushes, and the others report concurrently.
func TestManagerCombinesTheReportsOfItsShards(t *testing.T) {
	runtime := sched.NewSystemRuntime()
	device := memdisk.New(memdisk.Options{Runtime: runtime})
	log, err := logstore.Open(logstore.Options{FS: device, Runtime: runtime, SegmentSize: 128 << 10})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	m := NewManager(t.Context(), Options{
		Runtime: runtime, Log: log, Registerer: prometheus.NewRegistry(), Settings: &clustersettings.Current{},
		ResidentLimit: 1 << 20, MemtableSize: 1 << 10,
	})
	first := m.newShard(new(shard.Loop), nil)
	m.setSummary(first.index, 0, summary{needsBandwidth: true})
	m.treelessReplicaCount.Add(1)
	var loops sync.WaitGroup
	for range 3 {
		loops.Go(func() {
			added := m.newShard(new(shard.Loop), nil)
			for now := range time.Duration(100) {
				m.updateBudget(added.index, now, 0.25)
				m.setSummary(added.index, now, summary{})
				m.removeUnusedFiles(now)
			}
		})
	}
	loops.Wait()
	if !m.node.IsFlushLate.Load() || !m.hasUnusedFiles.Load() {
		t.Errorf("IsFlushLate = %t and hasUnusedFiles = %t, expected true for both",
			m.node.IsFlushLate.Load(), m.hasUnusedFiles.Load())
	}
	m.setSummary(first.index, 0, summary{})
	if m.node.IsFlushLate.Load() {
		t.Error("IsFlushLate is true although no shard needs bandwidth")
	}
}
