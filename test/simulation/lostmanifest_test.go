package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRecoverFromBucketWaitsUntilLostManifestIsPublishedAgain(t *testing.T) {
	for name, keepsOlderManifests := range map[string]bool{"newest": true, "all": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) { s.sessionCount = 12 }, func(s *scenario) {
				s.waitForInitialSplits()
				for range 2 {
					s.commitToAllSessions()
					s.requireFlush()
				}
				keys := s.listKeys(format.ManifestPrefix + "8000000000000000")
				if keepsOlderManifests {
					keys = keys[len(keys)-1:]
				}
				s.requireSuccess(s.store.content.Delete(context.Background(), keys))
				failureEnd := s.scheduler.Elapsed() + 8*time.Second
				s.store.intercept = func(call storeCall) storeOutcome {
					isFailing := s.scheduler.Elapsed() < failureEnd
					return storeOutcome{isFailure: isFailing && call.isPut(format.ManifestPrefix)}
				}
				s.isRecovering = true
				_, err := s.callRecover(s.a, &pb.RecoverRequest{FromBucket: true, Force: true})
				s.requireSuccess(err)
				storedKeys := s.listKeys(format.ManifestPrefix + "8000000000000000")
				if !slices.ContainsFunc(storedKeys, func(key string) bool { return key >= keys[len(keys)-1] }) {
					s.fail("the logs were quarantined with the manifests %v, expected %v", storedKeys, keys)
				}
				s.recoverFromBucket()
				s.removeAbandonedLogs()
				s.recordExport()
			})
		})
	}
}
