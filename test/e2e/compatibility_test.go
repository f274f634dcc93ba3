package e2e

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/security"
)

// extractRelease returns a cluster directory without addresses, so that the cluster gets free ports.
func extractRelease(t *testing.T, archivePath string) (directory string, content releaseContent) {
	compressed, err := os.ReadFile(archivePath)
	requireNoError(t, err)
	decoder, err := zstd.NewReader(bytes.NewReader(compressed))
	requireNoError(t, err)
	defer decoder.Close()
	directory, reader := t.TempDir(), tar.NewReader(decoder)
	for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
		requireNoError(t, err)
		path := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			requireNoError(t, os.Mkdir(path, 0o755))
			continue
		}
		data, err := io.ReadAll(reader)
		requireNoError(t, err, os.WriteFile(path, data, 0o644))
	}
	encoded, err := os.ReadFile(filepath.Join(directory, expectedFileName))
	requireNoError(t, err, json.Unmarshal(encoded, &content))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "layout.json"), []byte(`{"is_initialized":true}`), 0o644))
	return directory, content
}

// requireSessions compares reads, the list and then the bucket with expected.
func (f *fixture) requireSessions(expected map[string]storedSession) {
	f.t.Helper()
	var liveIDs, listedIDs []string
	for _, id := range slices.Sorted(maps.Keys(expected)) {
		session := expected[id]
		if session.IsDeleted {
			f.requireMissing(id)
			continue
		}
		liveIDs = append(liveIDs, id)
		var texts []string
		for _, message := range session.Messages {
			texts = append(texts, string(message))
		}
		f.requireMessages(id, texts...)
		stat, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: id})
		if err != nil || stat.Version != session.Version || stat.FirstIndex != session.FirstIndex {
			f.t.Fatalf("stat of %q = %v, %v; expected version %d and first index %d",
				id, stat, err, session.Version, session.FirstIndex)
		}
	}
	for summary, err := range f.client.ListAll(f.ctx, "") {
		requireNoError(f.t, err)
		listedIDs = append(listedIDs, summary.SessionId)
	}
	slices.Sort(listedIDs)
	if !slices.Equal(listedIDs, liveIDs) {
		f.t.Fatalf("list = %q; expected %q", listedIDs, liveIDs)
	}

	f.flushAll()
	f.runCommand("verify", "--store", f.StoreURL)
	store, err := f.OpenStore(f.ctx)
	requireNoError(f.t, err)
	exported := map[string][][]byte{}
	requireNoError(f.t, bench.ExportMessages(f.ctx, store, "", func(id string, _, _ uint64, messages [][]byte) {
		for _, message := range messages {
			exported[id] = append(exported[id], slices.Clone(message))
		}
	}))
	for id, session := range expected {
		if !slices.EqualFunc(exported[id], session.Messages, bytes.Equal) {
			f.t.Fatalf("the bucket has %d messages of %q, which differ from the expected %d",
				len(exported[id]), id, len(session.Messages))
		}
	}
}

func (f *fixture) requireRetries(content releaseContent, sessions map[string]storedSession) {
	f.t.Helper()
	for _, commit := range content.Retries {
		if commit.Version > sessions[commit.SessionID].Version {
			continue
		}
		response := f.commitRequest(&client.CommitRequest{
			SessionId: commit.SessionID, CommitId: commit.CommitID, Messages: commit.Messages,
		})
		if response.Version != commit.Version {
			f.t.Fatalf("the retry of %q has version %d; expected %d", commit.CommitID, response.Version, commit.Version)
		}
	}
}

func listReleaseArchives(t *testing.T) []string {
	archivePaths, err := filepath.Glob("testdata/release-*.tar.zst")
	if err != nil || len(archivePaths) == 0 {
		t.Fatalf("found no fixture of a release; error: %v", err)
	}
	return archivePaths
}

func TestDataOfReleasesOpens(t *testing.T) {
	t.Parallel()
	for _, archivePath := range listReleaseArchives(t) {
		t.Run(filepath.Base(archivePath)+"/data directories", func(t *testing.T) {
			t.Parallel()
			directory, content := extractRelease(t, archivePath)
			f := startCluster(t, devcluster.Options{Directory: directory})
			f.requireRetries(content, content.Final)
			f.requireSessions(content.Final)
			f.restartAllNodes()
			f.requireSessions(content.Final)
		})
		t.Run(filepath.Base(archivePath)+"/bucket alone", func(t *testing.T) {
			t.Parallel()
			directory, content := extractRelease(t, archivePath)
			clearRecordedPorts(t, directory)
			for _, name := range []string{"node-0", "node-1", "node-2", "layout.json"} {
				requireNoError(t, os.RemoveAll(filepath.Join(directory, name)))
			}
			f := startCluster(t, devcluster.Options{Directory: directory, InitArguments: []string{"--restore"}})
			export := f.runCommand("export", "--store", f.StoreURL)
			if !slices.Equal(sortLines(export), sortLines(content.Export)) {
				t.Fatalf("the export has %d bytes and differs from the release's %d", len(export), len(content.Export))
			}
			f.requireRetries(content, content.Flushed)
			f.requireSessions(content.Flushed)
		})
	}
}

func TestBackupsOfReleasesRestore(t *testing.T) {
	t.Parallel()
	backupCount := 0
	for _, archivePath := range listReleaseArchives(t) {
		_, content := extractRelease(t, archivePath)
		for id, sessions := range content.Backups {
			backupCount++
			t.Run(filepath.Base(archivePath)+"/"+id, func(t *testing.T) {
				t.Parallel()
				directory, _ := extractRelease(t, archivePath)
				server, err := fakestore.Start(fakestore.Options{
					Directory: filepath.Join(directory, "store"), Bucket: "qcommit",
				})
				requireNoError(t, err)
				t.Cleanup(func() { server.Close() })
				storeURL := "s3://qcommit/dev?endpoint=" + server.Endpoint()
				repositoryURL := getSiblingStoreURL(storeURL, "backups")
				restoredURL := getSiblingStoreURL(storeURL, "restored")
				runBinary(t, "verify", "--store", repositoryURL, "--backup", id)
				runBinary(t, "backup", "restore", "--from", repositoryURL, "--backup", id, "--to", restoredURL)
				f := startCluster(t, devcluster.Options{StoreURL: restoredURL, InitArguments: []string{"--restore"}})
				f.requireSessions(sessions)
				f.runCommand("backup", "prune", "--from", repositoryURL, "--keep-last=1")
				export := f.runCommand("export", "--store", repositoryURL, "--backup=latest")
				if !slices.Equal(sortLines(export), sortLines(content.Export)) {
					t.Fatalf("the backup that prune has kept exports %d bytes; expected %d",
						len(export), len(content.Export))
				}
			})
		}
	}
	if backupCount == 0 {
		t.Fatal("no fixture has a backup")
	}
}

func runBinary(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(newTestContext(t), executable, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("qcommit %q: %v: %s", arguments, err, output)
	}
}

func TestTokensOfReleasesKeepTheirRights(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"73c4f65", "51fb73e", "bd29a1d", "b9f5e58"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			releaseDirectory, content := extractRelease(t, "testdata/release-"+commit+".tar.zst")
			directory := t.TempDir()
			getPath := func(name string) string { return filepath.Join(directory, "credentials", name) }
			runBinary(t, "credentials", "--credentials-dir", getPath(""))
			requireNoError(t, os.Rename(filepath.Join(releaseDirectory, tokensFileName), getPath(tokensFileName)))
			for name, token := range content.Tokens {
				requireNoError(t, os.WriteFile(getPath(name), []byte(token), 0o600))
			}
			requireNoError(t, os.Rename(getPath("operator"), getPath(security.AdminTokenFileName)))
			f := startCluster(t, devcluster.Options{Directory: directory, IsSecure: true})
			runWithToken := func(name string, arguments ...string) error {
				flags := []string{"--endpoints", f.Nodes[0].GRPCAddress, "--token-file", getPath(name)}
				_, err := f.RunCommand(f.ctx, append(arguments, flags...)...)
				return err
			}
			requireNoError(t, runWithToken("tenant", "commit", "tenant-0/a", "text"))
			requireNoError(t, runWithToken("reader", "read", "tenant-0/a"))
			requireErrorText(t, runWithToken("tenant", "commit", "tenant-1/a", "text"), "permission_denied")
			requireErrorText(t, runWithToken("reader", "commit", "tenant-0/a", "text"), "permission_denied")
			requireErrorText(t, runWithToken("revoked", "read", "tenant-0/a"), "unauthenticated")
		})
	}
}

func sortLines(text []byte) []string { return slices.Sorted(strings.Lines(string(text))) }

// repeatInBackground runs step until the returned function is called, which fails the test if step did.
func repeatInBackground(t *testing.T, step func(round int) error) (finish func()) {
	var isFinished atomic.Bool
	result := make(chan error, 1)
	go func() {
		var err error
		for round := 0; err == nil && !isFinished.Load(); round++ {
			err = step(round)
		}
		if err != nil {
			t.Logf("a background step failed: %v", err)
		}
		result <- err
	}()
	return func() {
		isFinished.Store(true)
		requireNoError(t, <-result)
	}
}

// exchangeLargeCommit writes with the current SDK, and reads with it and with the old binary.
func (f *fixture) exchangeLargeCommit(ctx context.Context, oldBinary string, round int) error {
	id, text := fmt.Sprint("large-", round), fmt.Sprintf("%x", newRandomText(100<<(10+round%6)))
	if _, err := f.client.Commit(ctx, &client.CommitRequest{
		SessionId: id, Messages: convertMessages(text),
	}); err != nil {
		return err
	}
	if page, err := f.client.Read(ctx, &client.ReadRequest{SessionId: id}); err != nil || len(page.Messages) != 1 ||
		string(page.Messages[0]) != text {
		return fmt.Errorf("the read of %s differs from its commit; error: %w", id, err)
	}
	output, err := exec.CommandContext(ctx, oldBinary, "read", "--endpoints", strings.Join(f.GetEndpoints(), ","),
		id).CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte(text)) {
		return fmt.Errorf("the old binary read %.200q from %s; error: %w", output, id, err)
	}
	return nil
}

// Clients of both versions run throughout, and none may see an error.
func TestRollingUpgrade(t *testing.T) {
	oldBinary := os.Getenv("QCOMMIT_OLD_BINARY")
	if oldBinary == "" {
		t.Skip("scripts/rolling-upgrade runs this test")
	}
	link := filepath.Join(t.TempDir(), "qcommit")
	selectBinary := func(path string) { requireNoError(t, os.RemoveAll(link), os.Symlink(path, link)) }
	selectBinary(oldBinary)
	f := startCluster(t, devcluster.Options{
		Executable: link, NodeArguments: []string{"--flush-interval=2s", "--erase-deadline=40s"},
	})
	predatesMetadata := !bytes.Contains(f.runCommand("commit", "--help"), []byte("--metadata"))
	if predatesMetadata {
		f.requireQueryRefusals()
	}
	load := f.startLoad(bench.Options{})
	finishLargeCommits := repeatInBackground(t, func(round int) error {
		return f.exchangeLargeCommit(f.ctx, oldBinary, round)
	})
	var oldRunCount atomic.Int64
	// The old binary cannot read the bucket once every node is upgraded.
	var oldStoreURL atomic.Pointer[string]
	oldStoreURL.Store(&f.StoreURL)
	finishOldClients := repeatInBackground(t, func(round int) error {
		defer oldRunCount.Add(1)
		arguments := []string{
			"bench", "--endpoints", strings.Join(f.GetEndpoints(), ","),
			"--workload=agent", "--rate=300", "--sessions=200", "--warmup=0s", "--duration=4s",
			fmt.Sprint("--seed=", round+1), "--json",
		}
		if storeURL := *oldStoreURL.Load(); storeURL != "" {
			arguments = append(arguments, "--store", storeURL)
		}
		output, err := exec.CommandContext(f.ctx, oldBinary, arguments...).Output()
		var report bench.Report
		if err = errors.Join(err, json.Unmarshal(output, &report)); err != nil || report.ErrorCount > 0 {
			return fmt.Errorf("the old load generator found %+v; error: %w", report.Findings, err)
		}
		return nil
	})
	waitForLoad := func() {
		expected := oldRunCount.Load() + 1
		for oldRunCount.Load() < expected {
			load.waitForCommits()
		}
	}
	restartNode := func(node *devcluster.Node, path string) {
		selectBinary(path)
		requireNoError(t, node.Stop())
		load.waitForCommits()
		requireNoError(t, node.Start(), node.WaitUntilReady(f.ctx))
		waitForLoad()
	}
	for index, node := range f.Nodes {
		if index == len(f.Nodes)-1 {
			oldStoreURL.Store(new(""))
			waitForLoad()
		}
		if predatesMetadata {
			f.requireMetadataRefusal()
		} else {
			f.waitForMetadataSupport()
		}
		restartNode(node, executable)
		f.runCommand("split", "--endpoints", node.GRPCAddress, fmt.Sprintf("%x000000000000000", 5*index+1))
		if last := f.Nodes[len(f.Nodes)-1]; node != last {
			restartNode(last, oldBinary) // An old node catches up from new leaders.
		}
	}
	f.waitForMetadataSupport()
	f.waitForEncryptedData()
	waitForLoad()
	finishOldClients()
	finishLargeCommits()
	load.finishAndVerify()
	f.runCommand("verify", "--store", f.StoreURL)
	for _, node := range f.Nodes {
		requireNoError(t, node.GetExitError())
	}
}
