package e2e

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// requireRefusal runs node 0's command with more arguments, and requires an exit that names the cause.
func (f *fixture) requireRefusal(expectedText string, arguments ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	_, err := f.RunCommand(ctx, devcluster.OverrideFlags(f.Describe().Nodes[0].Command[1:], arguments...)...)
	if err == nil || ctx.Err() != nil || !strings.Contains(err.Error(), expectedText) {
		f.t.Fatalf("node with %v: error = %v, timeout = %v; expected an exit that mentions %q",
			arguments, err, ctx.Err(), expectedText)
	}
}

func TestSecondProcessIsRefused(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("s", "a")
	f.requireRefusal(f.Nodes[0].DataDirectory, "--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0")
	f.restartAllNodes()
	f.requireMessages("s", "a")
}

func TestWrongBucketAndForeignDirectoryAreRefused(t *testing.T) {
	f, other := startFixture(t), startCluster(t, devcluster.Options{})
	f.commitMessages("s", "own")
	other.commitMessages("s", "foreign")
	requireNoError(t, f.Nodes[0].Stop())
	other.KillNodes()
	foreignCopy := t.TempDir()
	requireNoError(t, os.CopyFS(foreignCopy, os.DirFS(other.Nodes[0].DataDirectory)))
	f.requireRefusal("cluster", "--store", other.StoreURL)
	f.requireRefusal("cluster", "--store", strings.Replace(f.StoreURL, "/dev?", "/empty?", 1))
	f.requireRefusal("cluster", "--data-dir", foreignCopy)
	f.restartAllNodes()
	other.restartAllNodes()
	f.requireMessages("s", "own")
	other.requireMessages("s", "foreign")
}
