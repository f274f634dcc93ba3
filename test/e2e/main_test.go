// Package e2e tests the qcommit binary as real processes on loopback.
package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// testTimeout only ends a test that hangs. No test asserts speed.
const testTimeout = 6 * time.Minute

// executable is the binary under test. QCOMMIT_TEST_BINARY selects a prebuilt one, such as a -race build.
var executable = os.Getenv("QCOMMIT_TEST_BINARY")

func TestMain(m *testing.M) {
	exitCode, err := buildAndRunTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

func buildAndRunTests(m *testing.M) (exitCode int, err error) {
	for _, variable := range devcluster.FakeStoreEnvironment {
		name, value, _ := strings.Cut(variable, "=")
		if err := os.Setenv(name, value); err != nil {
			return 1, err
		}
	}
	if executable != "" {
		return m.Run(), nil
	}
	directory, err := os.MkdirTemp("", "qcommit-e2e-")
	if err != nil {
		return 1, err
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "qcommit")
	build := exec.Command("go", "build", "-tags=faults", "-o", executable, "github.com/qcommit/qcommit/cmd/qcommit")
	if output, err := build.CombinedOutput(); err != nil {
		return 1, fmt.Errorf("build qcommit: %w\n%s", err, output)
	}
	return m.Run(), nil
}

// fixture is a cluster with a client. Its methods fail the test on an error.
type fixture struct {
	*devcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startFixture makes the test parallel and starts three nodes with the default faulty store.
func startFixture(t *testing.T, nodeArguments ...string) *fixture {
	t.Parallel()
	return startCluster(t, devcluster.Options{NodeArguments: nodeArguments})
}

func startCluster(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	options.Executable, options.Directory = cmp.Or(options.Executable, executable), cmp.Or(options.Directory,
		t.TempDir())
	// The count does not depend on the cores, so that the race detector sees several event loops on any machine.
	options.ShardCount = 1 + int(crc32.ChecksumIEEE([]byte(t.Name()))%4)
	f := &fixture{t: t, ctx: newTestContext(t)}
	var err error
	f.Cluster, err = devcluster.Start(f.ctx, options)
	requireNoError(t, err)
	t.Cleanup(f.stopCluster)
	f.client, err = client.New(client.Options{Endpoints: f.GetEndpoints()})
	requireNoError(t, err)
	t.Cleanup(func() { f.client.Close() })
	return f
}

// stopCluster fails the test if a node crashed, and shows the logs of a failed test.
func (f *fixture) stopCluster() {
	f.Kill()
	for _, node := range f.Nodes {
		content, _ := os.ReadFile(node.LogPath())
		log := string(content)
		if strings.Contains(log, "panic: ") || strings.Contains(log, "DATA RACE") ||
			strings.Contains(log, "fatal error: ") {
			f.t.Errorf("%s reports a crash or a data race", node.LogPath())
		}
		if f.t.Failed() {
			f.t.Logf("%s:\n%s", node.LogPath(), content[max(0, len(content)-6000):])
		}
	}
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v; expected %v", actual, expected)
	}
}

// waitUntil polls check until it returns nil, and fails with its last error when ctx ends.
func waitUntil(ctx context.Context, t *testing.T, check func() error) {
	t.Helper()
	for err := check(); err != nil; err = check() {
		select {
		case <-ctx.Done():
			t.Fatalf("timeout: %v", err)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func convertMessages(texts ...string) (messages [][]byte) {
	for _, text := range texts {
		messages = append(messages, []byte(text))
	}
	return messages
}

func (f *fixture) commitMessages(sessionID string, texts ...string) *client.CommitResponse {
	f.t.Helper()
	return f.commitRequest(&client.CommitRequest{SessionId: sessionID, Messages: convertMessages(texts...)})
}

func (f *fixture) commitRequest(request *client.CommitRequest) *client.CommitResponse {
	f.t.Helper()
	response, err := f.client.Commit(f.ctx, request)
	requireNoError(f.t, err)
	return response
}

func (f *fixture) deleteSession(sessionID string) {
	f.t.Helper()
	response, err := f.client.Delete(f.ctx, &client.DeleteRequest{SessionId: sessionID})
	if err != nil || !response.Deleted {
		f.t.Fatalf("delete of %q = %v, %v; expected deleted", sessionID, response, err)
	}
}

func (f *fixture) flushAll() {
	f.t.Helper()
	_, err := f.client.Flush(f.ctx, &client.FlushRequest{})
	requireNoError(f.t, err)
}

func (f *fixture) requireRead(request *client.ReadRequest, expected ...string) {
	f.t.Helper()
	var actual []string
	for page, err := range f.client.ReadPages(f.ctx, request) {
		requireNoError(f.t, err)
		for _, message := range page.Messages {
			actual = append(actual, string(message))
		}
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("read %v = %.40q; expected %.40q", request, actual, expected)
	}
}

func (f *fixture) requireMessages(sessionID string, expected ...string) {
	f.t.Helper()
	f.requireRead(&client.ReadRequest{SessionId: sessionID}, expected...)
}

func (f *fixture) requireMissing(sessionID string) {
	f.t.Helper()
	_, err := f.client.Read(f.ctx, &client.ReadRequest{SessionId: sessionID})
	requireError(f.t, err, client.ErrNotFound)
}

func (f *fixture) restartAllNodes() {
	f.t.Helper()
	f.KillNodes()
	for _, node := range f.Nodes {
		requireNoError(f.t, node.Start())
	}
	requireNoError(f.t, f.WaitUntilReady(f.ctx))
}

// load is a remnant workload that runs until finishAndVerify.
type load struct {
	*bench.Run
	fixture *fixture
	stop    context.CancelFunc
	result  chan error
}

func (f *fixture) startLoad(options bench.Options) *load {
	f.t.Helper()
	options.Client.Endpoints = f.GetEndpoints()
	options.Workload = "remnant"
	options.Rate = 500
	options.SessionCount = 200
	options.Duration = testTimeout
	run, err := bench.New(f.ctx, options)
	requireNoError(f.t, err)
	f.t.Cleanup(run.Close)
	ctx, stop := context.WithCancel(f.ctx)
	l := &load{Run: run, fixture: f, stop: stop, result: make(chan error, 1)}
	go func() { l.result <- run.Generate(ctx) }()
	l.waitForCommits()
	return l
}

// waitForCommits waits for a second's worth of further acknowledgments.
func (l *load) waitForCommits() {
	l.fixture.t.Helper()
	expected := l.GetProgress().AcknowledgedCount + 500
	waitUntil(l.fixture.ctx, l.fixture.t, func() error {
		if progress := l.GetProgress(); progress.AcknowledgedCount < expected {
			return fmt.Errorf("progress is %+v; expected %d acknowledgments", progress, expected)
		}
		return nil
	})
}

// finishAndVerify requires that reads and the bucket equal what was acknowledged, and that no error
// occurred other than allowedCodes.
func (l *load) finishAndVerify(allowedCodes ...string) {
	f := l.fixture
	f.t.Helper()
	l.stop()
	store, err := f.OpenStore(f.ctx)
	requireNoError(f.t, err, <-l.result)
	requireNoError(f.t, l.VerifyReads(f.ctx, 1), l.VerifyExport(f.ctx, store))
	report := l.GetReport()
	if report.ViolationCount > 0 || report.ExportVerification.MessageCount == 0 {
		f.t.Fatalf("findings = %+v", report.Findings)
	}
	for code, count := range report.ErrorCounts {
		if !slices.Contains(allowedCodes, code) {
			f.t.Errorf("%d requests failed like: %s", count, report.ErrorExamples[code])
		}
	}
}
