package e2e

import (
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// The lost index file has a delete and a deduplication record.
func TestCommitsAfterRestoreWithLostIndexFileNeitherExposeNorLoseData(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	deleted, titled := findIDInFirstPartition("deleted"), findIDInFirstPartition("titled")
	retried := &client.CommitRequest{
		SessionId: findIDInFirstPartition("retried"), CommitId: "turn-1", Messages: [][]byte{[]byte("a")},
	}
	f.commitMessages(deleted, "a", "b")
	f.commitMetadata(titled, "1", "a")
	f.flushAll()
	f.deleteSession(deleted)
	f.commitRequest(retried)
	f.flushAll()
	f.commitMessages(retried.SessionId, "b")
	f.flushAll()
	f.KillNodes()
	store, _ := f.listStoreKeys()
	manifests, err := bucket.LoadManifests(f.ctx, store, keyspace.AllHashes)
	requireNoError(t, err)
	requireNoError(t, store.Delete(f.ctx, []string{format.GetFileID(manifests[0].Runs[1].File).GetIndexKey(0)}))
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start())
	}
	f.runCommand("init", "--endpoints="+strings.Join(f.GetEndpoints(), ","), "--restore", "--allow-missing-data")

	f.commitMessages(deleted, "c")
	f.commitRequest(&client.CommitRequest{SessionId: deleted, TruncateFrom: new(uint64(3))})
	for range 2 {
		_, err := f.client.Read(f.ctx, &client.ReadRequest{SessionId: deleted, Limit: 2})
		requireError(t, err, client.ErrDataLoss)
		f.flushAll()
	}
	f.commitRequest(&client.CommitRequest{SessionId: deleted, TruncateFrom: new(uint64(2))})
	f.commitMessages(deleted, "d")
	f.requireMessages(deleted, "a", "b", "d")

	_, err = f.client.Commit(f.ctx, &client.CommitRequest{SessionId: titled, Messages: retried.Messages})
	requireError(t, err, client.ErrDataLoss)
	f.commitRequest(&client.CommitRequest{SessionId: titled, TruncateFrom: new(uint64(1))})
	f.requireMetadata(titled, map[string]string{"": "1"})

	_, err = f.client.Commit(f.ctx, retried)
	requireError(t, err, client.ErrOutcomeUnknown)
	for _, commitID := range []string{"turn-1", "turn-2"} {
		f.commitRequest(&client.CommitRequest{
			SessionId: findIDInFirstPartition("new"), CommitId: commitID, Messages: retried.Messages,
		})
	}
}
