// Package tree writes and reads a partition's flushed data: a log-structured merge tree of runs in
// the bucket, whose index files each replica also keeps on its local disk.
package tree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	indexDirectory = "index"
	// uploadMemorySize bounds the data objects of a node that are being uploaded.
	uploadMemorySize = 128 << 20
	// downloadCount is the number of index files that one Open fetches at once.
	downloadCount = 4
	// maxIdleHandleCount bounds the open index files. Each flush within the deduplication window has a file.
	maxIdleHandleCount = 256
	// Removals are spread over this part of a file's lifetime, because discarding blocks delays syncs of the WAL.
	removalTimeDivisor = 32
	// maxUnopenedFileLifetime keeps a file that this node wrote until its manifest is published.
	maxUnopenedFileLifetime = time.Minute
)

// Options configure a IndexStore.
type Options struct {
	Runtime sched.Runtime
	FS      disk.FS
	Store   objstore.Store
	Cache   *cache.Cache
	// DiskCache may be nil. Scheduler is needed only with it.
	DiskCache *commitcache.Cache
	Scheduler *pacing.Scheduler
	// ReadPeerCaches, unless nil, reads the disk caches of the other replicas of a session.
	ReadPeerCaches commitcache.ReadFunc
	// IndexCacheSize bounds the index pages in memory.
	IndexCacheSize int64
	// FilterCacheSize bounds the whole Bloom filters in memory. The others are read through the index pages.
	FilterCacheSize int64
	// UsesLargeBatches lets each merge take 96 MiB more memory, for a quarter of the GETs.
	UsesLargeBatches bool
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
	// ReadFromPeers, unless nil, supplies the index files that are damaged in the bucket.
	ReadFromPeers PeerReadFunc
	Layout        Layout
	// GenerateKey is nil, except in tests that must repeat exactly or know what each key decrypts.
	GenerateKey KeyFunc
	// MayPackExtents, unless nil, reports whether clusterformat.PackedExtents is active. Any task may call it.
	MayPackExtents func() bool
}

func (s *IndexStore) mayPackExtents() bool {
	return s.options.MayPackExtents != nil && s.options.MayPackExtents()
}

// IndexStore holds the local index files of all partitions on a node. It is safe for concurrent use.
type IndexStore struct {
	options       Options
	ctx           context.Context
	cancel        context.CancelFunc
	repairs       *sched.Group
	pages         pageCache
	filters       filterCache
	handles       *disk.HandleCache
	unusable      unusableFiles
	uploadMemory  *sched.Semaphore
	eraseInterval atomic.Int64
	fileCount     atomic.Uint64
	localBytes    atomic.Int64
	pageMisses    prometheus.Counter
	warmingStore  objstore.Store

	suspectSessions, suspectIndexKeys suspectList
	backgroundDownloads               *sched.Semaphore
	// isStoreFailing is true from a rebuild's failed GET until a part is fetched from the bucket again. Each GET takes
	// seconds to fail, so a rebuild asks other replicas first during that time.
	isStoreFailing  atomic.Bool
	isStoreImpaired atomic.Bool
	// erasedUntil is the result of GetErasedUntil.
	erasedUntil atomic.Int64

	mutex sync.Mutex // guards files, and each file's filters, references and expiry
	files map[string]*localFile
}

// NewIndexStore opens the directory "index".
func NewIndexStore(options Options) (*IndexStore, error) {
	if err := options.FS.MakeDirectory(indexDirectory); err != nil {
		return nil, fmt.Errorf("create directory %q: %w", indexDirectory, err)
	}
	options.Layout = options.Layout.withDefaults()
	if options.GenerateKey == nil {
		options.GenerateKey = generateRandomKey
	}
	s := &IndexStore{
		options: options, repairs: sched.NewGroup(options.Runtime, 0), pages: newPageCache(options.IndexCacheSize),
		uploadMemory: sched.NewSemaphore(options.Runtime, uploadMemorySize), files: map[string]*localFile{},
		pageMisses: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "qcommit_index_page_misses_total", Help: "Index pages that lookups read from disk.",
		}),
	}
	promauto.With(options.Registerer).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "qcommit_index_bytes", Help: "Size of the open local index files."},
		func() float64 { return float64(s.GetIndexBytes()) })
	s.warmingStore = NewPacedStore(options.Store, options.Runtime, options.Scheduler, pacing.Warming,
		promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "qcommit_cache_warming_bytes_total", Help: "Bytes downloaded to close gaps in the disk cache.",
		}))
	s.filters.maxSize, s.filters.loading = options.FilterCacheSize, sched.NewSemaphore(options.Runtime, 1)
	promauto.With(options.Registerer).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "qcommit_index_filter_bytes", Help: "Size of the Bloom filters in memory."},
		func() float64 { return float64(s.filters.getSize()) })
	s.unusable.contents = map[*fileContent]bool{}
	s.handles = disk.NewHandleCache(options.FS, maxIdleHandleCount)
	s.backgroundDownloads = sched.NewSemaphore(options.Runtime, downloadCount)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// GetIndexBytes returns the size of the open index files, including those that the disk has refused.
func (s *IndexStore) GetIndexBytes() int64 { return s.localBytes.Load() }

// Close closes the files. No Tree may be used afterwards.
func (s *IndexStore) Close() {
	s.cancel()
	_ = s.repairs.Wait() // A repair logs its own error.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		file.setContent(nil)
	}
}

func getFileName(id format.ObjectID) string {
	return fmt.Sprintf("%v-%d-%d-%d", id.Range, id.Generation, id.Term, id.Sequence)
}

// acquireFile returns the file with id, which may have no content yet. The caller releases it.
func (s *IndexStore) acquireFile(id format.ObjectID) *localFile {
	name := getFileName(id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.files[name]
	if file == nil {
		file = &localFile{
			store: s, id: id, path: indexDirectory + "/" + name, serial: s.fileCount.Add(1),
			loading: sched.NewSemaphore(s.options.Runtime, 1),
		}
		s.files[name] = file
	}
	file.referenceCount++
	return file
}

// releaseFile lets RemoveUnused delete file after lifetime.
func (s *IndexStore) releaseFile(file *localFile, lifetime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file.referenceCount--
	file.expiresAt = s.options.Runtime.Elapsed() + lifetime
}

// Open makes the index files of manifest local, and returns a Tree with one reference.
func (s *IndexStore) Open(ctx context.Context, manifest *format.Manifest) (*Tree, error) {
	return s.openTree(ctx, manifest, math.MaxInt64)
}

// OpenInBackground is Open that waits only for the small files, so that its time does not depend on the
// stored data. See Tree.IsDownloading.
func (s *IndexStore) OpenInBackground(ctx context.Context, manifest *format.Manifest) (*Tree, error) {
	return s.openTree(ctx, manifest, s.options.Layout.LargeFileSize)
}

func (s *IndexStore) openTree(ctx context.Context, manifest *format.Manifest, maxAwaitedSize int64) (*Tree, error) {
	// A replica releases its buffer only once it has opened the tree.
	ctx = objstore.WithPriority(ctx, objstore.FlushPriority)
	tree := &Tree{store: s, isRetired: new(atomic.Bool), manifest: manifest, referenceCount: new(atomic.Int64)}
	tree.memoryView = new(atomic.Pointer[Tree])
	tree.referenceCount.Store(1)
	files := map[format.ObjectID]*localFile{}
	downloads := sched.NewGroup(s.options.Runtime, downloadCount)
	for _, description := range format.GetIndexFiles(manifest) {
		file := s.acquireFile(format.GetFileID(description))
		files[file.id], tree.files = file, append(tree.files, file)
		if file.isUnlinked.Swap(false) && file.content.Load() != nil {
			file.startRepair(description, fs.ErrNotExist)
		}
		if file.content.Load() == nil && downloads.Err() == nil {
			file.isRebuilding.Store(maxAwaitedSize != math.MaxInt64)
			downloads.Go(func() error { return file.load(ctx, description, description.Size > maxAwaitedSize) })
		}
	}
	if err := downloads.Wait(); err != nil {
		for _, file := range tree.files {
			s.releaseFile(file, s.GetUnopenedFileLifetime())
		}
		return nil, err
	}
	s.syncFileNames(tree.files...)
	for _, file := range tree.files {
		if file.isDownloading() {
			tree.deferredFiles = append(tree.deferredFiles, file)
		}
	}
	for _, run := range manifest.Runs {
		tree.runs = append(tree.runs, RunReader{run, cachedReader{files[format.GetFileID(run.File)], run.File, nil}})
	}
	for _, section := range manifest.DedupSections {
		file := files[format.GetFileID(section.File)]
		tree.dedupReaders = append(tree.dedupReaders, cachedReader{file, section.File, nil})
		tree.maxCommitIDTime = max(tree.maxCommitIDTime, section.MaxCommitIdTime)
	}
	tree.treeFilters = newTreeFilters(manifest, files)
	return tree, nil
}

// RemoveUnused deletes the local files that no Tree uses.
func (s *IndexStore) RemoveUnused() {
	// This call covers the files that were unused one lifetime ago. They expire one erase interval after that.
	erasedUntil := s.options.Runtime.Elapsed() - s.GetUnopenedFileLifetime() + time.Duration(s.eraseInterval.Load())
	names, err := s.options.FS.List(indexDirectory)
	s.mutex.Lock()
	for name, file := range s.files {
		file.expiresAt = min(file.expiresAt, s.options.Runtime.Elapsed()+s.GetUnopenedFileLifetime())
		if file.referenceCount == 0 && file.expiresAt <= s.options.Runtime.Elapsed() {
			file.setContent(nil)
			delete(s.files, name)
		}
	}
	s.mutex.Unlock()
	s.filters.evictFilters(s.options.Runtime.Elapsed(), maxUnopenedFileLifetime)
	for _, name := range names {
		s.mutex.Lock()
		file := s.files[trimTemporarySuffix(name)]
		isUsed := !s.expireFileLocked(file)
		s.mutex.Unlock()
		// If an Open races with this removal, the first read that misses the file fetches it again.
		if !isUsed {
			file.pinHandle()
			// A concurrent call may have removed it.
			if removeErr := s.options.FS.Remove(indexDirectory + "/" + name); !errors.Is(removeErr, fs.ErrNotExist) {
				err = cmp.Or(err, removeErr)
			}
			pause := s.GetUnopenedFileLifetime() / removalTimeDivisor / time.Duration(len(names))
			_ = sched.Sleep(s.ctx, s.options.Runtime, pause)
		}
	}
	if err != nil {
		s.options.Logger.Warn("cannot remove the unused index files", "error", err)
		return
	}
	s.advanceErasedUntil(erasedUntil)
}
