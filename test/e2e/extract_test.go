package e2e

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestExtractListsNoRemovalThatUndoesFlushedCommits(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("outdated", "question", "answer")
	f.commitMessages("deleted", "a")
	f.flushAll()
	f.Store.Pause() // No flush, not even that of a split, releases the removals.
	f.commitRequest(&client.CommitRequest{SessionId: "outdated", TruncateFrom: new(uint64(1))})
	f.deleteSession("deleted")
	f.KillNodes()
	f.Store.Resume()
	arguments := []string{"extract"}
	for _, node := range f.Nodes {
		path := filepath.Join(t.TempDir(), "abandoned-wal-0123456789abcdef-0123456789abcdef")
		requireNoError(t, os.CopyFS(path, os.DirFS(filepath.Join(node.DataDirectory, "wal"))), node.Start())
		arguments = append(arguments, path)
	}
	requireNoError(t, f.WaitUntilReady(f.ctx))
	f.commitMessages("outdated", "later")
	f.flushAll()
	_, err := f.RunCommand(f.ctx, arguments...)
	requireErrorText(t, err, "--store is required")
	output, err := f.RunCommand(f.ctx, append(arguments, "--store", f.StoreURL)...)
	requireErrorText(t, err, `skipped session "outdated"`)
	if len(output) > 0 {
		t.Fatalf("extract printed %s; expected no change that the bucket has", output)
	}
	// Without the bucket, the lines have no base, and the import applies none.
	lines := f.runCommand(append(arguments, "--without-store")...)
	requireErrorText(t, f.importExtraction(lines), "has not found the state")
	f.requireMessages("outdated", "question", "later")
}

func (f *fixture) importExtraction(lines []byte) error {
	path := filepath.Join(f.t.TempDir(), "unflushed.jsonl")
	requireNoError(f.t, os.WriteFile(path, lines, 0o600))
	_, err := f.RunCommand(f.ctx, "import", "--endpoints="+f.GetEndpoints()[0], "--continue-sessions", path)
	return err
}

func TestImportOfExtractionKeepsLaterWritesAndReopensRecreatedSession(t *testing.T) {
	old := startFixture(t, "--flush-interval=1h")
	old.commitMessages("continued", "a", "b")
	old.commitMessages("deleted", "a")
	old.commitRequest(&client.CommitRequest{SessionId: "recreated", Messages: convertMessages("a"), Close: true})
	old.commitRequest(&client.CommitRequest{SessionId: "permanent", TtlMs: new(uint64(3_600_000))})
	old.flushAll()
	old.Store.Pause() // No flush releases the commits.
	old.commitRequest(&client.CommitRequest{SessionId: "continued", TruncateFrom: new(uint64(1))})
	old.commitMessages("deleted", "b")
	old.deleteSession("recreated")
	old.commitMessages("recreated", "b")
	old.commitMessages("permanent", "a")
	old.KillNodes()
	old.Store.Resume()
	f := startCluster(t, devcluster.Options{StoreURL: old.StoreURL, InitArguments: []string{"--restore", "--force"}})
	lines := old.runCommand("extract", "--store", old.StoreURL, old.Nodes[0].DataDirectory, old.Nodes[1].DataDirectory)
	f.commitMessages("continued", "later")
	f.deleteSession("deleted")
	f.commitRequest(&client.CommitRequest{SessionId: "permanent", TtlMs: new(uint64(0))})
	for range 2 {
		requireErrorText(t, f.importExtraction(lines), "3 files or sessions are incomplete")
		f.requireMessages("continued", "a", "b", "later")
		f.requireMissing("deleted")
		f.requireMessages("permanent")
		f.requireMessages("recreated", "b")
	}
	f.commitMessages("recreated", "c")
}

// startFixtureWithUnflushedMetadata stops the nodes, and returns the arguments that extract copies of their logs.
func startFixtureWithUnflushedMetadata(t *testing.T) (*fixture, []string) {
	f := startFixture(t, "--flush-interval=1h")
	f.flushAll()
	f.Store.Pause() // No flush releases the commit.
	f.commitMetadata("cleared", `"secret"`, "a")
	f.KillNodes()
	f.Store.Resume()
	arguments := []string{"extract"}
	for _, node := range f.Nodes {
		path := t.TempDir()
		requireNoError(t, os.CopyFS(path, os.DirFS(filepath.Join(node.DataDirectory, "wal"))))
		arguments = append(arguments, path)
	}
	return f, arguments
}

func TestExtractOutlastsAStoreOutage(t *testing.T) {
	f, arguments := startFixtureWithUnflushedMetadata(t)
	storeURL, err := url.Parse(f.StoreURL)
	requireNoError(t, err)
	query := storeURL.Query()
	endpoint, err := url.Parse(query.Get("endpoint"))
	requireNoError(t, err)
	var isOutageOver atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, format.ManifestPrefix) && !isOutageOver.Load() {
			writer.WriteHeader(http.StatusInternalServerError)
			return
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	query.Set("endpoint", proxy.URL)
	storeURL.RawQuery = query.Encode()
	var output, errorOutput strings.Builder
	arguments = append(arguments, "--store", storeURL.String(), "--include-session=cleared")
	command := exec.CommandContext(f.ctx, executable, arguments...)
	command.Stdout = &output
	errorPipe, err := command.StderrPipe()
	requireNoError(t, err, command.Start())
	for lines := bufio.NewScanner(errorPipe); lines.Scan(); {
		errorOutput.WriteString(lines.Text() + "\n")
		isOutageOver.Store(strings.Contains(errorOutput.String(), "retrying for up to"))
	}
	if err := command.Wait(); err != nil || !isOutageOver.Load() {
		t.Fatalf("extract printed %q and returned %v, expected a retry and no error", errorOutput.String(), err)
	}
	requireSubstring(t, output.String(), "secret")
}

func TestExtractOmitsClearedMetadataAndRefusesUnrelatedStore(t *testing.T) {
	f, arguments := startFixtureWithUnflushedMetadata(t)
	output, err := f.RunCommand(f.ctx, append(arguments, "--store", f.StoreURL)...)
	requireErrorText(t, err, `skipped session "cleared"`)
	if len(output) > 0 {
		t.Fatalf("extract printed %s; expected no session that the bucket lacks", output)
	}
	output = f.runCommand(append(arguments, "--store", f.StoreURL, "--include-new-sessions")...)
	requireSubstring(t, string(output), "secret")
	for _, node := range f.Nodes {
		requireNoError(t, node.Start())
	}
	requireNoError(t, f.WaitUntilReady(f.ctx))
	f.commitMetadata("cleared", "")
	f.flushAll()
	output, err = exec.CommandContext(f.ctx, executable, append(arguments, "--store", f.StoreURL)...).CombinedOutput()
	if err == nil || strings.Contains(string(output), "secret") {
		t.Fatalf("extract = %s, %v; expected an error and no metadata", output, err)
	}
	requireSubstring(t, string(output), `skipped session "cleared": its changes appear to be flushed`)

	unrelatedURL := strings.Replace(f.StoreURL, "?", "/unrelated?", 1)
	unrelated, err := objstore.Open(f.ctx, unrelatedURL, objstore.Options{})
	requireNoError(t, err)
	requireNoError(t, bucket.WriteClusterMarker(f.ctx, unrelated, bucket.ClusterMarker{ClusterID: 7, Generation: 1}))
	_, err = f.RunCommand(f.ctx, append(arguments, "--store", unrelatedURL)...)
	requireErrorText(t, err, "unrelated cluster 0000000000000007")
}
