package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// runLostIndexScenario deletes every manifest copy and the newest index file of every partition before test. The files
// must exist again when test returns.
func runLostIndexScenario(t *testing.T, test func(s *scenario)) {
	runFailoverScenario(t, func(s *scenario, _, _ func()) {
		manifests, err := bucket.LoadManifests(context.Background(), s.store.content, keyspace.AllHashes)
		s.requireSuccess(err)
		var indexKeys []string
		for _, manifest := range manifests {
			if runs := manifest.Runs; len(runs) > 0 {
				indexKeys = append(indexKeys, format.GetFileID(runs[len(runs)-1].File).GetIndexKey(0))
			}
		}
		if len(indexKeys) == 0 {
			s.fail("no manifest has a run")
		}
		s.requireSuccess(s.store.content.Delete(context.Background(), indexKeys))
		s.requireSuccess(s.store.content.Delete(context.Background(), s.listKeys(bucket.ManifestCopyPrefix)))
		test(s)
		for _, key := range indexKeys {
			_, err := s.store.content.Get(context.Background(), key, 0, 1)
			s.requireSuccess(err)
		}
	})
}

func TestLostIndexFileWithoutManifestCopyStopsNoFlush(t *testing.T) {
	runLostIndexScenario(t, func(s *scenario) {
		s.commitToAllSessions()
		startTime := s.main.Elapsed()
		s.waitUntil("a flush", func() error { return s.flushSessions("", 1) })
		if duration := s.main.Elapsed() - startTime; duration > 10*time.Second {
			s.fail("the flush took %v of virtual time, expected at most 10 s", duration)
		}
	})
}

// The flushes of other nodes can require the publication of a partition whose leader has nothing to flush.
func TestIdleLeaderUploadsLostIndexFileAgain(t *testing.T) {
	runLostIndexScenario(t, func(s *scenario) { s.sleep(2*time.Minute + 5*time.Second) })
}
