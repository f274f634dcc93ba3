// Package disk abstracts one node's data directory, so that tests can crash it and inject faults.
package disk

import "io"

// OpenFlags select the behavior of FS.Open.
type OpenFlags int

// BlockSize is the alignment of buffers, offsets and lengths for a file opened with Direct.
const BlockSize = 4096

// The flags of FS.Open. Every file is opened for reading and writing.
const (
	// Create creates the file if it does not exist.
	Create OpenFlags = 1 << iota
	// Direct bypasses the page cache. It does not replace Sync.
	Direct
)

// FS is a directory tree. Names are slash-separated and relative to its root. Errors match
// fs.ErrNotExist and syscall.ENOSPC through errors.Is. All methods are safe for concurrent use.
// In a simulation only File.WriteAt, File.Sync and SyncDirectory block.
type FS interface {
	Open(name string, flags OpenFlags) (File, error)
	// MakeDirectory creates a directory durably. It succeeds if the directory exists.
	MakeDirectory(name string) error
	// List returns the sorted names of the entries of a directory.
	List(directory string) ([]string, error)
	Rename(oldName, newName string) error
	// Remove removes a file, or a directory with its content.
	Remove(name string) error
	// SyncDirectory makes earlier creations, renames and removals in directory durable.
	SyncDirectory(directory string) error
	// GetFreeBytes returns the space that is available for new data.
	GetFreeBytes() (int64, error)
}

// File is an open file. It stays readable after it is removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes all earlier writes and the file size durable.
	Sync() error
	GetSize() (int64, error)
}
