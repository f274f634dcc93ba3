package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/test/keysearch"
)

// findFiles returns the files of the nodes and the store that contain one of markers.
func (f *fixture) findFiles(markers ...string) (paths []string) {
	f.t.Helper()
	requireNoError(
		f.t, filepath.WalkDir(filepath.Dir(f.Store.Directory), func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() {
				content, err = os.ReadFile(path)
			}
			for _, marker := range markers {
				// A part of the marker, because a record may be split at a block boundary.
				size := min(32, len(marker))
				if bytes.Contains(content, []byte(marker[:size])) ||
					bytes.Contains(content, []byte(marker[len(marker)-size:])) {
					paths = append(paths, path)
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	return paths
}

// waitForCopies shows that findFiles can find marker before its removal.
func (f *fixture) waitForCopies(marker string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		if paths := f.findFiles(marker); len(paths) < 3 {
			return fmt.Errorf("the scan finds the live marker in %v; expected 3 files", paths)
		}
		return nil
	})
}

func (f *fixture) findKey(sessionID, message string) string {
	return string(keysearch.FindKey(filepath.Dir(f.Store.Directory), sessionID, []byte(message)))
}

// commitAndMerge returns the key of the first of messages, once that is in an encrypted object.
func (f *fixture) commitAndMerge(sessionID string, messages ...string) (key string) {
	f.commitMessages(sessionID, messages...)
	waitUntil(f.ctx, f.t, func() error {
		key = f.findKey(sessionID, messages[0])
		if key != "" {
			return nil
		}
		for index := range 20 {
			f.commitMessages(fmt.Sprint("merged", index), newRandomText(500))
		}
		f.flushAll()
		return fmt.Errorf("no key decrypts the live message of %s", sessionID)
	})
	return key
}

func TestRemovedBytesAreErasedWithinDeadline(t *testing.T) {
	const deadline = 20 * time.Second
	f := startFixture(t, "--erase-deadline="+deadline.String(), "--flush-interval=1s")
	deleted := newRandomText(500)
	trimmed := newRandomText(500)
	truncated := newRandomText(500)
	unflushed := newRandomText(500)
	kept := newRandomText(500)
	encrypted := newRandomText(500)
	deletedKey := f.commitAndMerge("encrypted/whole", encrypted)
	trimmedKey := f.commitAndMerge("encrypted/part", encrypted, kept)
	f.Store.Pause() // After a flush, the logs drop the messages and a merge can encrypt them.
	f.commitMessages("deleted", deleted)
	f.commitMessages("edited", trimmed, kept, truncated)
	for _, marker := range []string{deleted, trimmed, truncated} {
		f.waitForCopies(marker)
	}
	f.Store.Resume()
	for index := range 20 {
		f.commitMessages(fmt.Sprint("neighbor", index), kept)
	}
	f.flushAll()
	f.requireMessages("edited", trimmed, kept, truncated)
	f.commitMessages("deleted", unflushed)
	f.deleteSession("deleted")
	f.commitRequest(&client.CommitRequest{
		SessionId: "edited", TrimBefore: new(uint64(1)), TruncateFrom: new(uint64(2)),
	})
	f.deleteSession("encrypted/whole")
	f.commitRequest(&client.CommitRequest{SessionId: "encrypted/part", TrimBefore: new(uint64(1))})
	time.Sleep(deadline)
	if paths := f.findFiles(deleted, trimmed, truncated, unflushed, encrypted, deletedKey, trimmedKey); len(paths) > 0 {
		t.Fatalf("removed messages or their keys remain after %v in %v", deadline, paths)
	}
	for _, sessionID := range []string{"encrypted/whole", "encrypted/part"} {
		if f.findKey(sessionID, encrypted) != "" {
			t.Fatalf("a key decrypts the removed message of %s after %v", sessionID, deadline)
		}
	}
	f.restartAllNodes()
	f.requireMessages("encrypted/part", kept)
	f.requireMissing("deleted")
	f.requireMessages("edited", kept)
	f.requireMessages("neighbor0", kept)
}

func TestRetentionDeletesOnlyIdleSessions(t *testing.T) {
	const retention = 5 * time.Second
	f := startFixture(t, "--retention="+retention.String(), "--flush-interval=500ms")
	f.commitMessages("active", "first")
	commitTime := time.Now()
	f.commitMessages("idle", "a")
	waitUntil(f.ctx, t, func() error {
		f.commitMessages("active", "next")
		state, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: "idle"})
		if !errors.Is(err, client.ErrNotFound) {
			return errors.Join(fmt.Errorf("the idle session has state %v", state), err)
		}
		return nil
	})
	if age := time.Since(commitTime); age < retention {
		t.Errorf("the idle session was deleted after %v; expected at least %v", age, retention)
	}
	f.requireRead(&client.ReadRequest{SessionId: "active", Limit: 1}, "first")
}
