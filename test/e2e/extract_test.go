package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
)

func TestExtractListsNoRemovalThatUndoesFlushedCommits(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h")
	f.commitMessages("outdated", "question", "answer")
	f.commitMessages("deleted", "a")
	f.flushAll()
	f.Store.Pause() // No flush, not even that of a split, releases the removals.
	f.commitRequest(&client.CommitRequest{SessionId: "outdated", TruncateFrom: new(uint64(1))})
	f.deleteSession("deleted")
	f.KillNodes()
	f.Store.Resume()
	arguments := []string{"extract"}
	for _, node := range f.Nodes {
		path := filepath.Join(t.TempDir(), "abandoned-wal-0123456789abcdef-0123456789abcdef")
		requireNoError(t, os.CopyFS(path, os.DirFS(filepath.Join(node.DataDirectory, "wal"))), node.Start())
		arguments = append(arguments, path)
	}
	requireNoError(t, f.WaitUntilReady(f.ctx))
	f.commitMessages("outdated", "later")
	f.flushAll()
	for _, test := range []struct{ flags, expected []string }{
		{nil, []string{"repeat the command with --store"}},
		{[]string{"--store", f.StoreURL}, []string{`skipped session "outdated"`, `"session_id":"deleted"}`}},
	} {
		output, err := exec.CommandContext(f.ctx, executable, append(arguments, test.flags...)...).CombinedOutput()
		if err == nil || strings.Contains(string(output), "truncate_from") {
			t.Fatalf("extract %v = %s, %v; expected an error and no truncation", test.flags, output, err)
		}
		for _, text := range test.expected {
			requireSubstring(t, string(output), text)
		}
	}
}
