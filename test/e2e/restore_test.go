package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

// clearRecordedPorts sets the ports in the plan and the claim to 0, which refuses every connection. A restore
// contacts these addresses, and another program can own the recorded ports.
func clearRecordedPorts(t *testing.T, directory string) {
	ctx := newTestContext(t)
	server, err := fakestore.Start(fakestore.Options{Directory: filepath.Join(directory, "store"), Bucket: "qcommit"})
	requireNoError(t, err)
	defer server.Close()
	storeURL := "s3://qcommit/dev?endpoint=" + server.Endpoint()
	store, err := objstore.Open(ctx, storeURL, objstore.Options{Credentials: fakestore.Credentials})
	requireNoError(t, err)
	marker, err := bucket.ReadClusterMarker(ctx, store)
	requireNoError(t, err)
	key, plan := bucket.GetPlanKey(marker.ClusterID), &controllerpb.BootstrapPlan{}
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	requireNoError(t, err, clustermap.DecodeRecord(data, plan))
	for _, node := range plan.Map.Nodes {
		node.Address = "127.0.0.1:0"
	}
	requireNoError(t, store.Put(ctx, key, clustermap.EncodeRecord(plan)))
	key, claim := bucket.GetClaimKey(marker), &controllerpb.ClusterRecord{}
	if data, err = store.Get(ctx, key, 0, objstore.WholeObject); errors.Is(err, objstore.ErrNotFound) {
		return
	}
	requireNoError(t, err, clustermap.DecodeRecord(data, claim))
	claim.Addresses = []string{"127.0.0.1:0"}
	requireNoError(t, store.Put(ctx, key, clustermap.EncodeRecord(claim)))
}

func requireErrorText(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("error = %v; expected one with %q", err, text)
	}
}

// requireInitRefusal starts three more nodes on storeURL.
func (f *fixture) requireInitRefusal(storeURL, text string, initArguments ...string) {
	f.t.Helper()
	requireErrorText(f.t, f.attemptInit(storeURL, initArguments...), text)
}

func (f *fixture) attemptInit(storeURL string, initArguments ...string) error {
	cluster, err := devcluster.Start(f.ctx, devcluster.Options{
		Executable: executable, Directory: f.t.TempDir(), StoreURL: storeURL, InitArguments: initArguments,
	})
	if err == nil {
		cluster.Kill()
	}
	return err
}

func (f *fixture) requireExit(node *devcluster.Node, text string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		if node.GetExitError() == nil {
			return errors.New("the node is running")
		}
		return nil
	})
	requireErrorText(f.t, node.GetExitError(), text)
}

// formatStoreURL returns the URL of another bucket or prefix on the fixture's store.
func (f *fixture) formatStoreURL(bucketAndPrefix string) string {
	parsed, err := url.Parse(f.StoreURL)
	requireNoError(f.t, err)
	return "s3://" + bucketAndPrefix + "?" + parsed.RawQuery
}

func (f *fixture) listStoreKeys() (store objstore.Store, keys []string) {
	store, err := f.OpenStore(f.ctx)
	requireNoError(f.t, err)
	requireNoError(f.t, objstore.ListAll(f.ctx, store, "", func(object objstore.ObjectInfo) error {
		keys = append(keys, object.Key)
		return nil
	}))
	return store, keys
}

func TestRestoreFencesRunningClusterAndExtractSavesItsCommits(t *testing.T) {
	old := startFixture(t, "--flush-interval=1h")
	old.commitMessages("continued", "a")
	old.commitMessages("deleted", "flushed")
	old.commitMessages("rewritten", "trimmed", "kept", "truncated")
	old.flushAll()
	old.commitMessages("continued", "b", "c")
	old.commitMessages("deleted", "unflushed")
	old.deleteSession("deleted")
	old.commitRequest(&client.CommitRequest{
		SessionId: "rewritten", Messages: convertMessages("new"),
		TrimBefore: new(uint64(1)), TruncateFrom: new(uint64(2)),
	})
	old.requireInitRefusal(old.StoreURL, "is running on this store", "--restore")
	old.commitMessages("continued", "d")
	first, second := old.Nodes[0].DataDirectory, old.Nodes[1].DataDirectory
	_, err := old.RunCommand(old.ctx, "extract", "--store", old.StoreURL, first, second)
	requireErrorText(t, err, "another process is using the data directory")

	arguments := []string{"--restore", "--force"}
	restored := startCluster(t, devcluster.Options{StoreURL: old.StoreURL, InitArguments: arguments})
	for _, node := range old.Nodes {
		old.requireExit(node, "qcommit extract")
	}
	_, err = old.RunCommand(old.ctx, "extract", "--store", old.StoreURL, first)
	requireErrorText(t, err, "1 of 3 replicas")
	duplicate := t.TempDir()
	requireNoError(t, os.CopyFS(duplicate, os.DirFS(filepath.Join(first, "wal"))))
	_, err = old.RunCommand(old.ctx, "extract", "--store", old.StoreURL, first, duplicate)
	requireErrorText(t, err, "copies of one node's disk")
	_, err = old.RunCommand(old.ctx, "extract", "--store", old.StoreURL, t.TempDir())
	requireErrorText(t, err, "expected a data directory")
	renamed := filepath.Join(second, "retired-wal-1")
	requireNoError(t, os.Rename(filepath.Join(second, "wal"), renamed))
	requireNoError(t, restored.importExtraction(old.runCommand("extract", "--store", old.StoreURL, first, renamed)))
	restored.requireMessages("continued", "a", "b", "c", "d")
	restored.requireMessages("rewritten", "kept", "new")
	restored.requireMissing("deleted")

	restored.KillNodes()
	old.Store.Kill()
	requireNoError(t, old.Nodes[2].Start())
	old.requireExit(old.Nodes[2], "is fenced")
}

func TestRestoreOfCopyChecksObjectsAndLeavesSourceRunning(t *testing.T) {
	source := startFixture(t)
	source.commitMessages("session", "a")
	source.flushAll()
	copyURL := source.formatStoreURL("qcommit/copy")
	destination, err := objstore.Open(source.ctx, copyURL, objstore.Options{})
	requireNoError(t, err)
	store, keys := source.listStoreKeys()
	copyObjects := func(isData bool) {
		for _, key := range keys {
			if strings.HasSuffix(key, ".data") != isData {
				continue
			}
			// A superseded manifest can be collected during the copy.
			if data, err := store.Get(source.ctx, key, 0, objstore.WholeObject); !errors.Is(err, objstore.ErrNotFound) {
				requireNoError(t, err, destination.Put(source.ctx, key, data))
			}
		}
	}
	copyObjects(false)
	source.requireInitRefusal(copyURL, "1 data objects are missing", "--restore")
	copyObjects(true)
	restored := startCluster(t, devcluster.Options{StoreURL: copyURL, InitArguments: []string{"--restore"}})
	source.commitMessages("session", "b")
	source.flushAll()
	restored.requireMessages("session", "a")
}

func TestRestoreWithMissingDataServesOtherSessions(t *testing.T) {
	old := startFixture(t)
	old.commitMessages("lost", "a")
	old.flushAll()
	store, keys := old.listStoreKeys()
	old.commitMessages("intact", "b")
	old.flushAll()
	old.KillNodes()
	keys = slices.DeleteFunc(keys, func(key string) bool { return !strings.HasSuffix(key, ".data") })
	requireNoError(t, store.Delete(old.ctx, keys))
	arguments := []string{"--restore", "--allow-missing-data"}
	startCluster(t, devcluster.Options{StoreURL: old.StoreURL, InitArguments: arguments}).requireMessages("intact", "b")
}

func TestInitOnEmptiedBucketIsRefused(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("session", "a")
	f.flushAll()
	waitUntil(f.ctx, t, func() error {
		status := f.getStatusText("--json")
		store, keys := f.listStoreKeys()
		if len(keys) > 0 || !strings.Contains(status, "wrong_store") {
			requireNoError(t, store.Delete(f.ctx, keys))
			return fmt.Errorf("the store has %d objects; status: %s", len(keys), status)
		}
		const expected = "is running on this store"
		err := f.attemptInit(f.StoreURL)
		// A node writes missing objects again until it has noticed the loss itself.
		_, keys = f.listStoreKeys()
		if err != nil && len(keys) > 0 && !strings.Contains(err.Error(), expected) {
			return fmt.Errorf("init was refused on a store that is no longer empty: %w", err)
		}
		requireErrorText(t, err, expected)
		return nil
	})
}

func TestNodesStartAfterMarkerIsDeleted(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("session", "unflushed")
	f.KillNodes()
	store, _ := f.listStoreKeys()
	requireNoError(t, store.Delete(f.ctx, []string{"cluster.json"}))
	f.restartAllNodes()
	f.flushAll()
	f.requireMessages("session", "unflushed")
	f.runCommand("verify", "--store", f.StoreURL)
}

func TestNodeRefusesWrongOrMissingBucket(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("session", "a")
	node := f.Nodes[0]
	node.Kill()
	for _, test := range []struct{ directory, store, expected string }{
		{node.DataDirectory, "qcommit/other", "no cluster marker"},
		{node.DataDirectory, "missing/dev", "bucket does not exist"},
		{t.TempDir(), "missing/dev", "bucket does not exist"},
	} {
		_, err := f.RunCommand(f.ctx, "node", "--data-dir", test.directory, "--store", f.formatStoreURL(test.store),
			"--listen", node.GRPCAddress, "--http-listen", node.HTTPAddress)
		requireErrorText(t, err, test.expected)
		requireErrorText(t, err, "exit status 1")
	}
	f.restartAllNodes()
	f.requireMessages("session", "a")
}
