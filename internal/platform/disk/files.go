package disk

import (
	"errors"
	"fmt"
	"path"
	"unsafe"
)

// WriteFileAtomically replaces the content of name durably. A crash leaves the old or the new
// content, and possibly the file name + ".tmp".
func WriteFileAtomically(filesystem FS, name string, data []byte) error {
	temporaryName := name + ".tmp"
	if err := filesystem.Remove(temporaryName); err != nil {
		return err
	}
	file, err := filesystem.Open(temporaryName, Create)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, filesystem.Remove(temporaryName))
	}
	if err := filesystem.Rename(temporaryName, name); err != nil {
		return err
	}
	return filesystem.SyncDirectory(path.Dir(name))
}

// ReadFile returns the content of name.
func ReadFile(filesystem FS, name string) ([]byte, error) {
	file, err := filesystem.Open(name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, fmt.Errorf("read %d bytes of %q: %w", size, name, err)
	}
	return data, nil
}

// NewAlignedBuffer returns size zero bytes whose address is a multiple of BlockSize.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[start : start+size : start+size]
}

// AlignDown rounds offset down to a multiple of BlockSize.
func AlignDown(offset int64) int64 { return offset &^ (BlockSize - 1) }

// AlignUp rounds offset up to a multiple of BlockSize.
func AlignUp(offset int64) int64 { return AlignDown(offset + BlockSize - 1) }
