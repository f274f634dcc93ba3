package partition

import (
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxUnsyncedBytes bounds the memory of a leader whose own disk is slower than its followers'. It
// applies only during a stall, which is the age of the oldest unsynced record and so includes a
// queue on a slow disk. Before that, at most half a second of writes is unsynced.
const maxUnsyncedBytes = 256 << 20

const forecastStartDelay = 20 * time.Second

// IsDrained implements replication.StateMachine.
func (p *partition) IsDrained() bool { return p.bufferedBytes == 0 }

// GetBufferLimit implements replication.StateMachine.
func (p *partition) GetBufferLimit() int64 { return p.manager.budget.GetResidentLimit() }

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
	return min(m.options.MemtableSize, m.budget.GetResidentLimit()/int64(8*len(m.partitions)))
}

func getAdmissionSize(write *backend.Write) int64 {
	return int64(len(write.Payload)+len(write.SessionID)+write.GetMetadataSize()) + session.RecordOverhead
}

// TakeFullLogFlag reports whether the disk has lacked space for commits since the last call. Any task may call it.
func (m *Manager) TakeFullLogFlag() bool {
	hasRefusal := m.options.Log.TakeRefusalFlag()
	return m.budget.TakeFullDiskFlag() || hasRefusal
}

// hasSpaceForFragments reports whether the disks of this leader and of its quorum can take more.
func (p *partition) hasSpaceForFragments() bool {
	return p.manager.options.Log.HasSpace(0) && !p.group.GetQuorumLevel().IsDiskFull
}

func (m *Manager) newBufferFullError(retryAfter time.Duration) *pb.Error {
	m.metrics.refusals.Inc()
	return &pb.Error{
		Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: uint32(max(1, retryAfter.Milliseconds())),
		Message: "the buffer fills faster than it drains to the object store; qcommit status shows the cause",
	}
}

// GetBufferUsage describes the node's buffer.
func (m *Manager) GetBufferUsage() buffer.Usage { return m.budget.GetUsage() }

// GetDiskStatus describes the buffer and the index.
func (m *Manager) GetDiskStatus() *pb.DiskStatus { return m.budget.GetDiskStatus() }

func (m *Manager) updateAdmission() {
	isThrottling := m.budget.Update(m.host.Now(), m.getLedShare())
	m.uploadWeight.Store(getUploadWeight(m.budget.GetUsage().Fill, isThrottling))
}

func (m *Manager) updateForecast() {
	hasBacklog := slices.ContainsFunc(m.partitions, func(p *partition) bool {
		return len(p.backlog.memtables) > 0 || p.hasLateWrite()
	})
	// The replay after a start would look like growth.
	m.budget.UpdateForecast(m.host.Now(), hasBacklog && m.host.Now()-m.startedAt > forecastStartDelay)
}

func (m *Manager) isBufferUnderPressure(group *replication.Group) bool {
	return m.budget.GetUsage().ExceedsFill(buffer.FullFill) || group.GetQuorumLevel().ExceedsFill(buffer.FullFill)
}

// admit returns buffer_full unless the buffer has space for write.
func (m *Manager) admit(write *backend.Write, sessionBytes int64, quorumLevel buffer.Level) *pb.Error {
	if m.host.IsStalled() && m.options.Log.GetUnsyncedBytes() > maxUnsyncedBytes {
		return m.newBufferFullError(buffer.FixedRetryDelay)
	}
	size := getAdmissionSize(write)
	retryAfter, isAdmitted := m.budget.Admit(m.host.Now(), buffer.Request{
		Size: size, SessionBytes: sessionBytes, ClientKey: write.ClientKey, IsDelete: write.IsDelete,
		Quorum: quorumLevel,
	})
	// The budget's view of the disk is not current. The fragments of a larger write have their own check.
	if isAdmitted && m.options.Log.AdmitEntries(min(size, int64(m.options.FragmentSize)), true) {
		return nil
	}
	return m.newBufferFullError(retryAfter)
}
