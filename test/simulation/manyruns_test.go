package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// A partition has hundreds of runs after it has drained a backlog. Each restore and recovery reads their
// object tables while the cluster is down.
func TestRestoreCheckReadsRunsConcurrently(t *testing.T) {
	const runCount, storeLatency = 400, 60 * time.Millisecond
	runScenario(t, nil, func(s *scenario) {
		s.commitMarker()
		s.requireFlush()
		manifests, err := bucket.LoadManifests(context.Background(), s.store.content, keyspace.AllHashes)
		if err != nil {
			s.fail("load the manifests: %w", err)
		}
		for manifest := manifests[0]; len(manifest.Runs) < runCount; {
			manifest.Runs = append(manifest.Runs, manifest.Runs[0])
		}
		s.store.latency = storeLatency
		store, startTime := &storeClient{s.store, s.main, "operator"}, s.scheduler.Elapsed()
		missing, err := bucket.FindMissingObjects(context.Background(), s.main, store, manifests)
		if err != nil || len(missing.Examples) > 0 {
			s.fail("the check returned %v and the error %w, expected neither", missing.Examples, err)
		}
		if duration, limit := s.scheduler.Elapsed()-startTime, runCount*storeLatency/4; duration > limit {
			s.fail("the check of %d runs took %v of virtual time, expected at most %v", runCount, duration, limit)
		}
	})
}
