package e2e

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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

// removeWriters returns sessions as they are after a restore, which ends every epoch.
func removeWriters(sessions map[string]storedSession) map[string]storedSession {
	restored := map[string]storedSession{}
	for id, session := range sessions {
		session.WriterEpoch, session.Sequence = 0, 0
		restored[id] = session
	}
	return restored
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
		hasWriter := stat.WriterEpoch == session.WriterEpoch && stat.Sequence == session.Sequence
		if stat.Closed != session.IsClosed || !hasWriter {
			f.t.Fatalf("stat of %q = %v; expected closed %t, writer epoch %d and sequence %d",
				id, stat, session.IsClosed, session.WriterEpoch, session.Sequence)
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
			f.requireSessions(removeWriters(content.Flushed))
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
				f.requireSessions(removeWriters(sessions))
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
	for _, commit := range []string{"73c4f65", "51fb73e", "bd29a1d", "b9f5e58", "3728e5f"} {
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
