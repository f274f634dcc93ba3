package tree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/disk"
	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/format/formatpb"
	"github.com/qcommit/qcommit/internal/sched"
)

const (
	temporarySuffix = ".tmp"
	// writeChunkSize is synced at once, so that a large file never delays a sync of the WAL for long.
	writeChunkSize = 256 << 10
	repairInterval = 250 * time.Millisecond
)

func trimTemporarySuffix(name string) string { return strings.TrimSuffix(name, temporarySuffix) }

// localFile is the local copy of an index file: its stored pages, with all parts joined.
type localFile struct {
	store *Store
	id    format.ObjectID
	path  string
	// serial identifies the file in the page cache.
	serial uint64
	// loading is held by the task that produces the content.
	loading     *sched.Semaphore
	content     atomic.Pointer[fileContent]
	isRepairing atomic.Bool

	referenceCount int
	expiresAt      time.Duration
	// retiredReferenceCount is the part of referenceCount that belongs to retired trees.
	retiredReferenceCount int
	// isUnlinked marks a file that is still open but has left the directory.
	isUnlinked atomic.Bool
}

// fileContent is on disk up to the first write that failed, and in memory from there on. A node with a
// full disk must still open new trees, because only that releases its buffer.
type fileContent struct {
	// file is nil if it could not be created.
	file     disk.File
	diskSize int64
	// tail holds the bytes after diskSize, in chunks of writeChunkSize.
	tail [][]byte
	size int64
}

// readAt fills destination, which does not cross a multiple of writeChunkSize.
func (c *fileContent) readAt(destination []byte, offset int64) error {
	if offset >= c.diskSize {
		offset -= c.diskSize
		copy(destination, c.tail[offset/writeChunkSize][offset%writeChunkSize:])
	} else if count, err := c.file.ReadAt(destination, offset); count < len(destination) {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return nil
}

func (f *localFile) setContent(content *fileContent) {
	if content != nil {
		f.store.localBytes.Add(float64(content.size))
	}
	if old := f.content.Swap(content); old != nil {
		f.store.localBytes.Sub(float64(old.size))
		if old.file != nil {
			_ = old.file.Close() // The file is only read.
		}
	}
}

// load opens the file from an earlier run, or downloads it.
func (f *localFile) load(ctx context.Context, description *formatpb.IndexFile) error {
	if err := f.loading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.loading.Release(1)
	if f.content.Load() != nil {
		return nil
	}
	if file, err := f.store.options.FS.Open(f.path, 0); err == nil {
		if size, err := file.GetSize(); err == nil && size == format.GetFileStoredSize(description) {
			f.setContent(&fileContent{file: file, diskSize: size, size: size})
			return nil
		}
		_ = file.Close() // The download replaces it.
	}
	return f.download(ctx, description)
}

func (f *localFile) download(ctx context.Context, description *formatpb.IndexFile) error {
	writer := f.newWriter()
	defer writer.abort()
	for partIndex := range format.GetPartCount(description) {
		part, err := f.store.fetchPart(ctx, description, partIndex)
		if err != nil {
			return err
		}
		writer.writePart(part)
	}
	writer.finish()
	return nil
}

// startRepair downloads a damaged file again in the background.
func (f *localFile) startRepair(description *formatpb.IndexFile, cause error) {
	s := f.store
	if s.ctx.Err() != nil || f.isRepairing.Swap(true) {
		return
	}
	s.options.Logger.Warn("fetching a damaged index file again", "path", f.path, "cause", cause)
	s.acquireFile(f.id)
	s.repairs.Go(func() error {
		if err := f.download(s.ctx, description); err != nil {
			s.options.Logger.Warn("cannot repair an index file", "path", f.path, "error", err)
		}
		_ = sched.Sleep(s.ctx, s.options.Runtime, repairInterval)
		f.isRepairing.Store(false)
		s.releaseFile(f, 0)
		return nil
	})
}

// readStored fills pages with unverified stored bytes from offset.
func (f *localFile) readStored(pages []byte, offset int64) error {
	content := f.content.Load()
	if content == nil {
		return fmt.Errorf("%s is closed", f.path)
	}
	if err := content.readAt(pages, offset); err != nil {
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(pages), offset, f.path, err)
	}
	return nil
}

// fileWriter produces the content of a localFile.
type fileWriter struct {
	target  *localFile
	content *fileContent // nil after finish
	err     error
}

func (f *localFile) newWriter() *fileWriter {
	file, err := f.store.options.FS.Open(f.path+temporarySuffix, disk.Create)
	if err != nil {
		return &fileWriter{target: f, content: &fileContent{}, err: err}
	}
	return &fileWriter{target: f, content: &fileContent{file: file}}
}

// writePart may keep part.
func (w *fileWriter) writePart(part []byte) {
	c := w.content
	for chunk := range slices.Chunk(part, writeChunkSize) {
		if w.err == nil {
			if _, w.err = c.file.WriteAt(chunk, c.size); w.err == nil {
				w.err = c.file.Sync()
			}
		}
		if c.size += int64(len(chunk)); w.err == nil {
			c.diskSize = c.size
		} else {
			c.tail = append(c.tail, chunk)
		}
	}
}

// finish installs the content. Only a complete file gets the name that the next boot looks for.
func (w *fileWriter) finish() {
	options, path := &w.target.store.options, w.target.path
	if w.err == nil {
		w.err = errors.Join(options.FS.Rename(path+temporarySuffix, path), options.FS.SyncDirectory(indexDirectory))
	}
	if w.err != nil {
		options.Logger.Warn("keeping a part of an index file in memory", "path", path, "bytes", w.content.size-w.content.diskSize, "error", w.err)
		_ = options.FS.Remove(path + temporarySuffix) // The handle stays readable. RemoveUnused retries.
	}
	w.target.setContent(w.content)
	w.content = nil
}

// abort removes the temporary file, unless finish has installed it.
func (w *fileWriter) abort() {
	if w.content != nil && w.content.file != nil {
		// RemoveUnused retries a failed removal.
		_, _ = w.content.file.Close(), w.target.store.options.FS.Remove(w.target.path+temporarySuffix)
	}
}
