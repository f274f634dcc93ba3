package wal

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"syscall"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// A batch ends at the first Append boundary after maximumBatchSize bytes.
	maximumBatchSize       = 4 << 20
	maximumWriteBufferSize = 1 << 20

	// A batch starts when none is in flight. It also starts when the previous one is older than both
	// minimumOverlapInterval and its share of the sync latency, so slow syncs overlap at even
	// intervals and fast ones do not overlap at all. See journal/wal.md.
	maximumInFlightBatches = 4
	minimumOverlapInterval = 700 * time.Microsecond
)

// batch is the records that one sync makes durable. It occupies whole blocks of one segment.
type batch struct {
	records        []Record
	size           int64
	submitTime     time.Duration
	startTime      time.Duration
	syncedSequence uint64 // of the log when the batch started
	isSynced       bool
	hasWaited      bool // for space
}

// runWriter writes one batch at a time, each with everything that is waiting.
func (l *Log) runWriter() error {
	signal := l.options.Runtime.NewSignal()
	var buffer writeBuffer
	for {
		current, isStopped := l.startBatch(signal)
		if isStopped {
			return nil
		}
		if current == nil {
			signal.Wait(context.Background(), sched.NoTimeout)
			continue
		}
		file, err := l.writeBatch(current, &buffer)
		if err == nil {
			err = file.Sync()
		}
		if err != nil {
			return fmt.Errorf("write %d bytes at WAL sequence %d: %w", current.size, current.records[0].Sequence, err)
		}
		l.finishBatch(current)
	}
}

func (l *Log) canStartBatchLocked(now time.Duration) bool {
	if !l.hasSubmittedRecordsLocked() || l.isPlacing || len(l.inFlight) >= maximumInFlightBatches {
		return false
	}
	return len(l.inFlight) == 0 ||
		now-l.lastStartTime >= max(minimumOverlapInterval, l.syncLatency/maximumInFlightBatches)
}

func (l *Log) wakeWriterLocked(now time.Duration) {
	if last := len(l.idleWriters) - 1; last >= 0 && l.canStartBatchLocked(now) {
		l.idleWriters[last].Notify()
		l.idleWriters = l.idleWriters[:last]
	}
}

// startBatch takes the pending records and sets isPlacing, or registers signal as idle.
func (l *Log) startBatch(signal sched.Signal) (current *batch, isStopped bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.getStopErrorLocked() != nil {
		return nil, true
	}
	now := l.options.Runtime.Elapsed()
	if !l.canStartBatchLocked(now) {
		l.idleWriters = append(l.idleWriters, signal)
		return nil, false
	}
	current = l.pending
	if last := len(l.unusedBatches) - 1; last >= 0 {
		l.pending, l.unusedBatches = l.unusedBatches[last], l.unusedBatches[:last]
	} else {
		l.pending = &batch{}
	}
	if current.size > maximumBatchSize {
		current.moveExcessRecords(l.pending)
	}
	current.startTime, current.syncedSequence = now, l.SyncedSequence()
	l.startedSequence = current.records[len(current.records)-1].Sequence
	l.inFlight = append(l.inFlight, current)
	l.lastStartTime, l.isPlacing = now, true
	return current, false
}

func (b *batch) moveExcessRecords(next *batch) {
	var size int64
	for index := range b.records {
		size += b.records[index].Location.GetSize()
		if size >= maximumBatchSize && b.records[index].endsAppend {
			next.records = append(next.records, b.records[index+1:]...)
			next.size, next.submitTime = b.size-size, b.submitTime
			b.records, b.size = slices.Delete(b.records, index+1, len(b.records)), size
			return
		}
	}
}

// writeBatch writes current and clears isPlacing. No other batch starts while one extends a file,
// so after ENOSPC it can be repeated in the reserve and the segments stay in sequence order.
func (l *Log) writeBatch(current *batch, buffer *writeBuffer) (disk.File, error) {
	size := disk.AlignUp(current.size)
	target, err := l.chooseSegment(size)
	if err != nil {
		return nil, err
	}
	for records := current.records; ; size = getAlignedSize(records) {
		if err := l.keepSpaceForRestarts(current, target, size); err != nil {
			return nil, err
		}
		offset, isExtending := l.allocateInActiveSegment(size)
		err := l.writeRecords(current, records, buffer, target, offset)
		if !isExtending {
			return target.file, err
		}
		if err == nil {
			l.finishExtension(size)
			return target.file, nil
		}
		if !errors.Is(err, syscall.ENOSPC) {
			return nil, err
		}
		records, target, err = l.writeToFullDisk(current, records, buffer, target, err)
		if err != nil {
			return nil, err
		}
	}
}

func (l *Log) writeRecords(current *batch, records []Record, buffer *writeBuffer, target *segment, offset int64) error {
	buffer.reset(target.file, offset, current.size)
	for index := range records {
		record := &records[index]
		record.Location.SegmentNumber, record.Location.Offset = target.number, offset
		offset = record.Location.GetEndOffset()
		header := Header{
			Label: record.Label, Sequence: record.Sequence, Location: record.Location, endsAppend: record.endsAppend,
			dataChecksum: crc32.Checksum(record.Data, castagnoliTable), epoch: l.epoch,
			syncedSequence: current.syncedSequence,
		}
		encoded := header.encode(l.salt)
		buffer.appendBytes(encoded[:])
		buffer.appendBytes(record.Data)
	}
	buffer.flush()
	return buffer.err
}

// finishBatch reports the synced batches that no unsynced batch precedes.
func (l *Log) finishBatch(current *batch) {
	latency := l.options.Runtime.Elapsed() - current.startTime
	l.metrics.syncSeconds.Observe(latency.Seconds())
	l.metrics.writtenBytes.Add(float64(disk.AlignUp(current.size)))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncLatency += (latency - l.syncLatency) / 8
	current.isSynced = true
	if l.isReporting {
		return
	}
	l.isReporting = true
	for l.failure == nil && len(l.inFlight) > 0 && l.inFlight[0].isSynced {
		oldest := l.inFlight[0]
		if l.options.OnWritten != nil {
			l.mutex.Unlock()
			l.reportRecords(oldest.records)
			l.mutex.Lock()
		}
		l.syncedSequence.Store(oldest.records[len(oldest.records)-1].Sequence)
		l.unsyncedBytes -= oldest.size
		l.inFlight = slices.Delete(l.inFlight, 0, 1)
		clear(oldest.records)
		*oldest = batch{records: oldest.records[:0]}
		l.unusedBatches = append(l.unusedBatches, oldest)
		notifyAll(&l.syncWaiters)
		if l.options.OnSynced != nil {
			l.mutex.Unlock()
			l.options.OnSynced()
			l.mutex.Lock()
		}
	}
	l.isReporting = false
}

func (l *Log) reportRecords(records []Record) {
	startIndex := 0
	for index := range records {
		if records[index].Location.SegmentNumber != records[startIndex].Location.SegmentNumber {
			l.options.OnWritten(records[startIndex:index])
			startIndex = index
		}
	}
	l.options.OnWritten(records[startIndex:])
}

// writeBuffer turns a stream of bytes into aligned writes. It keeps the first error.
type writeBuffer struct {
	data   []byte
	length int
	file   disk.File
	offset int64
	err    error
}

func (b *writeBuffer) reset(file disk.File, offset, size int64) {
	if int64(len(b.data)) < min(size, maximumWriteBufferSize) {
		b.data = disk.NewAlignedBuffer(int(min(2*disk.AlignUp(size), maximumWriteBufferSize)))
	}
	b.length, b.file, b.offset, b.err = 0, file, offset, nil
}

func (b *writeBuffer) appendBytes(data []byte) {
	for len(data) > 0 {
		if b.length == len(b.data) {
			b.flush()
		}
		count := copy(b.data[b.length:], data)
		b.length, data = b.length+count, data[count:]
	}
}

func (b *writeBuffer) flush() {
	paddedLength := disk.AlignUp(int64(b.length))
	clear(b.data[b.length:paddedLength])
	if b.err == nil {
		_, b.err = b.file.WriteAt(b.data[:paddedLength], b.offset)
	}
	b.length, b.offset = 0, b.offset+paddedLength
}
