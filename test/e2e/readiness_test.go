package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// fetchPage returns the status code and the body of a GET request to node.
func (f *fixture) fetchPage(node *devcluster.Node, path string) (statusCode int, body string) {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, "http://"+node.HTTPAddress+path, nil)
	requireNoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(f.t, err)
	return response.StatusCode, string(content)
}

func (f *fixture) waitUntilUnready(node *devcluster.Node, expectedReason string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		statusCode, body := f.fetchPage(node, "/readyz")
		if statusCode != http.StatusServiceUnavailable || !strings.Contains(body, expectedReason) {
			return fmt.Errorf("/readyz returned %d %q; expected 503 with %q", statusCode, body, expectedReason)
		}
		return nil
	})
}

// The long flush interval keeps the commits only on the disks.
func TestReplacingEachDiskAfterReadyzLosesNothing(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	load := f.startLoad(bench.Options{})
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start(), node.WaitUntilReady(f.ctx))
	}
	load.waitForCommits()
	load.finishAndVerify()
}

func TestReadyzFailsWithoutQuorum(t *testing.T) {
	f := startFixture(t)
	f.Nodes[1].Kill()
	f.Nodes[2].Kill()
	f.waitUntilUnready(f.Nodes[0], "no leader")
	requireNoError(t, f.Nodes[1].Start())
	f.declareAwaitedNodeLost(f.Nodes[0])
	requireNoError(t, f.Nodes[1].WaitUntilReady(f.ctx), f.Nodes[0].WaitUntilReady(f.ctx))
	f.commitMessages("chat/1", "first")
}

func TestStoppingNodeFailsReadyzAndStillServes(t *testing.T) {
	f := startFixture(t, "--shutdown-delay=1h")
	node := f.Nodes[0]
	requireNoError(t, syscall.Kill(node.PID(), syscall.SIGTERM))
	f.waitUntilUnready(node, "shutting down")
	f.runCommand("commit", "--endpoints", node.GRPCAddress, "chat/1", "first")
	f.requireMessages("chat/1", "first")
}
