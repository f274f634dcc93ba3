package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/transfer/backup"
)

func TestBackupUnderLoadRestoresSessionsAndCluster(t *testing.T) {
	t.Parallel()
	f := startCluster(t, devcluster.Options{
		NodeArguments:  []string{"--flush-interval=300ms", "--erase-deadline=10s"},
		StoreArguments: []string{"--latency-ms=2"},
	})
	repositoryURL, restoredURL := f.formatStoreURL("qcommit/backups"), f.formatStoreURL("qcommit/restored")
	endpoints := "--endpoints=" + strings.Join(f.GetEndpoints(), ",")
	runCommand := func(arguments ...string) string {
		t.Helper()
		output, err := f.RunCommand(f.ctx, arguments...)
		requireNoError(t, err)
		return string(output)
	}
	createBackup := func() (summary backup.Summary) {
		t.Helper()
		output := runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL, "--json")
		requireNoError(t, json.Unmarshal([]byte(output), &summary))
		return summary
	}
	load := f.startLoad(bench.Options{})
	f.commitMessages("tenant/1", "a", "\xff")
	f.commitRequest(&client.CommitRequest{
		SessionId: "tenant/10", Messages: convertMessages("trimmed", "kept"), TrimBefore: new(uint64(1)),
	})
	f.flushAll()
	first := createBackup()
	runCommand("split", endpoints, "--session=tenant/1")
	f.deleteSession("tenant/1")
	f.deleteSession("tenant/10")
	f.commitMessages("later", "b")
	f.flushAll()
	for range 2 {
		load.waitForCommits()
		createBackup()
	}
	load.finishAndVerify()

	restoreSessions := func(arguments ...string) error {
		common := []string{"backup", "restore-sessions", endpoints, "--from", repositoryURL, "--backup", first.ID}
		_, err := f.RunCommand(f.ctx, append(common, arguments...)...)
		return err
	}
	requireErrorText(t, restoreSessions("--session=tenant/"), "has no session")
	requireErrorText(t, restoreSessions("--prefix="), "the value is empty")
	requireNoError(t, restoreSessions("--session=tenant/1"))
	f.requireMessages("tenant/1", "a", "\xff")
	f.requireMissing("tenant/10")
	f.commitMessages("tenant/10", "other", "history")
	requireErrorText(t, restoreSessions("--prefix=tenant/"), "1 sessions were not restored")
	f.requireMessages("tenant/10", "other", "history")
	requireNoError(t, restoreSessions("--prefix=tenant/", "--add-prefix=old/"))
	f.requireMessages("old/tenant/10", "kept")

	runCommand("backup", "prune", "--from", repositoryURL, "--keep-last=1")
	if list := runCommand("backup", "list", "--from", repositoryURL); strings.Count(list, "\n") != 2 {
		t.Fatalf("list = %q; expected a header and one backup", list)
	}
	runCommand("verify", "--store", repositoryURL, "--backup=latest")
	runCommand("backup", "restore", "--from", repositoryURL, "--backup=latest", "--to", restoredURL)
	restored := startCluster(t, devcluster.Options{StoreURL: restoredURL, InitArguments: []string{"--restore"}})
	restored.requireMessages("later", "b")
	restored.requireMissing("tenant/1")
	expected := slices.Sorted(strings.Lines(runCommand("export", "--store", repositoryURL, "--backup=latest")))
	actual := slices.Sorted(strings.Lines(runCommand("export", "--store", restoredURL)))
	original := runCommand("export", "--store", f.StoreURL, "--prefix=later")
	if !slices.Equal(actual, expected) || !slices.Contains(actual, original) {
		t.Fatalf("the %d restored commits differ from the %d of the backup, or lack %s",
			len(actual), len(expected), original)
	}
	settings := runCommand("settings", "--endpoints="+strings.Join(restored.GetEndpoints(), ","))
	if !strings.Contains(settings, "10s") {
		t.Fatalf("the restored settings are %q; expected an erase deadline of 10s", settings)
	}
	restored.commitMessages("later", "restored")
	f.commitMessages("later", "original")
	f.flushAll()
	f.requireMessages("later", "b", "original")

	createBackup()
	output := runCommand("backup", "prune", "--from", repositoryURL, "--keep-within=1ms")
	if !strings.Contains(output, "1 backups stay") {
		t.Fatalf("prune = %q; expected the store's clock to confirm the age of the older backup", output)
	}
	_, err := f.RunCommand(f.ctx, "backup", "delete", "--from", repositoryURL, "--all")
	requireErrorText(t, err, "confirm with --yes")
	getFailureCount := func() int64 {
		stats, err := f.Store.GetStats(f.ctx)
		requireNoError(t, err)
		return stats.InjectedFaults["failure"]
	}
	previousFailureCount, startTime := getFailureCount(), time.Now()
	runCommand("backup", "delete", "--from", repositoryURL, "--all", "--yes")
	const attemptTimeout = 2 * time.Second
	mayHaveUnknownOutcome := getFailureCount() > previousFailureCount || time.Since(startTime) >= attemptTimeout
	backupArguments := []string{"backup", "--store", restoredURL, "--to", repositoryURL}
	if _, err = f.RunCommand(f.ctx, backupArguments...); err == nil || !mayHaveUnknownOutcome {
		requireNoError(t, err)
		return
	}
	// A failed DELETE leaves a marker. An operator may remove it, because this store delays no request.
	requireErrorText(t, err, "can still delete objects here")
	repository, err := objstore.Open(f.ctx, repositoryURL, objstore.Options{Credentials: fakestore.Credentials})
	requireNoError(t, err)
	deleteObject := func(object objstore.ObjectInfo) error { return repository.Delete(f.ctx, []string{object.Key}) }
	requireNoError(t, objstore.ListAll(f.ctx, repository, "unconfirmed-delete/", deleteObject))
	runCommand(backupArguments...)
}
