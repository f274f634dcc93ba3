package e2e

import (
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

func (f *fixture) readPage(sessionID string) *client.ReadResponse {
	f.t.Helper()
	page, err := f.client.Read(f.ctx, &client.ReadRequest{SessionId: sessionID})
	requireNoError(f.t, err)
	return page
}

func (f *fixture) readOriginID() uint64 {
	store, _ := f.listStoreKeys()
	ownership, err := bucket.ReadOwnership(f.ctx, store)
	requireNoError(f.t, err)
	return ownership.GetOriginID()
}

// requireLostHistory requires that no request continues from lost, which is a page of another history.
func (f *fixture) requireLostHistory(sessionID string, lost *client.ReadResponse) {
	f.t.Helper()
	_, err := f.client.Commit(f.ctx, &client.CommitRequest{
		SessionId: sessionID, Messages: convertMessages("stale"), ExpectedVersion: &lost.Version,
	})
	requireError(f.t, err, client.ErrVersionConflict)
	page := f.readPage(sessionID)
	if page.RewriteVersion == lost.RewriteVersion || max(page.Version, page.RewriteVersion) >= 1<<53 {
		f.t.Fatalf("page = %v; expected versions below 2^53, and another rewrite_version than in %v", page, lost)
	}
	next := &client.ReadRequest{SessionId: sessionID, FromIndex: &lost.NextIndex}
	for _, err := range f.client.ResumeWatch(f.ctx, next, lost.RewriteVersion) {
		requireError(f.t, err, client.ErrHistoryChanged)
	}
	for _, err := range f.client.WatchFromCursor(f.ctx, next, client.FormatCursor(sessionID, lost)) {
		requireError(f.t, err, client.ErrHistoryChanged)
	}
}

func TestNoVersionOfLostHistoryIsValidAfterRestores(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	flushed := f.commitMessages("s", "flushed")
	f.flushAll()
	repositoryURL := f.formatStoreURL("qcommit/backups")
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	firstURL, secondURL := f.formatStoreURL("qcommit/first"), f.formatStoreURL("qcommit/second")
	for _, storeURL := range []string{firstURL, secondURL} {
		f.runCommand("backup", "restore", "--from", repositoryURL, "--backup=latest", "--to", storeURL)
	}
	f.commitMessages("s", "unflushed")
	lostPages := []*client.ReadResponse{f.readPage("s")}
	expectedOriginID := f.readOriginID()
	f.KillNodes()
	for _, storeURL := range []string{f.StoreURL, firstURL, secondURL, secondURL} {
		restored := startCluster(t, devcluster.Options{
			StoreURL: storeURL, InitArguments: []string{"--restore"}, NodeArguments: []string{"--flush-interval=1h"},
		})
		restored.commitRequest(&client.CommitRequest{
			SessionId: "s", Messages: convertMessages(storeURL), ExpectedVersion: &flushed.Version,
		})
		for _, lost := range lostPages {
			restored.requireLostHistory("s", lost)
		}
		if originID := restored.readOriginID(); originID != expectedOriginID {
			t.Errorf("origin of %s = %016x; expected %016x", storeURL, originID, expectedOriginID)
		}
		lostPages = append(lostPages, restored.readPage("s"))
		restored.KillNodes()
	}
}

func TestNoVersionOfLostHistoryIsValidAfterRecover(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	survivor := f.Nodes[0]
	f.commitMessages("s", "kept")
	f.restartAllNodes() // A ready node has every earlier commit.
	requireNoError(t, devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
	survivor.Kill()
	f.commitMessages("s", "lost")
	lost := f.readPage("s")
	f.KillNodes()
	requireNoError(t, f.Nodes[1].RemoveData(), f.Nodes[2].RemoveData(),
		survivor.Start(), f.Nodes[1].Start(), f.Nodes[2].Start())
	f.waitForAdvice("qcommit recover")
	requireNoError(t, f.runRecover("--force", f.Nodes[1].GRPCAddress, f.Nodes[2].GRPCAddress))
	f.removeOldLogs()
	f.commitMessages("s", "new")
	f.requireLostHistory("s", lost)
}
