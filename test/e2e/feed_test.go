package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

type exportedSession struct {
	version  uint64
	metadata string
	messages map[uint64]string
}

// applyRecords returns the sessions after the lines of a feed or of a plain export.
func applyRecords(t *testing.T, lines []byte) map[string]exportedSession {
	sessions := map[string]exportedSession{}
	for line := range bytes.Lines(lines) {
		var record struct {
			Type       string            `json:"type"`
			SessionID  string            `json:"session_id"`
			Version    uint64            `json:"version"`
			FirstIndex uint64            `json:"first_index"`
			TrimBefore uint64            `json:"trim_before"`
			Messages   []json.RawMessage `json:"messages"`
			Metadata   json.RawMessage   `json:"metadata"`
		}
		requireNoError(t, json.Unmarshal(line, &record))
		if record.Type == "delete" {
			delete(sessions, record.SessionID)
			continue
		}
		messages := sessions[record.SessionID].messages
		if messages == nil {
			messages = map[uint64]string{}
		}
		maps.DeleteFunc(messages, func(index uint64, _ string) bool {
			return index < record.TrimBefore || index >= record.FirstIndex
		})
		for offset, message := range record.Messages {
			messages[record.FirstIndex+uint64(offset)] = string(message)
		}
		sessions[record.SessionID] = exportedSession{record.Version, string(record.Metadata), messages}
	}
	return sessions
}

// waitForFeed waits until the batches in directory give the same sessions as a plain export.
func (f *fixture) waitForFeed(directory string) {
	f.t.Helper()
	f.flushAll()
	expected := applyRecords(f.t, f.runCommand("export", "--store", f.StoreURL))
	waitUntil(f.ctx, f.t, func() error {
		paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
		requireNoError(f.t, err)
		var lines []byte
		for _, path := range paths {
			batch, err := os.ReadFile(path)
			requireNoError(f.t, err)
			lines = append(lines, batch...)
		}
		if actual := applyRecords(f.t, lines); !reflect.DeepEqual(actual, expected) {
			return fmt.Errorf("the feed's %d sessions differ from the export's %d", len(actual), len(expected))
		}
		return nil
	})
}

func (f *fixture) hasManifest(isSelected func(*format.Manifest) bool) bool {
	store, err := f.OpenStore(f.ctx)
	requireNoError(f.t, err)
	manifests, err := bucket.LoadManifests(f.ctx, store, keyspace.AllHashes)
	requireNoError(f.t, err)
	return slices.ContainsFunc(manifests, isSelected)
}

func (f *fixture) waitForDroppedTombstone(sessionID string) {
	f.flushAll()
	hasTombstone := func(manifest *format.Manifest) bool {
		return keyspace.GetRange(manifest).ContainsSession(keyspace.HashSessionID(sessionID)) &&
			slices.ContainsFunc(manifest.Runs, func(run *formatpb.Run) bool { return run.OldestRemovalTime != 0 })
	}
	waitUntil(f.ctx, f.t, func() error {
		if f.hasManifest(hasTombstone) {
			return fmt.Errorf("the partition of %q has a run with removals", sessionID)
		}
		return nil
	})
}

func TestFeedFollowsTheClusterThroughSplitKillsAndErasure(t *testing.T) {
	f := startFixture(t, "--flush-interval=500ms", "--erase-deadline=20s")
	directory, cursorPath := t.TempDir(), filepath.Join(t.TempDir(), "cursor")
	startFeed := func() *exec.Cmd {
		command := exec.CommandContext(f.ctx, executable, "export", "--store", f.StoreURL, "--cursor-file", cursorPath,
			"--output-dir", directory, "--follow", "--poll-interval=100ms", "--last-batch=0")
		command.Stderr = t.Output()
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
		return command
	}
	feed := startFeed()
	for _, id := range []string{"trimmed", "replaced", "deleted", "erased"} {
		f.commitMessages(id, "1", "2", "3")
		f.flushAll()
		f.commitMessages(id, "4")
	}
	f.waitForFeed(directory)
	if f.hasManifest(func(manifest *format.Manifest) bool { return !format.HasAllChangesAfter(manifest, 0) }) {
		t.Error("the runs of a partition have a gap in their versions before any delete")
	}

	load := f.startLoad(bench.Options{})
	f.commitRequest(&client.CommitRequest{SessionId: "trimmed", TrimBefore: new(uint64(2))})
	f.runCommand("split", "--endpoints", f.Nodes[0].GRPCAddress, "--session=erased")
	load.waitForCommits()
	requireNoError(t, feed.Process.Kill())
	requireErrorText(t, feed.Wait(), "killed")
	f.deleteSession("erased")
	load.finishAndVerify()
	f.waitForDroppedTombstone("erased")

	feed = startFeed()
	f.restartAllNodes()
	f.commitRequest(&client.CommitRequest{
		SessionId: "replaced", TruncateFrom: new(uint64(1)), Messages: convertMessages("5"),
	})
	f.commitRequest(&client.CommitRequest{SessionId: "trimmed", Metadata: []byte(`{"title":"a"}`)})
	f.deleteSession("deleted")
	f.waitForFeed(directory)
	requireNoError(t, feed.Process.Signal(syscall.SIGTERM), feed.Wait())
}
