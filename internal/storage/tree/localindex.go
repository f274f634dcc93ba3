package tree

import (
	"errors"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ErrIndexClosed is returned by the readers of a LocalIndex after Close. The caller takes a new snapshot.
var ErrIndexClosed = errors.New("the local index file was replaced")

// LocalIndex is a file of index pages that the bucket does not have. It shares the page cache of the trees.
// It is safe for concurrent use.
type LocalIndex struct{ reader cachedReader }

// NewLocalIndex takes the ownership of file.
func (s *IndexStore) NewLocalIndex(file disk.File, path string, description *formatpb.IndexFile) *LocalIndex {
	local := &localFile{
		store: s, id: format.GetFileID(description), path: path, serial: s.fileCount.Add(1), isOnlyCopy: true,
	}
	local.content.Store(&fileContent{file: file}) // The size is 0, because the buffer accounts for it.
	return &LocalIndex{cachedReader{local, description, nil}}
}

// GetReader returns a reader for lookups that treats a page outside the page cache as view does.
func (x *LocalIndex) GetReader(view *Tree) format.ContentReader {
	reader := x.reader
	reader.access = view.access
	return reader
}

// NewScanReader returns a reader for one sequential scan by one task.
func (x *LocalIndex) NewScanReader() format.ContentReader { return newScanReader(x.reader) }

// IsDamaged reports whether a read has failed.
func (x *LocalIndex) IsDamaged() bool { return x.reader.file.isDamaged.Load() }

// Close closes the file, also while other tasks read it.
func (x *LocalIndex) Close() { x.reader.file.setContent(nil) }

// handleReadError starts a repair if the bucket has the file, and returns the error for the reader's caller.
func (r cachedReader) handleReadError(err error) error {
	switch content := r.file.content.Load(); {
	case !r.file.isOnlyCopy:
		if content != nil && content.file != nil {
			r.file.markUnusable(r.description, content, err)
		}
		r.file.startRepair(r.description, err)
	case content == nil:
		return ErrIndexClosed
	default:
		r.file.isDamaged.Store(true)
	}
	return err
}
