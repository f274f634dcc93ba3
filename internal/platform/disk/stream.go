package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
)

const (
	// streamChunkSize bounds one write, so that a sync of another file waits behind little.
	streamChunkSize = 256 << 10
	// A footer is followed by its length and by the CRC-32 of both, with 4 little-endian bytes each.
	footerSuffixSize = 8
)

// ErrInvalidFooter is returned by ReadFooter for a file that is truncated or damaged.
var ErrInvalidFooter = errors.New("invalid footer")

// StreamWriter writes a new file with a footer sequentially. It bypasses the page cache, so that no large
// writeback delays the syncs of other files. A crash leaves the complete file or none, and possibly the file
// name + ".tmp". FinishFile returns the first error.
type StreamWriter struct {
	filesystem FS
	name       string
	// unfinishedName is the current name of the file, or "" once FinishFile has succeeded.
	unfinishedName string
	// file is nil if it could not be created, and after Close.
	file        File
	buffer      []byte
	writtenSize int64
	err         error
}

// NewStreamWriter starts the file name. The caller must call Close.
func NewStreamWriter(filesystem FS, name string) *StreamWriter {
	w := &StreamWriter{filesystem: filesystem, name: name, buffer: NewAlignedBuffer(BlockSize)[:0]}
	w.unfinishedName = name + ".tmp"
	w.err = filesystem.Remove(w.unfinishedName)
	if w.err == nil {
		w.file, w.err = filesystem.Open(w.unfinishedName, Create|Direct)
	}
	return w
}

// GetSize returns the number of appended bytes.
func (w *StreamWriter) GetSize() int64 { return w.writtenSize + int64(len(w.buffer)) }

// GetError returns the first error so far.
func (w *StreamWriter) GetError() error { return w.err }

// AppendBytes appends a copy of data.
func (w *StreamWriter) AppendBytes(data []byte) {
	for len(data) > 0 {
		count := min(len(data), cap(w.buffer)-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:count]...), data[count:]
		if len(w.buffer) == streamChunkSize {
			w.writeBuffer()
		} else if len(w.buffer) == cap(w.buffer) {
			w.buffer = append(NewAlignedBuffer(8 * len(w.buffer))[:0], w.buffer...)
		}
	}
}

func (w *StreamWriter) writeBuffer() {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.file.WriteAt(w.buffer, w.writtenSize)
	}
	w.writtenSize, w.buffer = w.GetSize(), w.buffer[:0]
}

// FinishFile appends zeros and footer, so that the file ends on a block boundary, and makes the file durable
// under its name. After an error, Close removes it.
func (w *StreamWriter) FinishFile(footer []byte) error {
	tail := binary.LittleEndian.AppendUint32(footer[:len(footer):len(footer)], uint32(len(footer)))
	tail = binary.LittleEndian.AppendUint32(tail, crc32.ChecksumIEEE(tail))
	endOffset := w.GetSize() + int64(len(tail))
	w.AppendBytes(make([]byte, AlignUp(endOffset)-endOffset))
	w.AppendBytes(tail)
	w.writeBuffer()
	if w.err != nil {
		return w.err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	if err := w.filesystem.Rename(w.unfinishedName, w.name); err != nil {
		return err
	}
	w.unfinishedName = w.name
	if err := w.filesystem.SyncDirectory(path.Dir(w.name)); err != nil {
		return err
	}
	w.unfinishedName = ""
	return nil
}

// Close removes an unfinished file. After an error, the file remains as after a crash.
func (w *StreamWriter) Close() error {
	if w.file == nil {
		return nil
	}
	_ = w.file.Close() // FinishFile has synced what is needed.
	w.file = nil
	if w.unfinishedName == "" {
		return nil
	}
	return w.filesystem.Remove(w.unfinishedName)
}

// ReadFooter returns the verified footer of a file that a StreamWriter has written.
func ReadFooter(filesystem FS, name string) ([]byte, error) {
	file, err := filesystem.Open(name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	readTail := func(length int64) ([]byte, error) {
		if length > size {
			return nil, fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrInvalidFooter, name, size, length)
		}
		tail := make([]byte, length)
		if count, err := file.ReadAt(tail, size-length); count < len(tail) {
			return nil, fmt.Errorf("read the footer of %s: %w", name, err)
		}
		return tail, nil
	}
	suffix, err := readTail(footerSuffixSize)
	if err != nil {
		return nil, err
	}
	tail, err := readTail(int64(binary.LittleEndian.Uint32(suffix)) + footerSuffixSize)
	if err != nil {
		return nil, err
	}
	checksumOffset := len(tail) - crc32.Size
	if crc32.ChecksumIEEE(tail[:checksumOffset]) != binary.LittleEndian.Uint32(tail[checksumOffset:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %s", ErrInvalidFooter, name)
	}
	return tail[:len(tail)-footerSuffixSize], nil
}
