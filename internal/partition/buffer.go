package partition

import (
	"cmp"
	"math"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxUnsyncedBytes bounds the memory of a leader whose own disk is slower than its followers'. It
	// applies only during a stall, which is the age of the oldest unsynced record and so includes a
	// backlog on a slow disk. Before that, the backlog is at most half a second of writes.
	maxUnsyncedBytes = 256 << 20
	// From a backlogFill of minLateFill on, compactions leave the store's bandwidth to the flushes.
	minLateFill = 0.3
	// Above these fractions of Options.ResidentLimit, memtables are spilled at once and at full speed, a replay
	// waits for the spills, and the fraction counts as the buffer's fill because the spills fail or are too slow.
	urgentSpillFill         = 0.35
	maxReplayFill           = 0.4
	minLimitingResidentFill = 0.5
	// fixedRetryDelay is the retry delay of a refusal that the admission controller did not compute.
	fixedRetryDelay = time.Second
	// fullDiskFill is the buffer fill of a node whose log is using its reserve. It exceeds the
	// replication.MaxFollowerFill of every release.
	fullDiskFill = 1.25 + 1.0/128
)

// GetBufferFill returns the used fraction of the buffer, whose capacity is also limited by the disk.
func (m *Manager) GetBufferFill() float64 { return m.bufferFill }

// IsDrained implements replication.StateMachine.
func (p *partition) IsDrained() bool { return p.bufferedBytes == 0 }

// GetBufferLimit implements replication.StateMachine.
func (p *partition) GetBufferLimit() int64 { return p.manager.getResidentLimit() }

// getBufferLimit returns the limit of the cluster's settings, or else that of the node.
func (m *Manager) getBufferLimit() int64 {
	return cmp.Or(m.options.Settings.GetRecord().GetBufferLimitBytes(), m.options.BufferLimit, math.MaxInt64)
}

func (m *Manager) getResidentLimit() int64 { return min(m.getBufferLimit(), m.options.ResidentLimit) }

func (m *Manager) getCapacity() int64 {
	return min(m.getBufferLimit(), m.bufferedBytes+max(0, m.writableBytes))
}

func (m *Manager) getResidentFill() float64 {
	return float64(m.bufferedBytes-m.spilledBytes) / float64(m.options.ResidentLimit)
}

func (m *Manager) isOverLimit() bool {
	return m.bufferedBytes > m.getBufferLimit() || m.getResidentFill() > 1
}

func (m *Manager) updateBufferFill() {
	if m.writableBytes <= 0 {
		// The log is using its reserve, which is for flush records and elections.
		m.bufferFill = fullDiskFill
	} else {
		m.bufferFill = float64(m.bufferedBytes) / float64(m.getCapacity())
	}
	if residentFill := m.getResidentFill(); residentFill > minLimitingResidentFill && m.writableBytes > 0 {
		m.bufferFill = max(m.bufferFill, residentFill)
	}
	m.backlogFill = max(m.bufferFill, float64(m.bufferedBytes)/float64(m.options.ResidentLimit))
}

func (m *Manager) updateAdmission() {
	m.updateBufferFill()
	if m.bufferFill >= unreadyBufferFill && m.getCapacity() < m.getBufferLimit() {
		m.wasLogFull.Store(true)
	}
	m.admission.SetLimit(max(m.getCapacity(), m.getResidentLimit()))
	m.uploadWeight.Store(getUploadWeight(m.bufferFill, m.admission.IsThrottling()))
	m.admission.SetLedShare(m.host.Now(), m.getLedShare())
	m.admission.Update(m.host.Now(), m.bufferFill, m.drainedBytes)
}

// getLedShare returns the fraction of all session hashes that is in the partitions that this node leads.
func (m *Manager) getLedShare() (share float64) {
	for _, p := range m.partitions {
		if p.flusher != nil {
			share += float64(p.manifest.LastHash-p.manifest.FirstHash) / math.MaxUint64
		}
	}
	return share
}

// getMemtableSize keeps the active memtables a small part of the buffer, so that it drains smoothly.
func (m *Manager) getMemtableSize() int64 {
	return min(m.options.MemtableSize, m.getResidentLimit()/int64(8*len(m.partitions)))
}

func (m *Manager) isBufferUnderPressure(group *replication.Group) bool {
	return m.bufferFill > 1 || group.GetQuorumFill() > 1
}

func getAdmissionSize(write *backend.Write) int64 {
	return int64(len(write.Payload)+len(write.SessionID)+write.GetMetadataSize()) + session.RecordOverhead
}

// admit returns buffer_full unless the buffer has space for write.
func (m *Manager) admit(write *backend.Write, sessionBytes int64, quorumFill float64) *pb.Error {
	retryAfter, isAdmitted := fixedRetryDelay, false
	size := getAdmissionSize(write)
	switch {
	case m.host.IsStalled() && m.options.Log.GetUnsyncedBytes() > maxUnsyncedBytes:
	case write.IsDelete:
		isAdmitted = max(m.bufferFill, quorumFill) < maxDeleteFill
	case size <= m.writableBytes:
		retryAfter, isAdmitted = m.admission.Admit(m.host.Now(), size, sessionBytes, write.ClientKey, quorumFill)
	default:
		m.wasLogFull.Store(true)
	}
	// writableBytes is not current. The fragments of a larger write have their own check.
	if isAdmitted && m.options.Log.AdmitEntries(min(size, int64(m.options.FragmentSize)), true) {
		m.writableBytes -= size
		return nil
	}
	return m.newBufferFullError(retryAfter)
}

// TakeFullLogFlag reports whether the disk has lacked space for commits since the last call. Any task may call it.
func (m *Manager) TakeFullLogFlag() bool {
	hasRefusal := m.options.Log.TakeRefusalFlag()
	return m.wasLogFull.Swap(false) || hasRefusal
}

// hasSpaceForFragments reports whether the disks of this leader and of its quorum can take more.
func (p *partition) hasSpaceForFragments() bool {
	return p.manager.options.Log.HasSpace(0) && p.group.GetQuorumFill() != fullDiskFill
}

func (m *Manager) newBufferFullError(retryAfter time.Duration) *pb.Error {
	m.metrics.refusals.Inc()
	return &pb.Error{
		Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: uint32(max(1, retryAfter.Milliseconds())),
		Message: "the buffer fills faster than it drains to the object store; qcommit status shows the cause",
	}
}
