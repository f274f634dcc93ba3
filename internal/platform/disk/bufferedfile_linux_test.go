package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writebackErrorFile reports its error to one Sync, as Linux does.
type writebackErrorFile struct {
	File
	err error
}

func (f *writebackErrorFile) Sync() (err error) {
	err, f.err = f.err, nil
	return err
}

func TestEverySyncFailsAfterAWritebackError(t *testing.T) {
	file := &bufferedFile{File: &writebackErrorFile{err: unix.EIO}}
	for index := range 2 {
		if err := file.Sync(); !errors.Is(err, unix.EIO) {
			t.Errorf("sync %d returned %v, expected EIO", index, err)
		}
	}
}

// isPageEvicted reports whether evict removes a written page from the page cache. Eviction skips a busy page, so it has
// several attempts.
func isPageEvicted(t *testing.T, evict func(*os.File) error) bool {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, BlockSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(mapping) }()
	for range 10 {
		_, err := file.WriteAt(make([]byte, BlockSize), 0)
		if err := errors.Join(err, evict(file)); err != nil {
			t.Fatal(err)
		}
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE,
			uintptr(unsafe.Pointer(&mapping[0])), BlockSize, uintptr(unsafe.Pointer(&residency)))
		if errno == 0 && residency&1 == 0 {
			return true
		}
	}
	return false
}

func TestBufferedFileIgnoresThePagesOfAnEarlierProcess(t *testing.T) {
	if !isPageEvicted(t, func(file *os.File) error {
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}) {
		t.Skip("the filesystem does not show the eviction of a page")
	}
	if !isPageEvicted(t, func(file *os.File) error {
		_, err := newBufferedFile(file)
		return err
	}) {
		t.Error("the page is still cached after newBufferedFile")
	}
}
