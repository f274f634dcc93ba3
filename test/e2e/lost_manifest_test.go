package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// In a twoFlushFixture, the second flush of the first partition has changed the sessions continued and deleted.
type twoFlushFixture struct {
	*fixture
	continued, deleted string
	firstManifest      *format.Manifest
	firstKeys          []string
}

func startFixtureWithTwoFlushes(t *testing.T) *twoFlushFixture {
	f := &twoFlushFixture{
		fixture:   startFixture(t, "--flush-interval=1h"),
		continued: findIDInFirstPartition("continued"), deleted: findIDInFirstPartition("deleted"),
	}
	for _, id := range []string{f.continued, f.deleted, findIDInFirstPartition("intact"), "other partition"} {
		f.commitMessages(id, "a")
	}
	f.flushAll()
	store, keys := f.listStoreKeys()
	manifests, err := bucket.LoadManifests(f.ctx, store, keyspace.AllHashes)
	requireNoError(t, err)
	f.firstManifest, f.firstKeys = manifests[0], keys
	f.commitMessages(f.continued, "b")
	f.deleteSession(f.deleted)
	f.flushAll()
	return f
}

func (f *twoFlushFixture) revertManifests() {
	f.deleteManifestsOfFirstPartition()
	store, _ := f.listStoreKeys()
	requireNoError(f.t, bucket.PublishManifest(f.ctx, store, f.firstManifest))
}

// deleteDataOfSecondFlush includes the uploads that an election has interrupted, because a restore would adopt them.
func (f *twoFlushFixture) deleteDataOfSecondFlush() {
	store, keys := f.listStoreKeys()
	isOtherKey := func(key string) bool {
		return !strings.HasPrefix(key, format.ObjectPrefix+"0000000000000000") || !strings.HasSuffix(key, ".data") ||
			slices.Contains(f.firstKeys, key)
	}
	requireNoError(f.t, store.Delete(f.ctx, slices.DeleteFunc(keys, isOtherKey)))
}

func (f *fixture) deleteManifestsOfFirstPartition() {
	store, keys := f.listStoreKeys()
	isOtherKey := func(key string) bool {
		return !strings.HasPrefix(key, format.ManifestPrefix+"0000000000000000") &&
			!strings.HasPrefix(key, bucket.ManifestCopyPrefix+"0000000000000000")
	}
	requireNoError(f.t, store.Delete(f.ctx, slices.DeleteFunc(keys, isOtherKey)))
}

func TestEveryReaderReportsTheLossOfTheNewestManifest(t *testing.T) {
	f := startFixtureWithTwoFlushes(t)
	f.KillNodes()
	f.revertManifests()
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start())
	}
	const cause = "the newest manifest is lost, or a flush did not finish, so 2 sessions"
	requireReport := func(isFailure bool, expectedTexts []string, arguments ...string) {
		output, err := f.RunCommand(f.ctx, arguments...)
		report := fmt.Sprint(string(output), err)
		isAbsent := func(text string) bool { return !strings.Contains(report, text) }
		if (err != nil) != isFailure || slices.ContainsFunc(expectedTexts, isAbsent) {
			t.Errorf("%s = %s, %v; expected %q, and failure = %t", arguments[0], output, err, expectedTexts, isFailure)
		}
	}
	names := []string{
		cause, fmt.Sprintf("outdated session %q", f.continued), fmt.Sprintf("outdated session %q", f.deleted),
	}
	backupURL := f.formatStoreURL("qcommit/backups")
	var commands sync.WaitGroup // Each waits for a publication.
	commands.Go(func() { requireReport(true, names, "verify", "--store", f.StoreURL) })
	commands.Go(func() { requireReport(true, names, "export", "--store", f.StoreURL) })
	commands.Go(func() { requireReport(false, []string{"intact"}, "export", "--store", f.StoreURL, "--prefix=intact") })
	commands.Go(func() { requireReport(true, []string{cause}, "backup", "--store", f.StoreURL, "--to", backupURL) })
	commands.Wait()
	for _, name := range []string{"verify", "export"} {
		requireReport(true, []string{cause}, name, "--store", backupURL, "--backup=latest")
	}
	requireReport(true, []string{cause, "--allow-missing-data"},
		"backup", "restore", "--from", backupURL, "--backup=latest", "--to", f.formatStoreURL("qcommit/restored"))
	restore := []string{"init", "--restore", "--json", "--endpoints", strings.Join(f.GetEndpoints(), ",")}
	// Without its data object, the restore cannot adopt the flush.
	f.deleteDataOfSecondFlush()
	_, keys := f.listStoreKeys()
	requireReport(true, []string{cause, "--discard-unpublished"}, append(restore, "--force")...)
	_, remainingKeys := f.listStoreKeys()
	if !slices.Equal(remainingKeys, keys) {
		t.Errorf("after the refusal, the store has the keys %q; expected %q", remainingKeys, keys)
	}
	requireReport(false, []string{cause, f.continued, f.deleted}, append(restore, "--discard-unpublished")...)
	f.requireMessages(f.continued, "a")
	f.requireMessages("other partition", "a")
	f.runCommand("verify", "--store", f.StoreURL)
	requireReport(true, []string{cause, "1 sessions created"}, "backup", "restore-sessions", "--from", backupURL,
		"--backup=latest", "--session", f.deleted, "--add-prefix=copy/", "--endpoints", f.GetEndpoints()[0])
}

func TestRestoreAdoptsAFlushWithoutManifest(t *testing.T) {
	f := startFixtureWithTwoFlushes(t)
	f.KillNodes()
	f.revertManifests()
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start())
	}
	f.runCommand("init", "--restore", "--endpoints", strings.Join(f.GetEndpoints(), ","))
	f.requireMessages(f.continued, "a", "b")
	f.requireMissing(f.deleted)
}

func TestRecoverFromBucketPublishesALostManifestAgain(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"newest", "all"} {
		t.Run(loss, func(t *testing.T) {
			f := startFixtureWithTwoFlushes(t)
			if loss == "all" {
				f.deleteManifestsOfFirstPartition()
			} else {
				f.revertManifests()
			}
			requireNoError(t, f.runRecover("--from-bucket", "--force", "--allow-missing-data"))
			f.requireMessages(f.continued, "a", "b")
			f.requireMissing(f.deleted)
		})
	}
}

func TestRecoverFromBucketWithoutManifestAndQuorumSavesOtherPartitions(t *testing.T) {
	f := startFixtureWithTwoFlushes(t)
	f.KillNodes()
	f.deleteManifestsOfFirstPartition()
	requireNoError(t, f.Nodes[1].RemoveData(), f.Nodes[2].RemoveData())
	for _, node := range f.Nodes {
		requireNoError(t, node.Start())
	}
	f.waitForAdvice("qcommit recover")
	requireErrorText(t, f.runRecover("--from-bucket", "--force"), "--allow-missing-data")
	requireNoError(t, f.runRecover("--from-bucket", "--force", "--allow-missing-data"))
	f.requireMessages("other partition", "a")
	f.requireMissing(f.continued)
}

// The copy proves that the flush was published, so --discard-unpublished must not undo its delete.
func TestRestoreUsesManifestCopyThatNamesAMissingObject(t *testing.T) {
	f := startFixtureWithTwoFlushes(t)
	f.KillNodes()
	store, _ := f.listStoreKeys()
	manifests, err := bucket.LoadManifests(f.ctx, store, keyspace.AllHashes)
	requireNoError(t, err)
	f.revertManifests()
	f.deleteDataOfSecondFlush()
	requireNoError(t, bucket.WriteManifestCopy(f.ctx, store, manifests[0]))
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start())
	}
	endpoints := "--endpoints=" + strings.Join(f.GetEndpoints(), ",")
	_, err = f.RunCommand(f.ctx, "init", "--restore", "--discard-unpublished", endpoints)
	requireErrorText(t, err, "--allow-missing-data")
	output := f.runCommand("init", "--restore", "--allow-missing-data", "--json", endpoints)
	if !strings.Contains(string(output), "1 data objects are missing") {
		t.Errorf("init printed %s; expected a warning of the missing object", output)
	}
	listed := string(f.runCommand("list", endpoints))
	if strings.Contains(listed, f.deleted) || !strings.Contains(listed, "other partition") {
		t.Errorf("the restored cluster lists %s; expected all sessions except %q", listed, f.deleted)
	}
}
