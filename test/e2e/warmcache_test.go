package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
)

// runTurns reads each session whole, replaces its last message and appends another.
func (f *fixture) runTurns(histories [][]string) {
	f.t.Helper()
	for index, history := range histories {
		request := &client.CommitRequest{SessionId: fmt.Sprint("session-", index)}
		added := []string{fmt.Sprint("answer ", index, len(history)), fmt.Sprint("draft ", index, len(history))}
		if len(history) > 0 {
			f.requireMessages(request.SessionId, history...)
			history = history[:len(history)-1]
			request.TruncateFrom = new(uint64(len(history)))
		}
		request.Messages = convertMessages(added...)
		f.commitRequest(request)
		histories[index] = append(history, added...)
	}
}

func TestSessionsStayReadableThroughOutageFailoverAndRestarts(t *testing.T) {
	f := startFixture(t)
	requireNoError(t, devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
	histories := make([][]string, 20)
	for range 5 {
		f.runTurns(histories)
		f.flushAll()
	}
	f.waitForEmptyBuffers()
	requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) { faults.Down = true }))
	for _, node := range f.Nodes {
		node.Kill()
		f.runTurns(histories)
		requireNoError(t, node.Start(), node.WaitUntilReady(f.ctx))
	}
	for _, node := range f.Nodes {
		requireNoError(t, node.Stop(), node.Start(), node.WaitUntilReady(f.ctx))
		f.runTurns(histories)
	}
	f.KillNodes()
	for _, node := range f.Nodes {
		requireNoError(t, node.Start())
	}
	f.resumeWithoutStore()
	f.runTurns(histories)
}

// waitForWarmCaches requires that each replica has applied the last flush.
func (f *fixture) waitForWarmCaches() {
	f.t.Helper()
	for _, node := range f.Nodes {
		waitUntil(f.ctx, f.t, func() error {
			metrics := f.fetchHTTPText(node, http.MethodGet, "/metrics", "")
			if !strings.Contains(metrics, "qcommit_cache_warming_replicas 0\n") {
				return fmt.Errorf("%s is warming its disk cache", node.GRPCAddress)
			}
			return nil
		})
	}
}

// Only the first node keeps its cache. It has downloaded what it missed, and the other leaders read from it.
func TestSessionsStayReadableInOutageAfterRollingRestart(t *testing.T) {
	f := startFixture(t)
	requireNoError(t, devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
	histories := make([][]string, 20)
	for _, node := range f.Nodes {
		requireNoError(t, node.Stop())
		f.runTurns(histories)
		f.flushAll()
		requireNoError(t, node.Start(), devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
	}
	f.waitForEmptyBuffers()
	f.waitForWarmCaches()
	requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) { faults.Down = true }))
	for _, node := range f.Nodes[1:] {
		node.Kill()
		requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "cache")))
		requireNoError(t, node.Start(), node.WaitUntilReady(f.ctx))
	}
	f.runTurns(histories)
}
