package disk

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestLinkThatCannotBeRemovedIsPendingAndRetried(t *testing.T) {
	root := t.TempDir()
	directory, err := OpenDirectory(root)
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	filesystem := NewOverwritingFS(directory, slog.Default())
	defer filesystem.FinishOverwrites()
	var isHealthy atomic.Bool
	filesystem.removePath = func(path string) error {
		if !isHealthy.Load() {
			return unix.EIO
		}
		return os.Remove(path)
	}
	writeError := WriteFileAtomically(filesystem, "file", []byte("secret"))
	observer, err := os.Open(filepath.Join(root, "file"))
	if err = errors.Join(writeError, err); err != nil {
		t.Fatal(err)
	}
	defer observer.Close()
	// The failed replacement leaves a link, which the removal then takes for an operator's copy.
	if filesystem.Rename("missing", "file") == nil || filesystem.Remove("file") != nil {
		t.Fatal("expected a failed rename and a successful removal")
	}
	if !filesystem.HasPendingOverwrites() {
		t.Fatal("no overwrite is pending")
	}
	for isHealthy.Store(true); filesystem.HasPendingOverwrites(); {
		time.Sleep(time.Millisecond)
	}
	content := make([]byte, len("secret"))
	_, err = observer.ReadAt(content, 0)
	links, _ := filepath.Glob(filepath.Join(root, "removed-*"))
	if err != nil || !bytes.Equal(content, make([]byte, len(content))) || len(links) > 0 {
		t.Errorf("the content is %q with error %v, and the links %q remain; expected zeros", content, err, links)
	}
}
