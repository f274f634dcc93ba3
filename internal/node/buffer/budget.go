// Package buffer accounts for the space that unflushed commits take on a node, and decides which commits enter it.
package buffer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Options configure a Budget.
type Options struct {
	// Limit, unless 0, bounds the unflushed bytes of all replicas on the node. So does the disk. A limit in Settings
	// replaces it.
	Limit int64
	// ResidentLimit bounds those of them that are not spilled.
	ResidentLimit int64
	Settings      *clustersettings.Current
}

// Usage is the state of a Budget at one time.
type Usage struct {
	Level
	// SpilledBytes is the part of BufferedBytes in spilled memtables. WritableBytes is what the log can still take
	// without its reserve.
	BufferedBytes, SpilledBytes, WritableBytes int64
	// BacklogFill tells how far the flushes are behind. Unlike Fill, it does not fall with a larger disk.
	BacklogFill float64
	// ResidentFill is the fraction of Options.ResidentLimit that is in use.
	ResidentFill float64
	// IndexFill is the used fraction of the disk space that the index of flushed data may take.
	IndexFill float64
}

// IsIndexFull is false for a disk without any space, because that has another cause too, which Admit reports.
func (u Usage) IsIndexFull() bool { return u.IndexFill >= 1 && u.WritableBytes > 0 }

// Request describes a write to Budget.Admit.
type Request struct {
	// SessionBytes is the unflushed size of the write's session.
	Size, SessionBytes int64
	// ClientKey identifies the sender.
	ClientKey uint64
	IsDelete  bool
	// Quorum is the level of the fullest follower that the write's quorum needs.
	Quorum Level
}

// Budget is the buffer of one node. All its event loops share it, so its methods are safe for concurrent use.
type Budget struct {
	options Options

	mutex sync.Mutex // guards the fields below
	// now is the latest time that any event loop has passed.
	now       time.Duration
	usage     Usage
	admission *admissionController
	forecast  bufferForecast
	// drainedBytes is what the node's leaders have released so far.
	drainedBytes int64
	// inflowBytes and replicaInflowBytes are the results of TakeInflow.
	inflowBytes, replicaInflowBytes int64
	wasDiskFull                     bool
}

// NewBudget returns an empty buffer, whose log can take writableBytes.
func NewBudget(options Options, writableBytes int64) *Budget {
	return &Budget{
		options: options, usage: Usage{WritableBytes: writableBytes},
		admission: newAdmissionController(options.ResidentLimit),
	}
}

// GetUsage returns current sizes, and the fills of the last Update.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usage
}

func (b *Budget) getLimit() int64 {
	return cmp.Or(b.options.Settings.GetRecord().GetBufferLimitBytes(), b.options.Limit, math.MaxInt64)
}

// GetResidentLimit returns the fewest bytes that can fill the empty buffer, if the disk is large enough.
func (b *Budget) GetResidentLimit() int64 { return min(b.getLimit(), b.options.ResidentLimit) }

func (b *Budget) getCapacityLocked() int64 {
	return min(b.getLimit(), b.usage.BufferedBytes+max(0, b.usage.WritableBytes))
}

// advanceTimeLocked keeps the time of the admission monotonic, although each event loop reads the clock by itself.
func (b *Budget) advanceTimeLocked(now time.Duration) time.Duration {
	b.now = max(b.now, now)
	return b.now
}

// AddBytes changes the buffer by size, and its spilled part by spilledSize. Each can be negative. isLeader says whether
// the replica flushes these bytes itself.
func (b *Budget) AddBytes(size, spilledSize int64, isLeader bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	u := &b.usage
	u.BufferedBytes += size
	u.SpilledBytes += spilledSize
	u.ResidentFill = float64(u.BufferedBytes-u.SpilledBytes) / float64(b.options.ResidentLimit)
	b.replicaInflowBytes += max(0, size)
	if isLeader {
		b.inflowBytes += max(0, size)
		b.drainedBytes += max(0, -size)
	}
	if u.WritableBytes > 0 && (u.BufferedBytes > b.getLimit() || u.ResidentFill > FullFill) {
		b.updateLevelLocked() // The leaders learn with the next frame that this follower is full.
	}
}

func (b *Budget) updateLevelLocked() {
	u := &b.usage
	if u.WritableBytes <= 0 {
		u.Level = Level{Fill: FullFill, IsDiskFull: true}
	} else {
		u.Level = Level{Fill: float64(u.BufferedBytes) / float64(b.getCapacityLocked())}
		if u.ResidentFill > minLimitingResidentFill {
			u.Fill = max(u.Fill, u.ResidentFill)
		}
	}
	u.BacklogFill = max(u.Fill, float64(u.BufferedBytes)/float64(b.options.ResidentLimit))
}

// SetDiskUsage reports what the log can still take, and the size of the index files. Update must follow.
func (b *Budget) SetDiskUsage(writableBytes, indexBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	usableBytes := indexBytes + b.usage.BufferedBytes + max(1, writableBytes)
	limit := cmp.Or(b.options.Settings.GetRecord().GetIndexLimitBytes(), math.MaxInt64)
	b.usage.WritableBytes = writableBytes
	b.usage.IndexFill = float64(indexBytes) / min(float64(limit), indexBudgetShare*float64(usableBytes))
}

// Update computes the fills. It is called periodically and after each release. ledShare is the fraction of all session
// hashes that the node leads. It reports whether commits are throttled.
func (b *Budget) Update(now time.Duration, ledShare float64) (isThrottling bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now = b.advanceTimeLocked(now)
	b.updateLevelLocked()
	capacity := b.getCapacityLocked()
	b.wasDiskFull = b.wasDiskFull || b.usage.Fill >= UnreadyFill && capacity < b.getLimit()
	b.admission.SetLimit(max(capacity, b.GetResidentLimit()))
	b.admission.SetLedShare(now, ledShare)
	b.admission.Update(now, b.usage.Fill, b.drainedBytes)
	return b.admission.IsThrottling()
}

// Admit charges a write, or returns how long to wait before another attempt.
func (b *Budget) Admit(now time.Duration, request Request) (retryAfter time.Duration, isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	retryAfter = timeouts.BufferFullRetryDelay
	switch {
	case request.IsDelete:
		isAdmitted = !b.usage.ExceedsFill(maxDeleteFill) && !request.Quorum.ExceedsFill(maxDeleteFill)
	case request.Size <= b.usage.WritableBytes:
		retryAfter, isAdmitted = b.admission.Admit(b.advanceTimeLocked(now),
			request.Size, request.SessionBytes, request.ClientKey, request.Quorum.Fill)
	default:
		b.wasDiskFull = true
	}
	if isAdmitted {
		b.usage.WritableBytes -= request.Size
	}
	return retryAfter, isAdmitted
}

// ChargeOverhead charges the bytes that admitted commits take beyond their Request.Size.
func (b *Budget) ChargeOverhead(size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.admission.ChargeOverhead(size)
}

// IsLightClient reports whether the client with clientKey holds so little of the buffer that it is served first.
func (b *Budget) IsLightClient(clientKey uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.admission.IsLightClient(clientKey)
}

// StartUpload reports the start of an attempt to upload size bytes of the buffer. EndUpload must follow.
func (b *Budget) StartUpload(now time.Duration, size int64) Upload {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.admission.StartUpload(b.advanceTimeLocked(now), size)
}

// AddProgress reports that the store has received size more bytes of the unfinished uploads.
func (b *Budget) AddProgress(now time.Duration, size float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.admission.AddProgress(b.advanceTimeLocked(now), size)
}

// EndUpload reports the result of upload. A cancellation says nothing about the store.
func (b *Budget) EndUpload(now time.Duration, upload Upload, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if errors.Is(err, context.Canceled) {
		b.admission.CancelUpload(b.advanceTimeLocked(now), upload)
	} else {
		b.admission.EndUpload(b.advanceTimeLocked(now), upload, err == nil)
	}
}

// TakeInflow returns what the leaders and what all replicas have buffered since the last call.
func (b *Budget) TakeInflow() (leaderBytes, replicaBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	leaderBytes, replicaBytes = b.inflowBytes, b.replicaInflowBytes
	b.inflowBytes, b.replicaInflowBytes = 0, 0
	return leaderBytes, replicaBytes
}

// TakeFullDiskFlag reports whether the disk has lacked space for commits since the last call.
func (b *Budget) TakeFullDiskFlag() (wasFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasFull, b.wasDiskFull = b.wasDiskFull, false
	return wasFull
}

// UpdateForecast samples the buffer for GetDiskStatus. hasBacklog is false while the flushes keep up.
func (b *Budget) UpdateForecast(now time.Duration, hasBacklog bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sample := bufferSample{b.advanceTimeLocked(now), b.usage.BufferedBytes, b.usage.WritableBytes}
	b.forecast.addSample(sample, hasBacklog)
}

// GetDiskStatus describes the buffer and the index.
func (b *Budget) GetDiskStatus() *pb.DiskStatus {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := &pb.DiskStatus{IndexFill: b.usage.IndexFill}
	status.SecondsUntilFull, status.SecondsUntilDrained = b.forecast.predictSeconds(b.getLimit())
	return status
}
