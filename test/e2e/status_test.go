package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/security"
)

func matchPattern(text string, patterns ...string) error {
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("expected a match of %s in:\n%.5000s", pattern, text)
		}
	}
	return nil
}

// getStatusText returns the output of qcommit status for the first node, with or without problems.
func (f *fixture) getStatusText(arguments ...string) string {
	f.t.Helper()
	output, err := f.RunStatusCommand(f.ctx, append(arguments, "--endpoints", f.Nodes[0].GRPCAddress)...)
	requireNoError(f.t, err)
	return string(output)
}

// waitForStatusPattern returns the first output of qcommit status that matches all patterns.
func (f *fixture) waitForStatusPattern(patterns ...string) (output string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		output = f.getStatusText()
		return matchPattern(output, patterns...)
	})
	return output
}

func (f *fixture) waitForMetric(nodeCount int, sample string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		for _, node := range f.Nodes[:nodeCount] {
			if _, metrics := f.fetchPage(node, "/metrics"); strings.Contains(metrics, sample+"\n") {
				return nil
			}
		}
		return fmt.Errorf("no node exports %s", sample)
	})
}

func TestStatusShowsVersions(t *testing.T) {
	f := startFixture(t)
	version := strings.Fields(string(f.runCommand("version")))[1]
	output := f.waitForStatusPattern("No problems")
	requireNoError(t, matchPattern(version, `^\d+\.\d+\.\d+`))
	if count := strings.Count(output, " "+version); count != 1+len(f.Nodes) {
		t.Errorf("the status names version %s %d times; expected the summary and each node", version, count)
	}
}

func TestStatusShowsUnknownInsteadOfZero(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("chat", "unflushed")
	f.Nodes[2].Kill()
	f.waitForStatusPattern(
		"2 of 3 nodes live", `stop at the next failure: (\w{16}.*){5}and 2 more`, `(\n\w{16} .* underreplicated){6}`)
	for _, format := range []string{"--json=false", "--json=true"} {
		_, err := f.RunCommand(f.ctx, "status", format, "--endpoints", f.Nodes[0].GRPCAddress)
		requireErrorText(t, err, "exit status 2")
	}
	_, err := f.RunCommand(f.ctx, "status", "--endpoints", f.Nodes[2].GRPCAddress)
	requireErrorText(t, err, "exit status 1")
	f.waitForMetric(2, "qcommit_controller_underreplicated_groups 7")

	f.Nodes[1].Kill()
	output := f.waitForStatusPattern("1 of 3 nodes live", `(\n\w{16} +none .*){6}`)
	_, page := f.fetchPage(f.Nodes[0], "/")
	requireNoError(t, matchPattern(output, "Backlog +unknown, oldest unflushed commit: unknown"))
	requireNoError(t, matchPattern(page, "Flush backlog</dt><dd>unknown"), matchPattern(page, "1 of 3 live"))
	if zero := regexp.MustCompile(`\b0 B\b`).FindString(output + page); zero != "" {
		t.Errorf("the status or its page shows %s for partitions without a leader", zero)
	}
}

func TestStatusReportsStoreOutage(t *testing.T) {
	f := startFixture(t, "--flush-interval=1s")
	f.flushAll()
	f.waitForStatusPattern("No problems")
	requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) {
		*faults = fakestore.Faults{FailureRate: 1}
	}))
	f.waitForStatusPattern(`PROBLEM store_unreadable\n.*\(GET: 500 InternalError\)\.`)
	f.waitForMetric(3, `qcommit_store_is_failing{operation="get"} 1`)
	for index := range 50 {
		f.commitMessages(fmt.Sprint(index), "unflushed")
	}
	f.waitForStatusPattern(
		`Uploads to the object store fail: (\w{16}.{0,40}){5}and 1 more\.\n`, `(\n\w{16} .* store_failing.*){6}`)
	requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) { faults.FailureRate = 0 }))
	f.waitForStatusPattern("No problems")
}

func TestOldestUnflushedAgeSurvivesRestart(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("chat", "unflushed")
	commitTime := time.Now()
	time.Sleep(3 * time.Second)
	minimumAge := time.Since(commitTime)
	f.restartAllNodes()
	waitUntil(f.ctx, t, func() error {
		status, err := f.Nodes[0].GetStatus(f.ctx)
		ageMs := status.GetTotal().GetOldestUnflushedAgeMs()
		if ageMs == 0 {
			return errors.Join(errors.New("the status has no unflushed commit"), err)
		}
		if ageMs < minimumAge.Milliseconds() {
			t.Errorf("oldest_unflushed_age_ms = %d; expected at least %s", ageMs, minimumAge)
		}
		return nil
	})
}

func TestStatusIsHealthyRightAfterInit(t *testing.T) {
	f := startFixture(t, "--test-faults")
	for round := range 3 {
		f.KillNodes()
		for _, node := range f.Nodes {
			requireNoError(t, node.RemoveData(),
				node.Start("--store", f.formatStoreURL(fmt.Sprint("qcommit/round-", round))))
			// Slow syncs make the first elections outlast the start of the next command.
			waitUntil(f.ctx, t, func() error {
				return node.SetFaults(f.ctx, devcluster.Faults{SyncDelayMilliseconds: 50})
			})
		}
		f.runCommand("init", "--endpoints", strings.Join(f.GetEndpoints(), ","))
		output := f.runCommand("status", "--endpoints", f.Nodes[round].GRPCAddress)
		requireNoError(t, matchPattern(string(output), "No problems"))
	}
}

func TestStatusReportsNodeThatAcceptsRevokedToken(t *testing.T) {
	t.Parallel()
	f := startCluster(t, devcluster.Options{IsSecure: true})
	f.runCommand("credentials", "add-token", "leaked", "--role=read-only", "--credentials-dir", f.CredentialsDirectory)
	separateDirectory := filepath.Join(t.TempDir(), "credentials")
	requireNoError(t, os.CopyFS(separateDirectory, os.DirFS(f.CredentialsDirectory)))
	node := f.Nodes[2]
	requireNoError(t, node.Stop(), node.Start("--credentials-dir", separateDirectory), node.WaitUntilReady(f.ctx))
	f.waitForStatusPattern("No problems")

	f.runCommand("credentials", "revoke-token", "leaked", "--credentials-dir", f.CredentialsDirectory)
	f.waitForStatusPattern(`PROBLEM tokens_differ\n.*: ` + node.GRPCAddress + ` \(2 tokens`)
	tokens, err := os.ReadFile(filepath.Join(f.CredentialsDirectory, security.TokensFileName))
	path := filepath.Join(separateDirectory, security.TokensFileName)
	requireNoError(t, err, os.WriteFile(path, tokens[:len(tokens)/2], 0o600))
	f.waitForStatusPattern(`PROBLEM credentials_invalid\n.*: ` + node.GRPCAddress + ` \(.*tokens.json`)
	requireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(tokens), "\n", "\r\n")), 0o600))
	f.waitForStatusPattern("No problems")
}

func TestStatusReportsVersionedBucket(t *testing.T) {
	t.Parallel()
	store, err := fakestore.Start(fakestore.Options{Bucket: "qcommit"})
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	storeURL, err := url.Parse(store.Endpoint())
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(storeURL)
	versionedStore := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Amz-Version-Id", "version-1")
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(versionedStore.Close)
	f := startCluster(t, devcluster.Options{StoreURL: "s3://qcommit/dev?endpoint=" + versionedStore.URL})
	f.waitForStatusPattern("PROBLEM bucket_versioned")
	f.restartAllNodes()
	requireNoError(t, matchPattern(f.getStatusText(), "PROBLEM bucket_versioned"))
	for _, node := range f.Nodes {
		requireNoError(t, node.Stop(), node.Start("--allow-versioned-bucket"), node.WaitUntilReady(f.ctx))
	}
	f.waitForStatusPattern("No problems")
}

func TestIsolatedNodeReportsOnlyWhatItKnows(t *testing.T) {
	f := startFixture(t, "--test-faults")
	addresses := f.GetEndpoints()
	requireNoError(t, f.Nodes[0].SetFaults(f.ctx, devcluster.Faults{BlockedAddresses: addresses[1:]}))
	for _, node := range f.Nodes[1:] {
		requireNoError(t, node.SetFaults(f.ctx, devcluster.Faults{BlockedAddresses: addresses[:1]}))
	}
	output := f.waitForStatusPattern(`0 of \d+ partitions with a`)
	_, page := f.fetchPage(f.Nodes[0], "/")
	falseClaims := regexp.MustCompile(`refuse commits|Restart (each|the)|No problems|is healthy|> *no leader`)
	if claim := falseClaims.FindString(output + page); claim != "" {
		t.Fatalf("the isolated node says %q:\n%s", claim, output)
	}
	requireNoError(t, matchPattern(output, "PROBLEM node_isolated"), matchPattern(page, ">status is unknown<"))
	waitUntil(f.ctx, t, func() error {
		output, err := f.RunStatusCommand(f.ctx, "--endpoints", strings.Join(addresses, ","))
		return errors.Join(err, matchPattern(string(output), `Nodes do not report: `+addresses[0]+`\.`))
	})
}

func TestEveryNodeShowsCommitLatency(t *testing.T) {
	f := startFixture(t)
	for _, node := range f.Nodes { // At most one of them leads the session.
		waitUntil(f.ctx, t, func() error {
			f.commitMessages("chat", "text")
			_, page := f.fetchPage(node, "/")
			return matchPattern(page, `Commit p99, slowest node</dt><dd>[0-9.]+ ms`)
		})
	}
	f.waitForStatusPattern("p99: none")
}
