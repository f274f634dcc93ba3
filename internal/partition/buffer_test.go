package partition

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

// A tree that opens quickly updates the admission before the first StartIteration.
func TestNewManagerReportsNoFullLog(t *testing.T) {
	runtime := sched.NewSystemRuntime()
	device := memdisk.New(memdisk.Options{Runtime: runtime})
	log, err := logstore.Open(logstore.Options{FS: device, Runtime: runtime, SegmentSize: 128 << 10})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	m := NewManager(t.Context(), Options{
		Runtime: runtime, Host: &replication.Host{}, Log: log, Registerer: prometheus.NewRegistry(),
		Settings: &clustersettings.Current{}, ResidentLimit: 1 << 20, MemtableSize: 1 << 10,
	})
	m.updateAdmission()
	if isFull := m.TakeFullLogFlag(); isFull || m.GetBufferFill() != 0 {
		t.Errorf("TakeFullLogFlag returned %t at a buffer fill of %v, expected false and 0", isFull, m.GetBufferFill())
	}
}
