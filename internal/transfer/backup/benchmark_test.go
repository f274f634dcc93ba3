package backup

import (
	"fmt"
	"testing"

	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// BenchmarkIncrementalBackup counts what the backup of one new run reads from both stores, beside a growing history.
// A run has 6 MB of index, which is a quarter of what a backup reads again.
func BenchmarkIncrementalBackup(b *testing.B) {
	const sessionsPerRun = 1 << 15
	c := treetest.NewCluster(b, sched.NewSystemRuntime())
	defer c.Close()
	repository := &treetest.Store{Store: memstore.New()}
	options := CreateOptions{CopyOptions: CopyOptions{recheckSize: 24e6}}
	for runCount := 1; runCount <= 64; runCount++ {
		for range sessionsPerRun {
			c.Append(fmt.Sprintf("%0150d", len(c.Sessions)), c.NewMessages(1, 8)...)
		}
		c.Flush()
		c.Store.GetBytes.Store(0)
		repository.GetBytes.Store(0)
		_, err := CreateBackup(b.Context(), c.Store, repository, options, &Progress{})
		c.Check(err)
		if runCount == 8 || runCount == 64 {
			readSize := c.Store.GetBytes.Load() + repository.GetBytes.Load()
			b.ReportMetric(float64(readSize)/1e6, fmt.Sprintf("read-MB/%d-runs", runCount))
		}
	}
}
