package simulation

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// flushAndGetFormatVersion returns the highest format version of the published runs.
func (s *scenario) flushAndGetFormatVersion() (version byte) {
	s.commitToAllSessions()
	s.requireFlush()
	manifests, err := bucket.LoadManifests(context.Background(), s.store.content, keyspace.AllHashes)
	s.requireSuccess(err)
	for _, manifest := range manifests {
		version = max(version, format.GetRunsVersion(manifest.Runs...))
	}
	return version
}

func TestPackedExtentsRequireAFinalizedCluster(t *testing.T) {
	runScenario(t, func(s *settings) { s.oldBinaryProbability, s.upgradeProbability = 1, 0 }, func(s *scenario) {
		for _, m := range s.machines {
			s.restartWithBinary(m, false)
		}
		if version := s.flushAndGetFormatVersion(); version >= format.ExtensionsVersion {
			s.fail("a cluster that can be rolled back has stored a run of version %d", version)
		}
		s.waitUntil("the finalization", func() error { return s.finalizeUpgrade(s.a) })
		if version := s.flushAndGetFormatVersion(); version != format.ExtensionsVersion {
			s.fail("a finalized cluster has stored a run of version %d, expected %d", version, format.ExtensionsVersion)
		}
	})
}
