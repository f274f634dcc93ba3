package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func (f *fixture) runWithEndpoints(arguments ...string) ([]byte, error) {
	return f.RunCommand(f.ctx, append(arguments, "--endpoints="+strings.Join(f.GetEndpoints(), ","))...)
}

func TestAsOfUndoesDeletesAndOverwritesAcrossSplit(t *testing.T) {
	t.Parallel()
	// The deduplication window bounds the interval of the collection.
	f := startCluster(t, devcluster.Options{
		NodeArguments: []string{"--dedup-window=1s"}, InitArguments: []string{"--partitions=1"},
		StoreArguments: []string{"--latency-ms=2"},
	})
	_, err := f.runWithEndpoints("settings", "set", "--history-window=7h")
	requireErrorText(t, err, "a quarter of --erase-deadline")
	_, err = f.runWithEndpoints("settings", "set", "--history-window=1h")
	requireNoError(t, err)
	for _, sessionID := range []string{"deleted", "overwritten", "trimmed", "renamed", "continued", "erased"} {
		f.commitRequest(&client.CommitRequest{
			SessionId: sessionID, Messages: convertMessages("a", "b"), Metadata: []byte(`"old"`),
		})
	}
	f.commitRequest(&client.CommitRequest{
		SessionId: "expired", Messages: convertMessages("a"), TtlMs: new(uint64(3000)),
	})
	f.flushAll()
	// These changes share a flush with the later ones, of which one claims an earlier time.
	f.deleteSession("erased")
	f.commitMessages("quiet", "a")
	asOf := "--as-of=" + time.Now().Format(time.RFC3339Nano)
	f.commitRequest(&client.CommitRequest{SessionId: "imported", Messages: convertMessages("a"), OriginalTime: 1})
	f.deleteSession("deleted")
	lostVersion := f.commitRequest(&client.CommitRequest{
		SessionId: "overwritten", Messages: convertMessages("x"), TruncateFrom: new(uint64(1)),
	}).Version
	f.commitRequest(&client.CommitRequest{SessionId: "trimmed", TrimBefore: new(uint64(1))})
	f.commitRequest(&client.CommitRequest{SessionId: "renamed", Metadata: []byte(`"new"`)})
	f.commitMessages("continued", "c")
	f.flushAll()
	_, err = f.runWithEndpoints("split", "--session=deleted")
	requireNoError(t, err)
	f.commitMessages("later", "a")
	f.flushAll()
	waitUntil(f.ctx, t, func() error {
		_, keys := f.listStoreKeys()
		if !slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, format.HistoryPrefix) }) {
			return objstore.ErrNotFound
		}
		return nil
	})

	listPath := filepath.Join(t.TempDir(), "sessions")
	requireNoError(t, os.WriteFile(listPath, []byte("deleted\nerased\nimported\n"), 0o600))
	output, err := f.RunCommand(f.ctx, "export", "--store", f.StoreURL, asOf, "--sessions-file", listPath)
	var line struct {
		SessionID string `json:"session_id"`
	}
	if requireNoError(t, err, json.Unmarshal(output, &line)); line.SessionID != "deleted" {
		t.Fatalf("the export is %s, expected only the session deleted", output)
	}

	waitUntil(f.ctx, t, func() error {
		_, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: "expired"})
		if !errors.Is(err, client.ErrNotFound) {
			return errors.New("the session has not expired")
		}
		return nil
	})
	restore := []string{"backup", "restore-sessions", "--store", f.StoreURL, asOf}
	_, err = f.runWithEndpoints(append(restore, "--all")...)
	requireErrorText(t, err, "2 sessions were not restored")
	f.requireMessages("overwritten", "a", "x")
	output, err = f.runWithEndpoints(append(restore, "--all", "--in-place")...)
	if requireNoError(t, err); !strings.Contains(string(output), "3 replaced") {
		t.Fatalf("the output is %q, expected 3 replaced sessions", output)
	}
	for _, sessionID := range []string{"deleted", "overwritten", "trimmed", "renamed"} {
		f.requireMessages(sessionID, "a", "b")
		head, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: sessionID})
		if string(head.GetMetadata()) != `"old"` {
			t.Fatalf("session %q has the metadata %s (error %v)", sessionID, head.GetMetadata(), err)
		}
	}
	f.requireMessages("continued", "a", "b", "c")
	f.requireMessages("quiet", "a")
	f.requireMissing("erased")
	f.requireMissing("expired")
	_, err = f.runWithEndpoints(append(restore, "--session=continued", "--in-place", "--discard-later")...)
	requireNoError(t, err)
	f.requireMessages("continued", "a", "b")

	f.KillNodes()
	restored := startCluster(t, devcluster.Options{StoreURL: f.StoreURL, InitArguments: []string{"--restore", asOf}})
	restored.requireMessages("overwritten", "a", "b")
	restored.requireMissing("later")
	restored.requireMissing("imported")
	if version := restored.commitMessages("overwritten", "c").Version; version <= lostVersion {
		t.Fatalf("the first commit has version %d, expected more than the lost %d", version, lostVersion)
	}
}

func TestLastCompleteRestoresReplicaThatLacksObjects(t *testing.T) {
	t.Parallel()
	f := startCluster(t, devcluster.Options{
		InitArguments: []string{"--partitions=1"}, StoreArguments: []string{"--latency-ms=2"},
	})
	// Each flush lacks another kind of object in the replica. The first is complete without its manifest.
	var missingKeys []string
	for _, pattern := range []string{"", format.ManifestPrefix, ".data", ".index"} {
		_, previousKeys := f.listStoreKeys()
		f.commitMessages("a", "lacks "+pattern)
		f.flushAll()
		_, keys := f.listStoreKeys()
		for _, key := range keys {
			if pattern != "" && strings.Contains(key, pattern) && !slices.Contains(previousKeys, key) {
				missingKeys = append(missingKeys, key)
			}
		}
	}
	store, keys := f.listStoreKeys()
	replicaURL := f.formatStoreURL("qcommit/replica")
	replica, err := objstore.Open(f.ctx, replicaURL, objstore.Options{Credentials: fakestore.Credentials})
	requireNoError(t, err)
	for _, key := range keys {
		data, err := store.Get(f.ctx, key, 0, objstore.WholeObject)
		if !slices.Contains(missingKeys, key) && !errors.Is(err, objstore.ErrNotFound) {
			requireNoError(t, err, replica.Put(f.ctx, key, data))
		}
	}
	f.requireInitRefusal(replicaURL, "the store is incomplete", "--restore")
	restored := startCluster(t, devcluster.Options{
		StoreURL: replicaURL, InitArguments: []string{"--restore", "--last-complete"},
	})
	restored.requireMessages("a", "lacks ", "lacks "+format.ManifestPrefix)
	restored.commitMessages("a", "new")
	restored.flushAll()
	_, err = restored.RunCommand(restored.ctx, "verify", "--store", replicaURL)
	requireNoError(t, err)

	// The marker of the second region fences the first.
	f.commitMessages("a", "still running")
	marker, err := replica.Get(f.ctx, "cluster.json", 0, objstore.WholeObject)
	requireNoError(t, err, store.Put(f.ctx, "cluster.json", marker))
	for _, node := range f.Nodes {
		f.requireExit(node, "is fenced")
	}
}
