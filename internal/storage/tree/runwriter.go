package tree

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/bulk"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// targetObjectSize ends a data object. A larger commit has an object of its own.
	targetObjectSize = 16 << 20
	// targetExtentSize ends an extent, which is the least that a read fetches and verifies.
	targetExtentSize = 64 << 10
	// smallObjectSize is the size up to which an object grows by itself instead of taking a pooled buffer.
	smallObjectSize = 32 << 10
	// maxBufferOverhead bounds the upload memory that is charged per byte, so that small flushes run at once.
	maxBufferOverhead = 32
	// commitOverhead bounds the encoding of a commit without its payload, and an extent's checksum.
	commitOverhead = 64
	// A run of up to maxRecentFlushCount flushes is recent. Most runs are, but they hold few of the sessions, so their
	// filters get more bits: a false positive for a new session reads the disk. Their request filters also have the
	// digests, because most of them have each active session.
	maxRecentFlushCount = 64
	// entryCost and comparisonCost are the time of those steps, as bytes copied.
	entryCost, comparisonCost = 256, 32
)

var (
	objectBuffers = mempool.NewBufferPool(targetObjectSize)
	partBuffers   = mempool.NewBufferPool(format.PartSize)
)

type writerOptions struct {
	// maxSessionCount is 0 if it is unknown.
	maxSessionCount int64
	// flushCount is that of the inputs of a merge.
	flushCount uint32
	// These are 0 if only the node's upload memory bounds the concurrent uploads.
	maxUploadCount      int
	maxUploadMemorySize int64
	// encrypts selects format.EncryptedVersion.
	encrypts bool
	// hasMetadata selects format.MetadataVersion.
	hasMetadata bool
	// Each of these selects format.ExtensionsVersion.
	hasExtensions, packsExtents bool
	packingLevel                format.PackingLevel
}

// newRun returns a run with the flags of the options.
func (o writerOptions) newRun() *formatpb.Run {
	return &formatpb.Run{
		HasSegments: o.encrypts, HasMetadata: o.hasMetadata, HasExtensions: o.hasExtensions,
		HasPackedExtents: o.packsExtents,
	}
}

// runWriter streams one run: its data objects and its index file are uploaded as they fill.
type runWriter struct {
	writerOptions
	ctx     context.Context
	store   *IndexStore
	job     *Job
	uploads *sched.Group
	pacer   *pacing.Pacer
	// uploadMemory is this writer's share of the node's.
	uploadMemory *sched.Semaphore

	local    *localFile
	copy     *fileWriter
	file     *format.FileWriter
	sessions *format.TableWriter
	requests *format.TableWriter
	removals *format.TableWriter

	// bypassesMemoryCache keeps commits that the disk cache already has from displacing the newest flushes.
	bypassesMemoryCache bool
	objects             []format.Object
	// object is the content of objects[objectIndex], or nil.
	object      []byte
	objectIndex int64
	// objectBuffer and partBuffer hold object and the current part of file, unless those are on the heap.
	objectBuffer, partBuffer *mempool.Buffer

	// The current session. Its last extent is open while isExtentOpen.
	sessionHash  keyspace.SessionHash
	extents      []format.Extent
	isExtentOpen bool
	// smallCommitCount is an upper bound for the open extent. It spares most ordinary extents a second parse.
	smallCommitCount int
	key, value       []byte
	// segmentExtentCount is the number of the last extents that form the open segment.
	segmentExtentCount int

	sessionCount, liveBytes, uploadedBytes int64
	earliestTTLDeadline                    int64
	oldestUpdateTime                       int64
	hasPackedExtent                        bool
}

func (s *IndexStore) newRunWriter(ctx context.Context, job *Job, options writerOptions) *runWriter {
	w := &runWriter{writerOptions: options, ctx: ctx, store: s, job: job, local: s.acquireFile(job.allocateID())}
	w.uploads = sched.NewGroup(s.options.Runtime, w.maxUploadCount)
	w.uploadMemory = sched.NewSemaphore(s.options.Runtime, cmp.Or(w.maxUploadMemorySize, uploadMemorySize))
	w.pacer = pacing.NewPacer(ctx)
	w.copy = w.local.newWriter(w.pacer)
	w.file = format.NewFileWriter(w.local.id, format.GetRunsVersion(w.newRun()), w.acquirePartBuffer, w.storePart)
	w.sessions = format.NewTableWriter(w.file, w.maxSessionCount)
	w.requests = format.NewTableWriter(w.file, 0)
	if w.flushCount <= maxRecentFlushCount {
		w.sessions.DoubleFilterSize()
	}
	w.removals = format.NewTableWriter(w.file, 0)
	return w
}

func (w *runWriter) acquirePartBuffer() []byte {
	w.partBuffer = partBuffers.Acquire()
	return w.partBuffer.Data
}

// storePart uploads a part of the index file while it writes the local copy.
func (w *runWriter) storePart(partIndex int, part []byte) {
	buffer := w.partBuffer
	w.partBuffer = nil
	var isOtherUserDone atomic.Bool
	releaseBuffer := func() {
		if isOtherUserDone.Swap(true) {
			partBuffers.Release(buffer)
		}
	}
	w.upload(w.local.id.GetIndexKey(partIndex), part, func(bool) { releaseBuffer() })
	w.copy.writePart(part)
	releaseBuffer()
}

// close waits for the uploads and releases the writer's resources.
func (w *runWriter) close() {
	_ = w.uploads.Wait() // finishFile has reported it.
	objectBuffers.Release(w.objectBuffer)
	partBuffers.Release(w.partBuffer)
	w.copy.abort()
	w.store.releaseFile(w.local, w.store.GetUnopenedFileLifetime())
}

func (w *runWriter) getError() error { return cmp.Or(w.uploads.Err(), w.ctx.Err()) }

// upload blocks while the writer's or the node's uploads exceed their memory. It calls onDone after its
// last use of data.
func (w *runWriter) upload(key string, data []byte, onDone func(isStored bool)) {
	size := int64(min(cap(data), maxBufferOverhead*len(data)))
	w.uploadedBytes += int64(len(data))
	if w.getError() != nil || w.acquireUploadMemory(size) != nil {
		onDone(false)
		return
	}
	w.uploads.Go(func() error {
		defer w.uploadMemory.Release(size)
		defer w.store.uploadMemory.Release(size)
		err := w.store.options.Store.Put(w.ctx, key, data)
		onDone(err == nil)
		if err != nil {
			return fmt.Errorf("store %s: %w", key, err)
		}
		return nil
	})
}

func (w *runWriter) acquireUploadMemory(size int64) error {
	if err := w.uploadMemory.Acquire(w.ctx, size); err != nil {
		return err
	}
	err := w.store.uploadMemory.Acquire(w.ctx, size)
	if err != nil {
		w.uploadMemory.Release(size)
	}
	return err
}

// addCommit appends the next commit of the current session, whose payload has only valid messages.
func (w *runWriter) addCommit(commit format.Commit) error {
	decodedSize, err := payload.GetDecodedSize(commit.Payload)
	if err != nil {
		return err
	}
	size := len(commit.Payload) + commitOverhead
	layout := &w.store.options.Layout
	if len(w.object)+size > layout.ObjectSize {
		w.finishObject()
	}
	if w.object == nil {
		w.objectIndex = int64(len(w.objects))
		w.objects = append(w.objects, format.Object{ID: w.job.allocateID(), IsEncrypted: w.encrypts})
		w.object = format.AppendDataHeader(nil, format.SelectVersion(w.encrypts))
	}
	if needed := len(w.object) + size; needed > max(smallObjectSize, cap(w.object)) && needed <= targetObjectSize {
		w.objectBuffer = objectBuffers.Acquire()
		w.object = append(w.objectBuffer.Data[:0], w.object...)
	} else if needed > targetObjectSize {
		w.object = bulk.Grow(w.object, size)
	}
	if w.isExtentOpen && int64(len(w.object)+size)-w.extents[len(w.extents)-1].Offset > layout.ExtentSize {
		w.finishExtent()
	}
	if !w.isExtentOpen {
		if w.getSegmentSize() >= layout.SegmentSize {
			w.finishSegment()
		}
		w.isExtentOpen, w.smallCommitCount = true, 0
		w.segmentExtentCount++
		w.extents = append(w.extents, format.Extent{
			ObjectIndex: w.objectIndex, Offset: int64(len(w.object)), FirstIndex: commit.FirstIndex,
		})
	}
	extent := &w.extents[len(w.extents)-1]
	extent.NextIndex, extent.DecodedSize = commit.GetNextIndex(), extent.DecodedSize+int64(decodedSize)
	if decodedSize <= format.MaxSmallCommitSize {
		w.smallCommitCount++
	}
	w.object = format.AppendCommit(w.object, commit)
	w.pacer.CountBytes(size)
	return nil
}

func (w *runWriter) finishExtent() {
	if w.isExtentOpen {
		extent := &w.extents[len(w.extents)-1]
		if plainSize := len(w.object); w.packsExtents && w.smallCommitCount >= format.MinSmallCommitCount {
			w.object = format.PackExtent(w.object, extent.Offset, w.packingLevel)
			w.hasPackedExtent = w.hasPackedExtent || len(w.object) < plainSize
		}
		w.object, w.isExtentOpen = format.FinishExtent(w.object, extent.Offset, uint64(w.sessionHash)), false
		extent.Length = int64(len(w.object)) - extent.Offset
	}
}

func (w *runWriter) finishObject() {
	w.finishSegment()
	if w.object == nil {
		return
	}
	data, object := w.object, &w.objects[w.objectIndex]
	w.object, object.Size = nil, int64(len(data))
	if w.encrypts {
		object.OwnedSize = object.Size - format.HeaderSize
	}
	key, buffer := object.ID.GetDataKey(), w.objectBuffer
	w.objectBuffer = nil
	w.upload(key, data, func(isStored bool) {
		if isStored && !w.bypassesMemoryCache {
			w.store.options.Cache.Insert(w.ctx, key, data)
		}
		objectBuffers.Release(buffer)
	})
}

// addExtent appends an extent of the current session that stays in an existing object.
func (w *runWriter) addExtent(extent format.Extent) {
	w.finishSegment()
	w.extents = append(w.extents, extent)
}

func (w *runWriter) finishSession(sessionID string, head format.Head) {
	w.finishSegment()
	w.key = append(w.key[:0], sessionID...)
	if w.encrypts {
		w.value = format.AppendSegmentedEntry(w.value[:0], head, w.extents)
	} else {
		w.value = format.AppendSessionEntry(w.value[:0], head, w.extents)
	}
	w.sessions.AddEntry(w.key, w.value, uint64(w.sessionHash))
	for _, extent := range w.extents {
		w.liveBytes += extent.Length
	}
	w.extents = w.extents[:0]
	w.sessionCount++
	w.oldestUpdateTime = format.GetOlderTime(w.oldestUpdateTime, head.UpdateTime)
	w.earliestTTLDeadline = format.GetOlderTime(w.earliestTTLDeadline,
		format.GetTTLDeadline(head.UpdateTime, head.Extensions))
	w.pacer.CountBytes(entryCost)
}

// finishRun returns the run without its File, or nil if all its tables are empty.
func (w *runWriter) finishRun() *formatpb.Run {
	w.finishObject()
	if w.sessions.IsEmpty() && w.requests.IsEmpty() && w.removals.IsEmpty() && len(w.objects) == 0 {
		return nil
	}
	run := w.newRun()
	run.Sessions, run.ObjectCount, run.LiveBytes = w.sessions.Finish(), int64(len(w.objects)), w.liveBytes
	run.EarliestTtlDeadline = w.earliestTTLDeadline
	run.Requests = finishOptionalTable(w.requests)
	run.HasDigestFilter = run.Requests != nil && w.flushCount <= maxRecentFlushCount
	run.Removals = finishOptionalTable(w.removals)
	run.ObjectTableOffset = format.WriteObjectTable(w.file, w.objects)
	listWriters(run, w.objects, func(format.ObjectID) bool { return true })
	return run
}

// listWriters sets the ranges of run to the writers of the selected objects.
func listWriters(run *formatpb.Run, objects []format.Object, isSelected func(format.ObjectID) bool) {
	run.DataRanges, run.EncryptedRanges = nil, nil
	for _, object := range objects {
		writer, writers := object.ID.Range, format.GetWriterList(run, object)
		if !format.ContainsWriter(*writers, writer) && isSelected(object.ID) {
			*writers = append(*writers, &formatpb.PartitionRange{FirstHash: writer.First, LastHash: writer.Last})
		}
	}
}

// finishFile returns when every object of the run is stored.
func (w *runWriter) finishFile() (*formatpb.IndexFile, error) {
	description := w.file.Finish()
	if err := cmp.Or(w.uploads.Wait(), w.ctx.Err()); err != nil {
		return nil, err
	}
	w.copy.finish(description)
	return description, nil
}
