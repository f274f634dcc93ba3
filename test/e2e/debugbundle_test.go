package e2e

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/security"
)

// readBundle returns the files by name, with the profiles decompressed.
func readBundle(t *testing.T, path string) map[string]string {
	decompress := func(content []byte) []byte {
		reader, err := gzip.NewReader(bytes.NewReader(content))
		requireNoError(t, err)
		content, err = io.ReadAll(reader)
		requireNoError(t, err)
		return content
	}
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	files := map[string]string{}
	for archive := tar.NewReader(bytes.NewReader(decompress(content))); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		requireNoError(t, err)
		content, err := io.ReadAll(archive)
		requireNoError(t, err)
		if strings.HasSuffix(header.Name, ".pprof") {
			content = decompress(content)
		}
		files[strings.TrimPrefix(header.Name, "qcommit-debug/")] = string(content)
	}
}

func TestDebugBundleHasTheBusiestSessionAndNoSecret(t *testing.T) {
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Executable: executable, Directory: t.TempDir(), IsSecure: true, IsStoreInMemory: true,
		NodeArguments: []string{"--allow-tmpfs"},
	})
	requireNoError(t, err)
	defer cluster.Kill()
	runCommand := func(arguments ...string) ([]byte, error) {
		return cluster.RunCommand(t.Context(), append(arguments, "--endpoints", cluster.Nodes[0].GRPCAddress)...)
	}
	cluster.Nodes[2].Kill()
	const message = "confidential-message"
	finishCommits := repeatInBackground(t, func(round int) error {
		_, err := runCommand("commit", []string{"hot", "hot", "hot", fmt.Sprint("cold/", round)}[round%4], message)
		return err
	})
	path := filepath.Join(t.TempDir(), "bundle.tar.gz")
	output, err := runCommand("debug", "bundle", "--output", path, "--duration=4s", "--json")
	finishCommits()
	var summary struct {
		Errors   []string
		Sessions []struct{ Name string } `json:"busiest_sessions"`
		Tokens   []struct{ Name string } `json:"busiest_tokens"`
	}
	requireNoError(t, err, json.Unmarshal(output, &summary))
	if len(summary.Sessions) == 0 || summary.Sessions[0].Name != "hot" || fmt.Sprint(summary.Tokens) != "[{admin}]" ||
		len(summary.Errors) != 1 || !strings.HasPrefix(summary.Errors[0], cluster.Nodes[2].GRPCAddress) {
		t.Errorf("the summary is %s; expected the session hot, the token admin, and one missing node", output)
	}

	files := readBundle(t, path)
	directory := "nodes/" + strings.ReplaceAll(cluster.Nodes[1].GRPCAddress, ":", "_")
	for name, expected := range map[string]string{
		"status.json": "node_unreachable", "summary.json": `"hot"`, directory + "/log.jsonl": "node started",
		directory + "/metrics.txt": "qcommit_build_info", directory + "/goroutines.txt": "monitorReadiness",
		directory + "/cpu.pprof": "nanoseconds", directory + "/heap.pprof": "inuse_space",
	} {
		if !strings.Contains(files[name], expected) {
			t.Errorf("%s has %d bytes without %q", name, len(files[name]), expected)
		}
	}
	token, err := os.ReadFile(filepath.Join(cluster.CredentialsDirectory, security.AdminTokenFileName))
	requireNoError(t, err)
	for name, content := range files {
		for _, secret := range []string{message, strings.TrimSpace(string(token)), "PRIVATE KEY", "AWS_SECRET"} {
			if strings.Contains(content, secret) {
				t.Errorf("%s contains %q", name, secret)
			}
		}
	}
	if _, err := runCommand("debug", "bundle", "--output", path); !strings.Contains(fmt.Sprint(err), "exists") {
		t.Errorf("a second bundle at the same path has the error %v, expected a refusal", err)
	}
}
