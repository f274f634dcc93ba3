package e2e

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
)

func TestKillOneThenAllNodesLosesNothing(t *testing.T) {
	f := startFixture(t, "--flush-interval=2s")
	load := f.startLoad(bench.Options{})
	f.Nodes[0].Kill()
	load.waitForCommits()
	f.restartAllNodes()
	load.waitForCommits()
	load.finishAndVerify()
}

func TestTwoNodesRecoverWithoutThird(t *testing.T) {
	f := startFixture(t)
	load := f.startLoad(bench.Options{})
	f.KillNodes()
	requireNoError(t, f.Nodes[1].Start(), f.Nodes[2].Start())
	f.declareAwaitedNodeLost(f.Nodes[1])
	load.waitForCommits()
	load.finishAndVerify()
}

func TestRollingRestartHasNoErrors(t *testing.T) {
	f := startFixture(t, "--flush-interval=2s")
	load := f.startLoad(bench.Options{})
	for _, node := range f.Nodes {
		requireNoError(t, node.Stop(), node.Start(), node.WaitUntilReady(f.ctx))
		load.waitForCommits()
	}
	load.finishAndVerify()
}

func TestStoreOutageFillsBufferAndResumes(t *testing.T) {
	f := startFixture(t, "--buffer-limit=16MiB")
	setStoreDown := func(isDown bool) {
		requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) { faults.Down = isDown }))
	}
	load := f.startLoad(bench.Options{Client: client.Options{FailOnBufferFull: true}, Payload: bench.PayloadRandom})
	setStoreDown(true)
	load.waitForCommits()
	if progress := load.GetProgress(); progress.ErrorCounts["buffer_full"] > 0 {
		t.Fatalf("commits were refused while the buffer had space: %+v", progress)
	}
	waitUntil(f.ctx, t, func() error {
		if progress := load.GetProgress(); progress.ErrorCounts["buffer_full"] < 500 {
			return fmt.Errorf("progress is %+v; expected 500 buffer_full errors", progress)
		}
		return nil
	})
	setStoreDown(false)
	load.waitForCommits()
	load.finishAndVerify("buffer_full", "store_unavailable")
}

// Each node loses its disk in turn, so that in the end every replica has been rebuilt.
func TestEmptiedDisksAreRebuilt(t *testing.T) {
	f := startFixture(t)
	load := f.startLoad(bench.Options{})
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start(), devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
	}
	load.waitForCommits()
	load.finishAndVerify()
}

// Node 0 has an old disk and node 2 missed the same commits, so together they must not answer.
func TestRolledBackDiskDoesNotFormQuorum(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("s", "a")
	rolledBack, holder, lagging := f.Nodes[0], f.Nodes[1], f.Nodes[2]
	oldDirectory := rolledBack.DataDirectory + ".old"
	requireNoError(t, rolledBack.Stop(), os.CopyFS(oldDirectory, os.DirFS(rolledBack.DataDirectory)),
		rolledBack.Start(), f.WaitUntilReady(f.ctx))
	lagging.Kill()
	f.commitMessages("s", "b")
	requireNoError(t, rolledBack.Stop())
	holder.Kill()
	requireNoError(t, rolledBack.RemoveData(), os.Rename(oldDirectory, rolledBack.DataDirectory), rolledBack.Start(),
		lagging.Start())
	f.requireUnavailable("s")
	requireNoError(t, holder.Start(), devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
	holder.Kill()
	f.commitMessages("s", "c")
	f.requireMessages("s", "a", "b", "c")
}

func (f *fixture) requireUnavailable(sessionID string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, 6*time.Second)
	defer cancel()
	_, err := f.client.Read(ctx, &client.ReadRequest{SessionId: sessionID})
	requireError(f.t, err, client.ErrUnavailable)
}

func TestRestoreFromBucket(t *testing.T) {
	old := startFixture(t, "--flush-interval=1h")
	old.commitMessages("kept", "a", "b")
	old.commitMessages("deleted", "x")
	old.flushAll()
	old.deleteSession("deleted")
	old.flushAll()
	lostVersion := old.commitMessages("kept", "unflushed").Version
	old.KillNodes()
	options := devcluster.Options{Executable: executable, Directory: t.TempDir(), StoreURL: old.StoreURL}
	if cluster, err := devcluster.Start(old.ctx, options); err == nil {
		cluster.Kill()
		t.Fatal("init without --restore accepted a bucket that holds a cluster")
	}
	restored := startCluster(t, devcluster.Options{StoreURL: old.StoreURL, InitArguments: []string{"--restore"}})
	restored.requireMissing("deleted")
	if version := restored.commitMessages("kept", "c").Version; version <= lostVersion {
		t.Errorf("version after the restore = %d; expected more than the lost version %d", version, lostVersion)
	}
	restored.flushAll()
	restored.requireMessages("kept", "a", "b", "c")
}
