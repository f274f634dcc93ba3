package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

type slowCommitRecord struct {
	Execution time.Duration
	Stages    map[string]time.Duration
}

func (f *fixture) findSlowCommitRecords(directory string) (records []slowCommitRecord) {
	paths, err := filepath.Glob(filepath.Join(directory, "node-*.log"))
	requireNoError(f.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(f.t, err)
		for line := range bytes.Lines(content) {
			var record slowCommitRecord
			if json.Unmarshal(line, &record) == nil && record.Stages != nil {
				records = append(records, record)
			}
		}
	}
	return records
}

func TestSlowLogAttributesASlowSyncToItsStage(t *testing.T) {
	const syncDelay = 20 * time.Millisecond
	t.Parallel()
	directory := t.TempDir()
	f := startCluster(t, devcluster.Options{
		Directory:     directory,
		NodeArguments: []string{"--test-sync-delay", syncDelay.String(), "--slow-request-threshold", "10ms"},
	})
	waitUntil(f.ctx, t, func() error {
		f.commitMessages("session", "message")
		syncedCount, attributedCount := 0, 0
		for _, record := range f.findSlowCommitRecords(directory) {
			stages := record.Stages
			total := stages["validation"] + stages["proposal"] + stages["replication"] + stages["apply"] +
				stages["completion"]
			ownSync, isSynced := stages["own_sync"]
			// The stage apply starts with the event loop's iteration, which can begin before the sync has ended.
			untilApplied := stages["replication"] + stages["apply"]
			if total != record.Execution || untilApplied < syncDelay ||
				isSynced && (ownSync < syncDelay || ownSync > untilApplied) {
				t.Fatalf("record is %+v; expected stages that add up, and syncs of at least %v", record, syncDelay)
			}
			for name, duration := range stages {
				if duration < 0 {
					t.Fatalf("stage %s takes %v", name, duration)
				}
			}
			if isSynced {
				syncedCount++
			}
			if isSynced && ownSync <= stages["replication"]+syncDelay/10 {
				attributedCount++
			}
		}
		if 2*attributedCount <= syncedCount {
			return fmt.Errorf("%d of %d records have the leader's own sync within their replication, expected most",
				attributedCount, syncedCount)
		}
		return nil
	})
}
