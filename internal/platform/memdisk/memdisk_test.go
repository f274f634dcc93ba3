package memdisk

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/simsched"
)

func createFile(t *testing.T, device *Disk, content []byte) disk.File {
	t.Helper()
	writeErr := disk.WriteFileAtomically(device, "file", content)
	file, err := device.Open("file", 0)
	if err = errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	return file
}

func readContent(t *testing.T, device *Disk) []byte {
	t.Helper()
	content, err := disk.ReadFile(device, "file")
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// crashAfterOverwrite overwrites blocks 1 and 2 of three, creates a file and crashes. It returns the
// number of new bytes in each block and the number of files.
func crashAfterOverwrite(t *testing.T, seed uint64) (newByteCounts [3]int, fileCount int) {
	device := New(Options{Seed: seed})
	file := createFile(t, device, bytes.Repeat([]byte("o"), 3*disk.BlockSize))
	_, writeErr := file.WriteAt(bytes.Repeat([]byte("n"), 2*disk.BlockSize), disk.BlockSize)
	_, err := device.Open("unsynced", disk.Create)
	if err = errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	device.Crash()
	for offset, value := range readContent(t, device) {
		if value != 'o' {
			newByteCounts[offset/disk.BlockSize]++
		}
	}
	return newByteCounts, len(device.ListFiles())
}

func TestCrashDropsTearsAndReordersOnlyUnsyncedChanges(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		counts, fileCount := crashAfterOverwrite(t, seed)
		if repeated, _ := crashAfterOverwrite(t, seed); repeated != counts || counts[0] != 0 {
			t.Fatalf("seed %d: new bytes per block %v and then %v, expected equal counts and none in block 0",
				seed, counts, repeated)
		}
		outcomes[fmt.Sprint(counts[1:])], outcomes[fmt.Sprint(fileCount, " files")] = true, true
		outcomes["torn"] = outcomes["torn"] || counts[1]%512 != 0
	}
	for _, expected := range []string{"[0 0]", "[0 4096]", "[4096 0]", "[4096 4096]", "torn", "1 files", "2 files"} {
		if !outcomes[expected] {
			t.Errorf("no seed gave the outcome %q", expected)
		}
	}
}

func TestCrashInvalidatesFilesAndMounts(t *testing.T) {
	device := New(Options{})
	file, mounted := createFile(t, device, nil), device.Mount()
	device.Crash()
	syncErr, removeErr := file.Sync(), mounted.Remove("file")
	if !errors.Is(syncErr, ErrCrashed) || !errors.Is(removeErr, ErrCrashed) {
		t.Fatalf("errors %v and %v, expected ErrCrashed", syncErr, removeErr)
	}
}

func TestSyncDoesNotCoverLaterWrite(t *testing.T) {
	err := simsched.New(1).Run(time.Hour, func(main *simsched.Process) {
		device := New(Options{Runtime: main, SyncLatency: time.Second})
		opened := createFile(t, device, []byte("old"))
		main.Go(func() { _, _ = opened.WriteAt([]byte("new"), 0) }) // runs once Sync blocks
		if err := opened.Sync(); err != nil || len(opened.(*file).node.unsynced) != 1 {
			t.Errorf("Sync returned %v, expected the concurrent write to stay unsynced", err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestCloneIsIndependentOfBitFlip(t *testing.T) {
	device := New(Options{})
	createFile(t, device, []byte{0, 0})
	clone := device.Clone()
	if err := device.FlipBit("file", 9); err != nil {
		t.Fatal(err)
	}
	device.Crash()
	flipped, cloned := readContent(t, device), readContent(t, clone)
	if !bytes.Equal(flipped, []byte{0, 2}) || !bytes.Equal(cloned, []byte{0, 0}) {
		t.Fatalf("contents %v and %v, expected [0 2] and [0 0]", flipped, cloned)
	}
}

func TestFullDiskAllowsOverwritesOnly(t *testing.T) {
	device := New(Options{Capacity: 2 * disk.BlockSize})
	file := createFile(t, device, nil)
	if count, err := file.WriteAt(make([]byte, 3*disk.BlockSize), 0); count != 2*disk.BlockSize ||
		!errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("wrote %d bytes with error %v, expected two blocks and ENOSPC", count, err)
	}
	if _, err := file.WriteAt([]byte("overwrite"), 10); err != nil {
		t.Fatal(err)
	}
}
