package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestClusterStartsFromABackupThatLacksAnIndexFile(t *testing.T) {
	const sessionCount = 30
	f := startFixture(t, "--flush-interval=1h")
	for index := range sessionCount {
		f.commitMessages(fmt.Sprint(index), "a")
	}
	f.flushAll()
	repositoryURL, restoredURL := f.formatStoreURL("qcommit/backups"), f.formatStoreURL("qcommit/restored")
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	repository, err := objstore.Open(f.ctx, repositoryURL, objstore.Options{})
	requireNoError(t, err)
	objects, _, err := repository.List(f.ctx, format.ObjectPrefix, "")
	requireNoError(t, err)
	isIndexPart := func(object objstore.ObjectInfo) bool { return strings.HasSuffix(object.Key, ".index0") }
	lostKey := objects[slices.IndexFunc(objects, isIndexPart)].Key
	requireNoError(t, repository.Delete(f.ctx, []string{lostKey}))

	arguments := []string{
		"backup", "restore", "--from", repositoryURL, "--backup=latest", "--to", restoredURL, "--drill",
	}
	_, err = f.RunCommand(f.ctx, arguments...)
	requireErrorText(t, err, lostKey)
	f.runCommand(append(arguments, "--allow-missing-data")...)
	restored := startCluster(t, devcluster.Options{
		StoreURL: restoredURL, InitArguments: []string{"--restore", "--allow-missing-data"},
	})
	lostID, _, _ := format.ParseObjectKey(lostKey)
	restoredCount := 0
	for index := range sessionCount {
		if id := fmt.Sprint(index); !lostID.Range.ContainsSession(keyspace.HashSessionID(id)) {
			restored.requireMessages(id, "a")
			restoredCount++
		}
	}
	if restoredCount < sessionCount/3 {
		t.Errorf("only %d of %d sessions are outside the range of %s", restoredCount, sessionCount, lostKey)
	}
	output := f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL, "--json")
	if !strings.Contains(string(output), fmt.Sprintf(`"repaired_keys":[%q]`, lostKey)) {
		t.Errorf("the next backup is %s; expected a repair of %s", output, lostKey)
	}
}
