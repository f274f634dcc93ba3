package disk_test

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

func TestRemovedFilesAreOverwritten(t *testing.T) {
	const name = "index/file"
	content := bytes.Repeat([]byte("message"), 50_000)
	zeros := make([]byte, len(content))
	requireContent := func(t *testing.T, file io.ReaderAt, expected []byte) {
		t.Helper()
		actual := make([]byte, len(expected))
		if _, err := file.ReadAt(actual, 0); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("read %.8q... with the error %v, expected %.8q...", actual, err, expected)
		}
	}
	waitForOverwrites := func(filesystem *disk.OverwritingFS) {
		for filesystem.HasPendingOverwrites() {
			time.Sleep(time.Millisecond)
		}
	}
	for testName, test := range map[string]struct {
		expected   []byte
		removeFile func(t *testing.T, filesystem *disk.OverwritingFS, root string)
	}{
		"directory": {zeros, func(t *testing.T, filesystem *disk.OverwritingFS, _ string) {
			requireSuccess(t, filesystem.Remove("index"))
		}},
		"replacement": {zeros, func(t *testing.T, filesystem *disk.OverwritingFS, _ string) {
			requireSuccess(t, disk.WriteFileAtomically(filesystem, name, []byte("new")))
		}},
		"failed replacement": {content, func(t *testing.T, filesystem *disk.OverwritingFS, _ string) {
			if filesystem.Rename("missing", name) == nil {
				t.Fatal("the rename of a missing file succeeded")
			}
		}},
		"hard link": {content, func(t *testing.T, filesystem *disk.OverwritingFS, root string) {
			requireSuccess(t, os.Link(filepath.Join(root, name), filepath.Join(root, "copy")), filesystem.Remove(name))
		}},
		"open file": {zeros, func(t *testing.T, filesystem *disk.OverwritingFS, _ string) {
			file, err := filesystem.Open(name, 0)
			requireSuccess(t, err, filesystem.Remove(name))
			waitForOverwrites(filesystem)
			requireContent(t, file, content)
			requireSuccess(t, file.Close())
		}},
		"open file at the shutdown": {zeros, func(t *testing.T, filesystem *disk.OverwritingFS, _ string) {
			file, err := filesystem.Open(name, 0)
			requireSuccess(t, err, filesystem.Remove(name))
			t.Cleanup(func() { requireSuccess(t, file.Close()) })
			filesystem.FinishOverwrites()
		}},
	} {
		t.Run(testName, func(t *testing.T) {
			root := t.TempDir()
			directory, err := disk.OpenDirectory(root)
			requireSuccess(t, err)
			defer directory.Close()
			filesystem := disk.NewOverwritingFS(directory, slog.Default())
			requireSuccess(t, filesystem.MakeDirectory("index"), disk.WriteFileAtomically(filesystem, name, content))
			// The FS does not know this handle, so it shows what the file's blocks hold when they are freed.
			observer, err := os.Open(filepath.Join(root, name))
			requireSuccess(t, err)
			defer observer.Close()
			test.removeFile(t, filesystem, root)
			waitForOverwrites(filesystem)
			requireContent(t, observer, test.expected)
		})
	}
}

// The file is open at the crash, so its overwrite has not started.
func TestNextStartOverwritesFilesThatWereRemovedBeforeACrash(t *testing.T) {
	const name = "file"
	content := bytes.Repeat([]byte("message"), 50_000)
	for testName, test := range map[string]struct{ isReplaced, hasOtherLink bool }{
		"removal": {}, "replacement": {isReplaced: true}, "removal that the crash has undone": {hasOtherLink: true},
	} {
		t.Run(testName, func(t *testing.T) {
			root := t.TempDir()
			directory, err := disk.OpenDirectory(root)
			requireSuccess(t, err)
			defer directory.Close()
			crashed := disk.NewOverwritingFS(directory, slog.Default())
			requireSuccess(t, disk.WriteFileAtomically(crashed, name, content))
			file, err := crashed.Open(name, 0)
			requireSuccess(t, err)
			defer crashed.FinishOverwrites()
			defer file.Close()
			if test.isReplaced {
				requireSuccess(t, disk.WriteFileAtomically(crashed, name, []byte("new")))
			} else {
				requireSuccess(t, crashed.Remove(name))
			}
			listLinks := func() []string {
				paths, err := filepath.Glob(filepath.Join(root, "removed-*"))
				requireSuccess(t, err)
				return paths
			}
			expected := make([]byte, len(content))
			for _, path := range listLinks() {
				if test.hasOtherLink {
					requireSuccess(t, os.Link(path, filepath.Join(root, name)))
					expected = content
				}
			}
			disk.NewOverwritingFS(directory, slog.Default()).FinishOverwrites()
			actual := make([]byte, len(content))
			if _, err := file.ReadAt(actual, 0); err != nil || !bytes.Equal(actual, expected) || listLinks() != nil {
				t.Errorf("read %.8q... with the error %v and the links %q, expected %.8q... and no link",
					actual, err, listLinks(), expected)
			}
		})
	}
}
