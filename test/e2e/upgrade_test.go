package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// repeatInBackground runs step until the returned function is called, which fails the test if step did.
func repeatInBackground(t *testing.T, step func(round int) error) (finish func()) {
	var isFinished atomic.Bool
	result := make(chan error, 1)
	go func() {
		var err error
		for round := 0; err == nil && !isFinished.Load(); round++ {
			err = step(round)
		}
		if err != nil {
			t.Logf("a background step failed: %v", err)
		}
		result <- err
	}()
	return func() {
		isFinished.Store(true)
		requireNoError(t, <-result)
	}
}

// exchangeLargeCommit writes with the current SDK, and reads with it and with the old binary.
func (f *fixture) exchangeLargeCommit(ctx context.Context, oldBinary string, round int) error {
	id, text := fmt.Sprint("large-", round), fmt.Sprintf("%x", newRandomText(100<<(10+round%6)))
	if _, err := f.client.Commit(ctx, &client.CommitRequest{
		SessionId: id, Messages: convertMessages(text),
	}); err != nil {
		return err
	}
	if page, err := f.client.Read(ctx, &client.ReadRequest{SessionId: id}); err != nil || len(page.Messages) != 1 ||
		string(page.Messages[0]) != text {
		return fmt.Errorf("the read of %s differs from its commit; error: %w", id, err)
	}
	output, err := exec.CommandContext(ctx, oldBinary, "read", "--endpoints", strings.Join(f.GetEndpoints(), ","),
		id).CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte(text)) {
		return fmt.Errorf("the old binary read %.200q from %s; error: %w", output, id, err)
	}
	return nil
}

// runOldLoad verifies its commits through reads, and from the bucket if readsBucket is true.
func (f *fixture) runOldLoad(oldBinary string, round int, readsBucket bool) error {
	arguments := []string{
		"bench", "--endpoints", strings.Join(f.GetEndpoints(), ","),
		"--workload=agent", "--rate=300", "--sessions=200", "--warmup=0s", "--duration=4s",
		fmt.Sprint("--seed=", round+1), "--json",
	}
	if readsBucket {
		arguments = append(arguments, "--store", f.StoreURL)
	}
	output, err := exec.CommandContext(f.ctx, oldBinary, arguments...).Output()
	var report bench.Report
	if err = errors.Join(err, json.Unmarshal(output, &report)); err != nil || report.ErrorCount > 0 {
		return fmt.Errorf("the old load generator found %+v; error: %w", report.Findings, err)
	}
	return nil
}

// fetchFormatVersion returns the oldest supported version for a release whose status has none.
func (f *fixture) fetchFormatVersion() clusterformat.Version {
	status, err := f.Nodes[0].GetStatus(f.ctx)
	requireNoError(f.t, err)
	return max(clusterformat.Version(status.FormatVersion), clusterformat.Oldest)
}

// The cluster is upgraded, rolled back and upgraded again, and finalized if the old release has an older format.
// Clients of both versions run throughout, and none may see an error.
func TestRollingUpgrade(t *testing.T) {
	oldBinary := os.Getenv("QCOMMIT_OLD_BINARY")
	if oldBinary == "" {
		t.Skip("scripts/rolling-upgrade runs this test")
	}
	link := filepath.Join(t.TempDir(), "qcommit")
	selectBinary := func(path string) { requireNoError(t, os.RemoveAll(link), os.Symlink(path, link)) }
	selectBinary(oldBinary)
	f := startCluster(t, devcluster.Options{
		Executable: link, NodeArguments: []string{"--flush-interval=2s", "--erase-deadline=40s"},
	})
	oldFormat := f.fetchFormatVersion()
	needsFinalization := oldFormat < clusterformat.Newest
	load := f.startLoad(bench.Options{})
	finishLargeCommits := repeatInBackground(t, func(round int) error {
		return f.exchangeLargeCommit(f.ctx, oldBinary, round)
	})
	finishOldClients := repeatInBackground(t, func(round int) error { return f.runOldLoad(oldBinary, round, true) })
	restartNode := func(node *devcluster.Node, binary string) {
		selectBinary(binary)
		requireNoError(t, node.Stop())
		load.waitForCommits()
		requireNoError(t, node.Start(), f.WaitUntilReady(f.ctx))
		load.waitForCommits()
	}
	for index, node := range f.Nodes {
		if needsFinalization {
			requireNoError(t, f.checkOutput("exit status 1", "upgrade", "finalize"))
		}
		restartNode(node, executable)
		f.runCommand("split", "--endpoints", node.GRPCAddress, fmt.Sprintf("%x000000000000000", 5*index+1))
	}
	f.waitForEncryptedData()
	if needsFinalization {
		expected := fmt.Sprintf("would raise the format version from %d to %d", oldFormat, clusterformat.Newest)
		waitUntil(f.ctx, t, func() error { return f.checkOutput(expected, "upgrade", "finalize", "--dry-run") })
		requireNoError(t, f.checkOutput(fmt.Sprintf("version %d, not finalized", oldFormat), "status"))
	}
	for _, binary := range []string{oldBinary, executable} {
		for _, node := range f.Nodes {
			restartNode(node, binary)
		}
		f.runCommand("flush", "--endpoints", f.Nodes[0].GRPCAddress)
		f.runCommand("verify", "--store", f.StoreURL)
	}
	// The old binary need not read the bucket of a finalized cluster.
	finishOldClients()
	finishOldClients = repeatInBackground(t, func(round int) error {
		return f.runOldLoad(oldBinary, 1000+round, false)
	})
	waitUntil(f.ctx, t, func() error { return f.checkOutput("exit status 0", "upgrade", "finalize", "--json") })
	requireNoError(t, f.checkOutput(fmt.Sprintf("version %d, finalized", clusterformat.Newest), "status"))

	if needsFinalization {
		refused := f.Nodes[0]
		selectBinary(oldBinary)
		requireNoError(t, refused.Stop())
		requireErrorText(t, errors.Join(refused.Start(), refused.WaitUntilReady(f.ctx)),
			fmt.Sprintf("node identity has format version %d", clusterformat.Newest))
		selectBinary(executable)
		requireNoError(t, refused.Start(), refused.WaitUntilReady(f.ctx))
	}
	load.waitForCommits()
	finishOldClients()
	finishLargeCommits()
	load.finishAndVerify()
	f.runCommand("verify", "--store", f.StoreURL)
	for _, node := range f.Nodes {
		requireNoError(t, node.GetExitError())
	}
}
