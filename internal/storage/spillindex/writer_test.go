package spillindex

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// failingFS fails every rename, and every removal after one.
type failingFS struct {
	disk.FS
	hasFailed bool
}

func (f *failingFS) Rename(string, string) error {
	f.hasFailed = true
	return syscall.EIO
}

func (f *failingFS) Remove(name string) error {
	if f.hasFailed {
		return syscall.EIO
	}
	return f.FS.Remove(name)
}

func TestUnremovableUnfinishedTableStopsTheNode(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var failure error
	store, _, err := Open(Options{
		Runtime: sched.NewSystemRuntime(), FS: &failingFS{FS: directory}, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { failure = err },
	})
	if err != nil {
		t.Fatal(err)
	}
	writer := store.NewWriter(t.Context(), &spillpb.SpillFooter{}, 0, 0)
	if _, err := writer.FinishTable(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("FinishTable returned %v, expected EIO", err)
	}
	writer.Close()
	if !errors.Is(failure, syscall.EIO) {
		t.Errorf("the node's failure is %v, expected EIO", failure)
	}
}
