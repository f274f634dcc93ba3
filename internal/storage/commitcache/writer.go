package commitcache

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// targetRecordSize ends a record, which is the least that a read loads and verifies.
	targetRecordSize = 64 << 10
	// commitOverhead bounds the encoding of a commit without its payload, and a record's checksum.
	commitOverhead = 64
	// The processor time of a Writer is paced too: a thread that runs for milliseconds delays those of the commit path
	// that wake up on its core. commitCost is the time to find and copy a commit beyond half of its size, and
	// entryCost that to index a record, as bytes in a pacing.Schedule.
	commitCost = 256
	entryCost  = 256
)

var errExpired = errors.New("the commits expired before they were written")

// Rewrite identifies the history of a session to which commits belong.
type Rewrite struct {
	// Version is the session's rewrite version, which is at least the history version of its partition.
	Version uint64
	// PreviousVersion is 0, or an earlier rewrite version at which the messages below KeptIndex were the same.
	PreviousVersion, KeptIndex uint64
}

// Writer adds commits to a Cache in batches. One task uses it. After a failure it discards all commits, which
// costs only store reads.
type Writer struct {
	cache *Cache
	ctx   context.Context
	pacer *pacing.Pacer
	// startTime is when the age of the commits begins, so that a slow write does not extend their life.
	startTime time.Duration
	// records is aligned for direct I/O. It is in buffer, unless it holds one larger record.
	buffer             *mempool.Buffer
	directory, records []byte
	err                error
}

// NewWriter returns a Writer that works at the rate of pacing.CacheFill. The caller must close it.
func (c *Cache) NewWriter(ctx context.Context) *Writer {
	pacer := c.options.Scheduler.NewPacer(ctx, pacing.CacheFill)
	w := &Writer{cache: c, ctx: ctx, pacer: pacer, buffer: c.batchBuffers.Acquire()}
	w.records, w.startTime = w.buffer.Data[:0], c.options.Runtime.Elapsed()
	_, w.err = c.loaded.Wait(ctx, sched.NoTimeout)
	return w
}

// Err returns the failure after which the Writer discards commits, or nil.
func (w *Writer) Err() error { return w.err }

// AddCommits copies contiguous commits of a session. Without commits it only records rewrite.
func (w *Writer) AddCommits(sessionID string, rewrite Rewrite, commits []format.Commit) {
	entry := directoryEntry{key: getSessionKey(sessionID), Rewrite: rewrite}
	if len(commits) == 0 && w.reserveSpace(0) {
		w.directory = appendDirectoryEntry(w.directory, entry)
	}
	for len(commits) > 0 {
		count, size := 1, len(commits[0].Payload)+commitOverhead
		for count < len(commits) && size+len(commits[count].Payload) < min(targetRecordSize, w.cache.batchSize) {
			size += len(commits[count].Payload) + commitOverhead
			count++
		}
		if w.reserveSpace(size) {
			w.addRecord(entry, commits[:count])
		}
		commits = commits[count:]
	}
}

// reserveSpace reports whether the batch can take a record of size bytes, after writing it if it was full.
func (w *Writer) reserveSpace(size int) bool {
	if len(w.directory)+len(w.records)+size > w.cache.batchSize {
		w.writeBatch(false)
	}
	if w.err != nil || int64(size) > w.cache.fileSize/2 {
		return false
	}
	if size > w.cache.batchSize {
		w.records = disk.NewAlignedBuffer(int(roundUpToBlock(int64(size))))[:0]
	}
	return true
}

// addRecord leaves the checksum to appendBatch, which knows the position.
func (w *Writer) addRecord(entry directoryEntry, commits []format.Commit) {
	start := len(w.records)
	for _, commit := range commits {
		w.records = format.AppendCommit(w.records, commit)
	}
	w.records = append(w.records, make([]byte, crc32.Size)...)
	entry.firstIndex, entry.length = commits[0].FirstIndex, uint64(len(w.records)-start)
	entry.messageCount = commits[len(commits)-1].GetNextIndex() - entry.firstIndex
	w.directory = appendDirectoryEntry(w.directory, entry)
	w.pacer.CountBytes(int(entry.length)/2 + commitCost*len(commits))
}

func (w *Writer) writeBatch(needsSync bool) {
	c := w.cache
	w.err = cmp.Or(w.err, w.ctx.Err())
	if w.err == nil && len(w.directory) > 0 {
		w.err = c.fileLock.Acquire(w.ctx, 1)
		if w.err == nil {
			w.err = w.appendBatch(needsSync)
			c.fileLock.Release(1)
		}
	}
	// A pooled buffer must not keep messages. writeRecords has cleared those that it wrote.
	if w.err != nil {
		clear(w.records)
	}
	w.directory, w.records = w.directory[:0], w.buffer.Data[:0]
}

// transferAge makes target as old as the commits, unless they have reached the age at which they must leave the disk.
func (w *Writer) transferAge(target *file) error {
	c := w.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getExpiryLocked(w.startTime) <= c.options.Runtime.Elapsed() {
		return errExpired
	}
	target.startedAt, target.oldestWriteAt = min(target.startedAt, w.startTime), min(target.oldestWriteAt, w.startTime)
	c.maintenanceSignal.Notify()
	return nil
}

// appendBatch writes the batch and adds it to the index. The caller holds fileLock.
func (w *Writer) appendBatch(needsSync bool) error {
	c := w.cache
	header := batchHeader{directorySize: int64(len(w.directory)), recordsSize: int64(len(w.records))}
	if err := c.prepareActiveFile(header.getBatchSize(), w.pacer); err != nil {
		return err
	}
	// The commits can have expired during the syncs of prepareActiveFile.
	target := c.active
	if err := w.transferAge(target); err != nil {
		return err
	}
	recordsOffset := target.writeOffset + header.getRecordsOffset()
	// No position may be written twice, so a failure ends the use of the file.
	c.active = nil
	if err := w.writeRecords(target, recordsOffset); err != nil {
		return err
	}
	if err := c.writeHeader(target, header, w.directory); err != nil {
		return err
	}
	c.active = target
	c.indexBatch(w.directory, target.getPosition(recordsOffset), w.pacer)
	c.metrics.writtenBytes.Add(float64(header.getBatchSize()))
	if needsSync {
		return target.handle.Sync()
	}
	return nil
}

// writeRecords computes the checksums of the records, writes them and clears them. It does so in steps of ioSize,
// within which the bytes stay in the processor's cache.
func (w *Writer) writeRecords(target *file, recordsOffset int64) error {
	var writtenSize int64
	writeUntil := func(end int64) error {
		blocks := w.records[writtenSize:end]
		err := target.writeBlocks(blocks, recordsOffset+writtenSize, w.pacer)
		clear(blocks)
		writtenSize = end
		return err
	}
	for offset, entry := range iterateDirectory(w.directory) {
		if entry.length == 0 {
			continue
		}
		end := int64(offset + entry.length)
		seed := getChecksumSeed(entry.key, target.getPosition(recordsOffset)+offset)
		format.FinishExtent(w.records[:end-crc32.Size], int64(offset), seed)
		if err := writeUntil(end / ioSize * ioSize); err != nil {
			return err
		}
	}
	return writeUntil(roundUpToBlock(int64(len(w.records))))
}

// writeHeader completes the batch at the write offset of target.
func (c *Cache) writeHeader(target *file, header batchHeader, directory []byte) error {
	runtime, offset := c.options.Runtime, target.writeOffset
	header.nodeID, header.position = c.options.NodeID, target.getPosition(offset)
	header.oldestTime = runtime.Now().Add(target.oldestWriteAt - runtime.Elapsed()).UnixMicro()
	target.writeOffset += header.getBatchSize()
	return target.writeBlocks(encodeHeader(header, directory), offset, nil)
}

func (c *Cache) indexBatch(directory []byte, recordsPosition uint64, pacer *pacing.Pacer) {
	for offset, entry := range iterateDirectory(directory) {
		c.mutex.Lock()
		c.index.addEntry(entry, recordsPosition+offset)
		c.mutex.Unlock()
		pacer.CountBytes(entryCost)
	}
}

// Close makes the commits readable and durable. It reports a failure of the disk, and returns any failure.
func (w *Writer) Close() error {
	w.writeBatch(true)
	w.cache.batchBuffers.Release(w.buffer)
	if w.err != nil && w.ctx.Err() == nil && !errors.Is(w.err, errNoSpace) && !errors.Is(w.err, errExpired) {
		w.cache.metrics.errors.Inc()
		w.cache.options.Logger.Warn("cannot write to the disk cache", "error", w.err)
	}
	return w.err
}
