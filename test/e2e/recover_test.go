package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (f *fixture) runRecover(arguments ...string) error {
	command := []string{"recover", "--endpoints", strings.Join(f.GetEndpoints(), ",")}
	_, err := f.RunCommand(f.ctx, append(command, arguments...)...)
	return err
}

// waitForAdvice waits until the status of the first node has a problem whose action contains text.
func (f *fixture) waitForAdvice(text string) {
	f.t.Helper()
	hasText := func(problem *pb.Problem) bool { return strings.Contains(problem.Action, text) }
	waitUntil(f.ctx, f.t, func() error {
		if status, err := f.Nodes[0].GetStatus(f.ctx); !slices.ContainsFunc(status.GetProblems(), hasText) {
			return fmt.Errorf("problems = %v, %w; expected the action %q", status.GetProblems(), err, text)
		}
		return nil
	})
}

// resumeWithoutStore follows the advice of the status after a restart of all nodes in a store outage.
func (f *fixture) resumeWithoutStore() {
	f.t.Helper()
	f.waitForAdvice("qcommit recover --without-store")
	requireNoError(f.t, f.runRecover("--without-store", "--force"), f.WaitUntilReady(f.ctx))
}

// declareAwaitedNodeLost runs the command that the status of observer names for replicas that need a stopped node.
func (f *fixture) declareAwaitedNodeLost(observer *devcluster.Node) {
	f.t.Helper()
	var nodeIDs string
	waitUntil(f.ctx, f.t, func() error {
		status, err := observer.GetStatus(f.ctx)
		for _, problem := range status.GetProblems() {
			if _, nodeIDs, _ = strings.Cut(problem.Action, "lost, run: qcommit recover "); nodeIDs != "" {
				return nil
			}
		}
		return fmt.Errorf("problems = %v, %w; expected a recover command", status.GetProblems(), err)
	})
	requireNoError(f.t, f.runRecover(append(strings.Fields(nodeIDs), "--force")...))
}

// removeOldLogs waits until the cluster is healthy without the logs that its nodes have quarantined.
func (f *fixture) removeOldLogs() {
	f.t.Helper()
	for _, node := range f.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*-wal-*"))
		for _, path := range paths {
			requireNoError(f.t, err, os.RemoveAll(path))
		}
	}
	requireNoError(f.t, devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
}

func (f *fixture) takeSnapshots() {
	f.KillNodes()
	for _, node := range f.Nodes {
		requireNoError(f.t, os.CopyFS(node.DataDirectory+".old", os.DirFS(node.DataDirectory)), node.Start())
	}
	requireNoError(f.t, f.WaitUntilReady(f.ctx))
}

func (f *fixture) startFromSnapshots() {
	for _, node := range f.Nodes {
		requireNoError(f.t, node.RemoveData(), os.Rename(node.DataDirectory+".old", node.DataDirectory), node.Start())
	}
}

func TestRecoverFromBucketAfterStartFromSnapshots(t *testing.T) {
	t.Parallel()
	for name, hasPositionRecords := range map[string]bool{"recorded": true, "unrecorded": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.commitMessages("deleted", "x")
			f.commitMessages("kept", "a")
			f.flushAll()
			f.takeSnapshots()
			f.deleteSession("deleted")
			version := f.commitMessages("kept", "b").Version
			f.flushAll()
			f.KillNodes()
			if !hasPositionRecords {
				store, err := f.OpenStore(f.ctx)
				requireNoError(t, err)
				requireNoError(t, objstore.ListAll(f.ctx, store, "witness/", func(object objstore.ObjectInfo) error {
					return store.Delete(f.ctx, []string{object.Key})
				}))
			}
			f.startFromSnapshots()
			f.requireUnavailable("deleted")
			f.waitForAdvice("qcommit recover")
			if err := f.runRecover("--from-bucket"); err == nil || !strings.Contains(err.Error(), "add --force") {
				t.Fatalf("recover without --force returned %v, expected a refusal", err)
			}
			requireNoError(t, f.runRecover("--from-bucket", "--force"))
			f.removeOldLogs()
			f.requireMissing("deleted")
			if next := f.commitMessages("kept", "c").Version; next <= version {
				t.Errorf("version after the recovery = %d; expected more than %d", next, version)
			}
			f.requireMessages("kept", "a", "b", "c")
		})
	}
}

func TestRecoverAfterLossOfTwoDisks(t *testing.T) {
	t.Parallel()
	for name, isSurvivorCurrent := range map[string]bool{"current survivor": true, "old survivor": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			survivor := f.Nodes[0]
			f.commitMessages("s", "a")
			requireNoError(t, devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
			survivor.Kill()
			f.commitMessages("s", "b")
			f.flushAll()
			if isSurvivorCurrent {
				requireNoError(t, survivor.Start(), survivor.WaitUntilReady(f.ctx))
			}
			f.KillNodes()
			requireNoError(t, f.Nodes[1].RemoveData(), f.Nodes[2].RemoveData(), survivor.Start(), f.Nodes[1].Start(),
				f.Nodes[2].Start())
			f.waitForAdvice("qcommit recover")
			err := f.runRecover("--force", f.Nodes[1].GRPCAddress, f.Nodes[2].GRPCAddress)
			if !isSurvivorCurrent {
				if err == nil || !strings.Contains(err.Error(), "use recover --from-bucket") {
					t.Fatalf("recover returned %v, expected a refusal", err)
				}
				err = f.runRecover("--from-bucket", "--force")
			}
			requireNoError(t, err)
			f.removeOldLogs()
			f.commitMessages("s", "c")
			f.requireMessages("s", "a", "b", "c")
		})
	}
}

func TestCommitOnOldDisksCanBeExtracted(t *testing.T) {
	f := startFixture(t)
	setStoreDown := func(isDown bool) {
		requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) { faults.Down = isDown }))
	}
	f.takeSnapshots()
	f.commitMessages("s", `"flushed"`)
	f.flushAll()
	f.KillNodes()
	setStoreDown(true)
	f.startFromSnapshots()
	f.resumeWithoutStore()
	f.commitMessages("s", `"during the outage"`)
	setStoreDown(false)
	f.waitForAdvice("qcommit recover")
	// Nodes that are retiring do not answer, and the command can be repeated.
	waitUntil(f.ctx, t, func() error { return f.runRecover("--from-bucket", "--force") })
	f.requireMessages("s", `"flushed"`)
	f.waitForAdvice("qcommit extract")
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(f.Nodes[0].DataDirectory), "*", "*-wal-*"))
	requireNoError(t, err)
	// A node is deleting its flushed-wal-* in the background, and the runbook names only the other kinds.
	paths = slices.DeleteFunc(paths, func(path string) bool {
		return strings.HasPrefix(filepath.Base(path), "flushed-")
	})
	output, err := f.RunCommand(f.ctx, append([]string{"extract", "--without-store"}, paths...)...)
	if err != nil || !strings.Contains(string(output), "during the outage") {
		t.Fatalf("extract = %s, %v; expected the commit of the outage", output, err)
	}
	// The bucket has another commit with the same version, so the session is reported, and can be selected.
	arguments := append([]string{"extract", "--store", f.StoreURL}, paths...)
	_, err = f.RunCommand(f.ctx, arguments...)
	requireErrorText(t, err, `skipped session "s"`)
	output = f.runCommand(append(arguments, "--include-session=s")...)
	requireSubstring(t, string(output), "during the outage")
	requireErrorText(t, f.importExtraction(output), "has not found the state")
	f.requireMessages("s", `"flushed"`)
}

func TestHardRebootBesideDeadNodeNeedsNoOperator(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("s", "a")
	f.Nodes[2].Kill()
	// A shutdown waits until both remaining nodes have stored their exclusions.
	waitUntil(f.ctx, t, func() error {
		status, err := f.Nodes[0].GetStatus(f.ctx)
		if err == nil && status.IsHealthy {
			return errors.New("the status is healthy, expected the dead node")
		}
		return err
	})
	requireNoError(t, f.Nodes[1].Stop(), f.Nodes[1].Start())
	f.commitMessages("s", "b")
	for _, node := range f.Nodes[:2] {
		node.Kill() // A node keeps no state outside its data directory, so this equals a reboot.
		requireNoError(t, node.Start())
		f.commitMessages("s", "c")
	}
	f.requireMessages("s", "a", "b", "c", "c")
}
