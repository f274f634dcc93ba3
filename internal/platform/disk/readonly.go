package disk

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// readOnlyDirectory skips the syncs, and fails every change.
type readOnlyDirectory struct{ *Directory }

// GetReadOnlyFS returns an FS of d that changes nothing, and works on a read-only mount.
func (d *Directory) GetReadOnlyFS() FS { return readOnlyDirectory{d} }

func (d readOnlyDirectory) Open(name string, _ OpenFlags) (File, error) {
	file, err := os.Open(d.resolvePath(name))
	if err != nil {
		return nil, err
	}
	return readOnlyFile{systemFile{file}}, nil
}

func (d readOnlyDirectory) MakeDirectory(name string) error {
	_, err := os.Stat(d.resolvePath(name))
	return err
}

func (readOnlyDirectory) Rename(oldName, _ string) error {
	return &fs.PathError{Op: "rename", Path: oldName, Err: unix.EROFS}
}

func (readOnlyDirectory) Remove(name string) error {
	return &fs.PathError{Op: "remove", Path: name, Err: unix.EROFS}
}

func (readOnlyDirectory) SyncDirectory(string) error { return nil }

type readOnlyFile struct{ systemFile }

func (readOnlyFile) Sync() error { return nil }
