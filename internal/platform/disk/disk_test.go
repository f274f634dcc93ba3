package disk_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
)

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// TestContract runs the same checks on both implementations.
func TestContract(t *testing.T) {
	directory, err := disk.OpenDirectory(filepath.Join(t.TempDir(), "new", "data"))
	requireSuccess(t, err)
	defer directory.Close()
	for name, filesystem := range map[string]disk.FS{"system": directory, "memory": memdisk.New(memdisk.Options{})} {
		t.Run(name, func(t *testing.T) {
			checkNamespace(t, filesystem)
			checkDirectFile(t, filesystem)
		})
	}
}

func checkNamespace(t *testing.T, filesystem disk.FS) {
	requireSuccess(t, filesystem.MakeDirectory("a/b"), filesystem.MakeDirectory("a"),
		disk.WriteFileAtomically(filesystem, "a/old", []byte("long content")), disk.WriteFileAtomically(filesystem,
			"a/old", []byte("short")),
		filesystem.Rename("a/old", "a/new"), filesystem.SyncDirectory("."))
	names, listErr := filesystem.List("a")
	content, readErr := disk.ReadFile(filesystem, "a/new")
	requireSuccess(t, listErr, readErr)
	if !slices.Equal(names, []string{"b", "new"}) || string(content) != "short" {
		t.Fatalf("names %q and content %q, expected [b new] and short", names, content)
	}
	requireSuccess(t, filesystem.Remove("a"), filesystem.Remove("a"))
	if _, err := disk.ReadFile(filesystem, "a/new"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("reading a removed file returned %v, expected fs.ErrNotExist", err)
	}
	if freeBytes, err := filesystem.GetFreeBytes(); freeBytes <= 0 || err != nil {
		t.Fatalf("GetFreeBytes returned %d and %v", freeBytes, err)
	}
}

func checkDirectFile(t *testing.T, filesystem disk.FS) {
	file, err := filesystem.Open("direct", disk.Create|disk.Direct)
	requireSuccess(t, err)
	defer file.Close()
	written, read := disk.NewAlignedBuffer(disk.BlockSize), disk.NewAlignedBuffer(3*disk.BlockSize)
	copy(written, "second block")
	_, err = file.WriteAt(written, disk.BlockSize)
	requireSuccess(t, err, file.Sync(), filesystem.Remove("direct"))
	count, err := file.ReadAt(read, 0)
	expected := append(make([]byte, disk.BlockSize), written...)
	if !errors.Is(err, io.EOF) || !bytes.Equal(read[:count], expected) {
		t.Fatalf("read %d bytes with error %v, expected a block of zeros, the written block and io.EOF", count, err)
	}
}

func TestOpenDirectoryRefusesSecondUserAndFile(t *testing.T) {
	path := t.TempDir()
	first, err := disk.OpenDirectory(path)
	requireSuccess(t, err)
	if _, err := disk.OpenDirectory(path); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("the second OpenDirectory returned %v, expected ErrLocked", err)
	}
	requireSuccess(t, first.Close())
	second, err := disk.OpenDirectory(path)
	requireSuccess(t, err)
	requireSuccess(t, second.Close(), os.WriteFile(filepath.Join(path, "file"), nil, 0o600))
	if _, err := disk.OpenDirectory(filepath.Join(path, "file")); !errors.Is(err, syscall.ENOTDIR) {
		t.Fatalf("OpenDirectory of a file returned %v, expected ENOTDIR", err)
	}
}

func TestAtomicWriteSurvivesCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(50) {
		for n, isComplete := 1, false; !isComplete; n++ {
			device := memdisk.New(memdisk.Options{Seed: seed})
			requireSuccess(t, disk.WriteFileAtomically(device, "file", []byte("old")))
			device.CrashAtOperation(n)
			isComplete = disk.WriteFileAtomically(device.Mount(), "file", []byte("newer")) == nil
			device.CrashAtOperation(0)
			device.Crash()
			content, err := disk.ReadFile(device, "file")
			if string(content) != "newer" && (isComplete || string(content) != "old") {
				t.Fatalf("seed %d, operation %d: content %q and error %v", seed, n, content, err)
			}
		}
	}
}
