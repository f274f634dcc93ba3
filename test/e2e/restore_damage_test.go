package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// findIDInFirstPartition returns an ID with prefix whose hash is in the first 64th of all hashes.
func findIDInFirstPartition(prefix string) string {
	for keyspace.HashSessionID(prefix) >= 1<<58 {
		prefix += "-"
	}
	return prefix
}

func TestRestoreWithDamagedIndexFilesSavesEverythingElse(t *testing.T) {
	t.Parallel()
	for _, damage := range []treetest.Damage{treetest.Deletion, treetest.FlippedBit} {
		t.Run(string(damage), func(t *testing.T) {
			// This window gives each deduplication section a file of its own.
			f := startFixture(t, "--flush-interval=1h", "--dedup-window=1h", "--erase-deadline=4h")
			deleted, stale := findIDInFirstPartition("deleted"), findIDInFirstPartition("stale")
			continued, intact := findIDInFirstPartition("continued"), findIDInFirstPartition("intact")
			for _, id := range []string{deleted, stale, continued, intact, "other partition"} {
				f.commitMessages(id, "a")
			}
			f.flushAll()
			f.deleteSession(deleted)
			f.commitMessages(stale, "lost")
			f.commitMessages(continued, "lost")
			f.flushAll()
			f.commitMessages(continued, "c")
			f.commitMessages(intact, "c")
			f.flushAll()
			f.KillNodes()
			store, _ := f.listStoreKeys()
			manifests, err := bucket.LoadManifests(f.ctx, store, keyspace.AllHashes)
			requireNoError(t, err)
			for _, id := range []format.ObjectID{
				format.GetFileID(manifests[0].Runs[1].File), format.GetFileID(manifests[0].DedupSections[2].File),
			} {
				_, err := treetest.ApplyDamage(f.ctx, store, id.GetIndexKey(0), damage)
				requireNoError(t, err)
			}
			for _, node := range f.Nodes {
				requireNoError(t, node.RemoveData(), node.Start())
			}
			restore := []string{"init", "--restore", "--json", "--endpoints", strings.Join(f.GetEndpoints(), ",")}
			_, err = f.RunCommand(f.ctx, restore...)
			requireErrorText(t, err, "index files are missing or damaged")
			report := string(f.runCommand(append(restore, "--allow-missing-data")...))
			for _, text := range []string{"1 sessions have lost messages", "2 sessions may have been changed"} {
				if !strings.Contains(report, text) {
					t.Errorf("init reported %s; expected %q", report, text)
				}
			}
			f.requireMessages("other partition", "a")
			f.requireMessages(intact, "a", "c")
			f.requireRead(&client.ReadRequest{SessionId: continued, FromIndex: new(uint64(2))}, "c")
			for _, id := range []string{deleted, stale, continued} {
				_, err := f.client.Read(f.ctx, &client.ReadRequest{SessionId: id})
				requireError(t, err, client.ErrDataLoss)
			}
			f.commitMessages(deleted, "new")
			for range 2 {
				for _, id := range []string{deleted, stale} {
					_, err := f.client.Read(f.ctx, &client.ReadRequest{SessionId: id, Limit: 1})
					requireError(t, err, client.ErrDataLoss)
				}
				f.requireRead(&client.ReadRequest{SessionId: deleted, LastCount: new(uint64(1))}, "new")
				f.flushAll()
			}
			f.deleteSession(deleted)
			f.commitRequest(&client.CommitRequest{SessionId: stale, TruncateFrom: new(uint64(1))})
			f.commitRequest(&client.CommitRequest{SessionId: continued, TrimBefore: new(uint64(2))})
			f.requireMessages(stale, "a")
		})
	}
}

func TestForcedRestoreOfCopyStopsNoNodeDuringStoreOutage(t *testing.T) {
	original := startFixture(t)
	original.commitMessages("s", "a")
	original.flushAll()
	server, err := fakestore.Start(fakestore.Options{Bucket: "qcommit"})
	requireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	copyURL := "s3://qcommit/dev?endpoint=" + server.Endpoint()
	destination, err := objstore.Open(original.ctx, copyURL, objstore.Options{})
	requireNoError(t, err)
	original.KillNodes()
	store, keys := original.listStoreKeys()
	for _, key := range keys {
		// A deletion by the killed nodes can still take effect.
		if data, err := store.Get(original.ctx, key, 0, objstore.WholeObject); !errors.Is(err, objstore.ErrNotFound) {
			requireNoError(t, err, destination.Put(original.ctx, key, data))
		}
	}
	original.restartAllNodes()
	requireNoError(t, original.Store.UpdateFaults(original.ctx, func(faults *fakestore.Faults) { faults.Down = true }))
	original.requireInitRefusal(copyURL, "cannot read their store", "--restore")
	original.requireInitRefusal(copyURL, "--store-is-copy", "--restore", "--force")
	arguments := []string{"--restore", "--force", "--store-is-copy"}
	restored := startCluster(t, devcluster.Options{StoreURL: copyURL, InitArguments: arguments})
	for _, node := range original.Nodes {
		waitUntil(original.ctx, t, func() error {
			log, err := os.ReadFile(node.LogPath())
			requireNoError(t, err, node.GetExitError())
			if !strings.Contains(string(log), "cannot verify the owner of the store") {
				return errors.New("the node has not checked a fence notice")
			}
			return nil
		})
	}
	original.commitMessages("s", "b")
	restored.requireMessages("s", "a")
}

func TestRestoreWithDamagedIndexServesNoRemovedMetadata(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	getID := func(name string) string { return findIDInFirstPartition("user/" + name) }
	titles := map[string]string{}
	for _, name := range []string{"deleted", "cleared", "replaced", "idle"} {
		titles[name] = fmt.Sprintf(`"%x"`, newRandomText(40))
		f.commitMetadata(getID(name), titles[name], "a")
	}
	f.flushAll()
	f.deleteSession(getID("deleted"))
	f.commitMetadata(getID("cleared"), "")
	f.commitMetadata(getID("replaced"), "1")
	f.flushAll()
	f.KillNodes()
	store, _ := f.listStoreKeys()
	manifests, err := bucket.LoadManifests(f.ctx, store, keyspace.AllHashes)
	requireNoError(t, err)
	requireNoError(t, store.Delete(f.ctx, []string{format.GetFileID(manifests[0].Runs[1].File).GetIndexKey(0)}))
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start())
	}
	endpoints := "--endpoints=" + strings.Join(f.GetEndpoints(), ",")
	f.runCommand("init", endpoints, "--restore", "--allow-missing-data")
	expected := map[string]string{getID("deleted"): "", getID("cleared"): "", getID("replaced"): "", getID("idle"): ""}
	f.requireMetadata("", expected)

	f.commitRequest(&client.CommitRequest{SessionId: getID("deleted"), TruncateFrom: new(uint64(0))})
	_, err = f.client.Commit(f.ctx, &client.CommitRequest{SessionId: getID("cleared"), Messages: [][]byte{{'b'}}})
	requireError(t, err, client.ErrDataLoss)
	f.commitMetadata(getID("cleared"), "", "b")
	f.commitMetadata(getID("replaced"), "2")
	f.commitRequest(&client.CommitRequest{SessionId: getID("idle"), TruncateFrom: new(uint64(1))})
	expected[getID("replaced")], expected[getID("idle")] = "2", titles["idle"]
	f.requireMetadata("", expected)
	f.flushAll()
	f.runCommand("settings", "set", endpoints, "--erase-deadline=5s")
	waitUntil(f.ctx, t, func() error {
		if paths := f.findFiles(titles["deleted"], titles["cleared"], titles["replaced"]); len(paths) > 0 {
			return fmt.Errorf("removed metadata remains in %v", paths)
		}
		return nil
	})
	f.requireMetadata("", expected)
}
