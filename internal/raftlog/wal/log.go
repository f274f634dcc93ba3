package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	directoryName      = "wal"
	defaultSegmentSize = 64 << 20
)

// ErrClosed is returned by Log.WaitUntilSynced after Close.
var ErrClosed = errors.New("the write-ahead log is closed")

// Options configure a Log. FS and Runtime are required.
type Options struct {
	FS         disk.FS
	Runtime    sched.Runtime
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// SegmentSize is the size of new segments at high write rates. Zero means 64 MiB.
	SegmentSize int64
	// EraseDelay is how long the bytes of a released segment may wait for reuse before they are
	// overwritten with zeros.
	EraseDelay time.Duration
	// OnWritten receives the synced records in sequence order, before SyncedSequence advances. Those of
	// one call are in one segment. It must not block or retain the slice.
	OnWritten func(records []Record)
	// OnSynced runs after SyncedSequence advanced. It must not block.
	OnSynced func()
	// OnFailure runs once, after the first failure. Nothing is reported as synced afterwards.
	OnFailure func(error)
	// IsReadOnly permits only Read and Close, and starts no task.
	IsReadOnly bool
}

// Log appends records durably. Its methods are safe for concurrent use. Only Close, Read and
// WaitUntilSynced wait for the disk.
type Log struct {
	options           Options
	metrics           *metrics
	salt              uint64
	epoch             uint32
	control           *controlFile
	controlLock       *sched.Semaphore // guards control until Close
	tasks             *sched.Group
	maintenanceSignal sched.Signal
	syncedSequence    atomic.Uint64 // modified under mutex
	writeRate         atomic.Int64
	eraseDelay        atomic.Int64 // a time.Duration

	mutex sync.Mutex // guards the fields below and every segment
	pool  segmentPool

	lastSequence      uint64
	submittedSequence uint64
	startedSequence   uint64
	pending           *batch   // records after startedSequence
	inFlight          []*batch // in sequence order
	unusedBatches     []*batch
	unsyncedBytes     int64
	idleWriters       []sched.Signal
	syncWaiters       []sched.Signal
	lastStartTime     time.Duration
	syncLatency       time.Duration // smoothed
	isPlacing         bool          // one writer is choosing or extending the active segment
	isReporting       bool          // one writer is running OnWritten
	bursts            burstMeter
	isClosing         bool
	// releasingSequence is the argument of the last ExpectRelease.
	releasingSequence uint64
	isClosed          bool
	failure           error
}

// Open recovers the log in the directory "wal", or creates it. The recovered records are durable.
// Every recovered segment is retained until the caller releases it.
func Open(options Options) (*Log, *Recovery, error) {
	options.SegmentSize = disk.AlignUp(cmp.Or(options.SegmentSize, defaultSegmentSize))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	l := &Log{
		options:           options,
		metrics:           newMetrics(options.Registerer),
		tasks:             sched.NewGroup(options.Runtime, 0),
		maintenanceSignal: options.Runtime.NewSignal(),
		controlLock:       sched.NewSemaphore(options.Runtime, 1),
		pool:              newSegmentPool(options.SegmentSize),
		pending:           &batch{},
	}
	l.SetEraseDelay(options.EraseDelay)
	recovery, err := l.recoverState()
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the write-ahead log: %w", err), l.closeFiles())
	}
	l.lastSequence = recovery.LastSequence
	l.submittedSequence = recovery.LastSequence
	l.startedSequence = recovery.LastSequence
	l.syncedSequence.Store(recovery.LastSequence)
	if options.IsReadOnly {
		return l, recovery, nil
	}
	for range maximumInFlightBatches {
		l.startTask(l.runWriter)
	}
	l.startTask(l.runMaintenance)
	return l, recovery, nil
}

// SetEraseDelay replaces Options.EraseDelay.
func (l *Log) SetEraseDelay(delay time.Duration) { l.eraseDelay.Store(int64(delay)) }

func (l *Log) getEraseDelay() time.Duration { return time.Duration(l.eraseDelay.Load()) }

func (l *Log) startTask(task func() error) {
	l.tasks.Go(func() error {
		if err := task(); err != nil {
			l.Fail(err)
		}
		return nil
	})
}

// Append queues records and returns the sequence of the last one. A crash keeps all of them or none.
// Their data must be under 4 GiB and must not change until it is synced. The caller bounds the queue
// with GetUnsyncedBytes.
func (l *Log) Append(records ...Record) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, record := range records {
		l.lastSequence++
		record.Sequence, record.endsAppend = l.lastSequence, index == len(records)-1
		record.Location = Location{DataLength: uint32(len(record.Data))}
		l.pending.records = append(l.pending.records, record)
		l.pending.size += record.Location.GetSize()
		l.unsyncedBytes += record.Location.GetSize()
	}
	return l.lastSequence
}

// Submit starts to write the queued records and returns the sequence of the last one.
func (l *Log) Submit() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.submittedSequence == l.lastSequence && !l.hasSubmittedRecordsLocked() {
		return l.lastSequence
	}
	now := l.options.Runtime.Elapsed()
	if !l.hasSubmittedRecordsLocked() {
		l.pending.submitTime = now
	}
	l.submittedSequence = l.lastSequence
	l.wakeWriterLocked(now)
	return l.lastSequence
}

func (l *Log) hasSubmittedRecordsLocked() bool { return l.submittedSequence > l.startedSequence }

// SyncedSequence returns the sequence up to which all records are durable.
func (l *Log) SyncedSequence() uint64 { return l.syncedSequence.Load() }

// WaitUntilSynced submits the queued records and blocks until they are durable.
func (l *Log) WaitUntilSynced() error {
	sequence, signal := l.Submit(), l.options.Runtime.NewSignal()
	for {
		l.mutex.Lock()
		err := l.getStopErrorLocked()
		isDone := err != nil || l.SyncedSequence() >= sequence
		if !isDone {
			l.syncWaiters = append(l.syncWaiters, signal)
		}
		l.mutex.Unlock()
		if isDone {
			return err
		}
		signal.Wait(context.Background(), sched.NoTimeout)
	}
}

// GetSyncAge returns the age of the oldest submission that is not synced, or 0.
func (l *Log) GetSyncAge() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case len(l.inFlight) > 0:
		return l.options.Runtime.Elapsed() - l.inFlight[0].submitTime
	case l.hasSubmittedRecordsLocked():
		return l.options.Runtime.Elapsed() - l.pending.submitTime
	}
	return 0
}

// GetUnsyncedBytes returns the size of the records that are appended and not synced.
func (l *Log) GetUnsyncedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unsyncedBytes
}

// GetSegmentSize returns Options.SegmentSize or its default.
func (l *Log) GetSegmentSize() int64 { return l.options.SegmentSize }

// GetWriteRate returns the bytes written per second, averaged over about a second.
func (l *Log) GetWriteRate() int64 { return l.writeRate.Load() }

// Fail stops the log and reports err through Options.OnFailure, unless the log has already stopped.
func (l *Log) Fail(err error) {
	l.mutex.Lock()
	isFirst := l.getStopErrorLocked() == nil
	if isFirst {
		l.failure = err
		l.wakeAllTasksLocked()
	}
	l.mutex.Unlock()
	if isFirst && l.options.OnFailure != nil {
		l.options.OnFailure(err)
	}
}

// GetFailure returns the error that stopped the log, or nil.
func (l *Log) GetFailure() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure
}

func (l *Log) getStopErrorLocked() error {
	if l.failure == nil && l.isClosed {
		return ErrClosed
	}
	return l.failure
}

func (l *Log) isStopped() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getStopErrorLocked() != nil
}

func (l *Log) wakeAllTasksLocked() {
	notifyAll(&l.idleWriters)
	notifyAll(&l.syncWaiters)
	l.maintenanceSignal.Notify()
}

func notifyAll(signals *[]sched.Signal) {
	for _, signal := range *signals {
		signal.Notify()
	}
	*signals = (*signals)[:0]
}

// Close syncs the queued records and stops the log. It returns the log's failure, if any.
func (l *Log) Close() error {
	if l.options.IsReadOnly {
		return l.closeFiles()
	}
	l.PrepareClose()
	err := l.WaitUntilSynced()
	l.mutex.Lock()
	wasClosed := l.isClosed
	l.isClosed = true
	l.wakeAllTasksLocked()
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	if err = cmp.Or(err, l.tasks.Wait()); err == nil {
		err = l.control.storeSyncedSequence(l.SyncedSequence())
	}
	return errors.Join(err, l.closeFiles())
}

func (l *Log) closeFiles() (err error) {
	if l.control != nil {
		err = l.control.file.Close()
	}
	for _, segment := range l.pool.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}
