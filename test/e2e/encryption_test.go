package e2e

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

func (f *fixture) waitForEncryptedData() {
	f.t.Helper()
	store, err := f.OpenStore(f.ctx)
	requireNoError(f.t, err)
	waitUntil(f.ctx, f.t, func() error {
		manifests, err := bucket.LoadManifests(f.ctx, store, keyspace.AllHashes)
		requireNoError(f.t, err)
		for _, manifest := range manifests {
			for _, run := range manifest.Runs {
				if len(run.EncryptedRanges) > 0 {
					return nil
				}
			}
		}
		return errors.New("no run has encrypted objects")
	})
}

func TestDataOfFirstReleaseMigratesToEncryption(t *testing.T) {
	t.Parallel()
	directory, content := extractRelease(t, "testdata/release-73c4f65.tar.zst")
	f := startCluster(t, devcluster.Options{Directory: directory, NodeArguments: []string{"--erase-deadline=8s"}})
	for index, id := range slices.Sorted(maps.Keys(content.Final)) {
		if index%3 == 0 {
			_, err := f.client.Delete(f.ctx, &client.DeleteRequest{SessionId: id})
			requireNoError(t, err)
			content.Final[id] = storedSession{IsDeleted: true}
		}
	}
	f.waitForEncryptedData()
	f.requireSessions(content.Final)
	f.runCommand("split", "--endpoints", f.Nodes[0].GRPCAddress, "1000000000000000")
	f.restartAllNodes()
	f.requireSessions(content.Final)
}
