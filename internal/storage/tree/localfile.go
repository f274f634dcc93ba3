package tree

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	temporarySuffix = ".tmp"
	// writeChunkSize is synced at once, so that a large file never delays a sync of the WAL for long.
	writeChunkSize    = 256 << 10
	repairInterval    = 250 * time.Millisecond
	spacePollInterval = 2 * time.Second
)

func trimTemporarySuffix(name string) string { return strings.TrimSuffix(name, temporarySuffix) }

// localFile is the local copy of an index file: its stored pages, with all parts joined.
type localFile struct {
	store *IndexStore
	id    format.ObjectID
	path  string
	// serial identifies the file in the page cache.
	serial uint64
	// loading is held by the task that produces the content.
	loading     *sched.Semaphore
	content     atomic.Pointer[fileContent]
	isRepairing atomic.Bool
	// hasUnsyncedName marks a complete file that a power loss could still remove from the directory.
	hasUnsyncedName atomic.Bool
	// isRebuilding marks a file that a replica without a tree awaits. Peers supply it while the store fails.
	isRebuilding atomic.Bool
	// isOnlyCopy marks the file of a LocalIndex. A failed read of it sets isDamaged instead of starting a repair.
	isOnlyCopy bool
	isDamaged  atomic.Bool

	filters        []*tableFilter
	referenceCount int
	expiresAt      time.Duration
	// retiredReferenceCount is the part of referenceCount that belongs to retired trees.
	retiredReferenceCount int
	// isUnlinked marks a file that is still open but has left the directory.
	isUnlinked atomic.Bool
	// erasedUntil is the result of GetErasedUntil when isUnlinked was set. The store's mutex guards it.
	erasedUntil time.Duration
}

// fileContent is on the disk or, if that has refused it, only in the bucket. A node with a full disk
// must still open new trees, because only that releases its buffer.
type fileContent struct {
	// file is nil if the content is only in the bucket.
	file interface {
		io.ReaderAt
		io.Closer
	}
	size int64
	// isDownloading means that the disk has not refused the content, but awaits it.
	isDownloading bool
}

func (f *localFile) isOnlyInBucket() bool {
	content := f.content.Load()
	return content != nil && content.file == nil
}

func (f *localFile) setContent(content *fileContent) {
	if content != nil {
		f.store.localBytes.Add(content.size)
	}
	old := f.content.Swap(content)
	if old != nil {
		f.store.localBytes.Add(-old.size)
		f.store.unusable.removeContent(old)
		if old.file != nil {
			_ = old.file.Close() // The file is only read.
		}
	}
}

// load opens the file from an earlier run, or downloads it.
func (f *localFile) load(ctx context.Context, description *formatpb.IndexFile, isDeferred bool) error {
	if err := f.loading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.loading.Release(1)
	if f.content.Load() != nil {
		return nil
	}
	if file, err := f.store.options.FS.Open(f.path, 0); err == nil {
		size, err := file.GetSize()
		_ = file.Close() // Nothing was written.
		if err == nil && size == format.GetFileStoredSize(description) {
			f.setContent(&fileContent{file: f.store.handles.NewFile(f.path), size: size})
			return nil
		}
	}
	if isDeferred {
		f.startDownload(description)
		return nil
	}
	return f.download(ctx, description)
}

func (f *localFile) download(ctx context.Context, description *formatpb.IndexFile) error {
	writer := f.newWriter(pacing.NewPacer(ctx))
	defer writer.abort()
	buffer := partBuffers.Acquire()
	defer partBuffers.Release(buffer)
	isRepair := f.isRepairing.Load()
	mayAvoidStore := f.isRebuilding.Load() || isRepair || f.store.isStoreImpaired.Load()
	source := partSource{store: f.store, file: description, mayAvoidStore: mayAvoidStore}
	for partIndex := range format.GetPartCount(description) {
		if writer.err != nil {
			break
		}
		destination := buffer.Data[:format.GetPartSize(description, partIndex)]
		part, err := source.fetchPart(objstore.WithBuffer(ctx, destination), partIndex)
		if err != nil {
			return err
		}
		writer.writePart(part)
	}
	if isRepair && writer.err == nil {
		_, writer.err = writer.file.ReadAt(make([]byte, 1), 0) // A disk can accept writes and fail all reads.
	}
	writer.finish(description)
	return nil
}

// startRepair downloads a damaged file again in the background.
func (f *localFile) startRepair(description *formatpb.IndexFile, cause error) {
	s := f.store
	if s.ctx.Err() != nil || f.isDownloading() || f.isRepairing.Swap(true) {
		return
	}
	current := s.acquireFile(f.id)
	if current != f {
		s.releaseFile(current, 0) // RemoveUnused has just dropped f.
		return
	}
	s.options.Logger.Warn("fetching an index file again", "path", f.path, "cause", cause)
	s.repairs.Go(func() error {
		if err := f.download(s.ctx, description); err != nil {
			s.options.Logger.Warn("cannot repair an index file", "path", f.path, "error", err)
		}
		s.syncFileNames(f)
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
	if content.file == nil {
		return f.readFromBucket(pages, offset)
	}
	if count, err := content.file.ReadAt(pages, offset); count < len(pages) {
		err = cmp.Or(err, io.ErrUnexpectedEOF)
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(pages), offset, f.path, err)
	}
	return nil
}

// readFromBucket fills pages, which lie in one part.
func (f *localFile) readFromBucket(pages []byte, offset int64) error {
	key := f.id.GetIndexKey(int(offset / format.PartSize))
	data, err := f.store.options.Store.Get(f.store.ctx, key, offset%format.PartSize, int64(len(pages)))
	copy(pages, data)
	return err
}

// retryOnFreeSpace downloads the file whenever the disk has space, until refused is no longer its content.
func (f *localFile) retryOnFreeSpace(description *formatpb.IndexFile, refused *fileContent, cause error) {
	s := f.store
	for sched.Sleep(s.ctx, s.options.Runtime, spacePollInterval) == nil && f.content.Load() == refused {
		if freeBytes, err := s.options.FS.GetFreeBytes(); err == nil && freeBytes >= 2*refused.size {
			f.startRepair(description, cause)
		}
	}
}

// fileWriter produces the content of a localFile.
type fileWriter struct {
	target *localFile
	pacer  *pacing.Pacer
	// file is nil after an error, and after finish.
	file disk.File
	size int64
	err  error
}

func (f *localFile) newWriter(pacer *pacing.Pacer) *fileWriter {
	file, err := f.store.options.FS.Open(f.path+temporarySuffix, disk.Create)
	if err != nil {
		return &fileWriter{target: f, err: err}
	}
	return &fileWriter{target: f, file: file, pacer: pacer}
}

func (w *fileWriter) writePart(part []byte) {
	for chunk := range slices.Chunk(part, writeChunkSize) {
		if w.err == nil {
			_, w.err = w.file.WriteAt(chunk, w.size)
		}
		if w.err == nil {
			w.err = w.file.Sync()
			w.pacer.CountBytes(len(chunk))
		}
		w.size += int64(len(chunk))
	}
	if w.err != nil {
		w.abort()
	}
}

// finish installs the content, which must be in the bucket. Only a complete file gets the name that the
// next boot looks for, and Store.syncFileNames makes that durable.
func (w *fileWriter) finish(description *formatpb.IndexFile) {
	f, options := w.target, &w.target.store.options
	content := &fileContent{size: format.GetFileStoredSize(description)}
	if w.err == nil {
		w.err = options.FS.Rename(f.path+temporarySuffix, f.path)
	}
	if w.err != nil {
		w.abort()
		options.Logger.Warn("cannot store an index file; lookups use the bucket", "path", f.path, "error", w.err)
	} else {
		_ = w.file.Close() // The content is synced.
		w.file, content.file = nil, f.store.handles.NewFile(f.path)
		f.hasUnsyncedName.Store(true)
	}
	f.setContent(content)
	if w.err != nil {
		f.markUnusable(description, content, w.err)
	}
}

// syncFileNames syncs the directory once for all of files. A new replica fetches hundreds of small ones, and its
// rebuild takes as long as their syncs.
func (s *IndexStore) syncFileNames(files ...*localFile) {
	unsynced := slices.DeleteFunc(slices.Clone(files), func(f *localFile) bool { return !f.hasUnsyncedName.Load() })
	if len(unsynced) == 0 {
		return
	}
	if err := s.options.FS.SyncDirectory(indexDirectory); err != nil {
		s.options.Logger.Warn("index files may be fetched again after a power loss", "error", err)
		return
	}
	for _, file := range unsynced {
		file.hasUnsyncedName.Store(false)
	}
}

// abort removes the temporary file, unless finish has installed it.
func (w *fileWriter) abort() {
	if w.file != nil {
		// RemoveUnused retries a failed removal.
		_, _ = w.file.Close(), w.target.store.options.FS.Remove(w.target.path+temporarySuffix)
		w.file = nil
	}
}
