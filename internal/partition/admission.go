package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errIndexFull = &pb.Error{
	Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: uint32(timeouts.BufferFullRetryDelay.Milliseconds()),
	Message: "the index has reached its limit on a node of this partition, so new sessions, larger metadata and " +
		"commits with the caller's own commit_id are refused; enlarge the disks or --index-limit, add nodes or " +
		"delete sessions",
}

// checkIndexBudget refuses a commit that enlarges the full index of any voter. head is that of its session.
func (w *writer) checkIndexBudget(write *backend.Write, head format.Head) *pb.Error {
	addsKey := session.GetLiveVersion(head) == 0 || write.HasCommitID && write.CommitIDTime == 0
	growsIndex := addsKey || write.GetMetadataSize() > len(head.Metadata)
	if write.IsDelete || !growsIndex || !w.state.HasFullIndex() {
		return nil
	}
	w.metrics.refusals.Inc()
	return errIndexFull
}

// admitToBacklog returns buffer_full unless both the partition's backlog and the node's buffer can take write.
func (w *writer) admitToBacklog(write session.Request, quorumLevel buffer.Level) *pb.Error {
	limiter := w.partition.flushes.GetBacklogLimiter()
	retryAfter := limiter.GetRetryDelay(w.shard.host.Now(), w.node.Budget.IsLightClient(write.ClientKey))
	if retryAfter > 0 && !write.IsDelete {
		err := w.newBufferFullError(retryAfter)
		err.Message = "commits are throttled to the rate of the object store, because a longer flush backlog " +
			"would miss the erase deadline"
		return err
	}
	if err := w.admit(write.Write, w.state.GetSessionBytes(write), quorumLevel); err != nil {
		return err
	}
	limiter.ChargeBytes(getAdmissionSize(write.Write))
	return nil
}

// maxUnsyncedBytes bounds the memory of a leader whose own disk is slower than its followers'. It
// applies only during a stall, which is the age of the oldest unsynced record and so includes a
// queue on a slow disk. Before that, at most half a second of writes is unsynced.
const maxUnsyncedBytes = 256 << 20

func getAdmissionSize(write *backend.Write) int64 {
	return int64(len(write.Payload)+len(write.SessionID)+write.GetMetadataSize()) + session.RecordOverhead
}

// admit returns buffer_full unless the buffer has space for write.
func (w *writer) admit(write *backend.Write, sessionBytes int64, quorumLevel buffer.Level) *pb.Error {
	if w.shard.host.IsStalled() && w.node.Log.GetUnsyncedBytes() > maxUnsyncedBytes {
		return w.newBufferFullError(timeouts.BufferFullRetryDelay)
	}
	size := getAdmissionSize(write)
	retryAfter, isAdmitted := w.node.Budget.Admit(w.shard.host.Now(), buffer.Request{
		Size: size, SessionBytes: sessionBytes, ClientKey: write.ClientKey, IsDelete: write.IsDelete,
		Quorum: quorumLevel,
	})
	// The budget's view of the disk is not current. The fragments of a larger write have their own check.
	if isAdmitted && w.shard.host.AdmitEntries(min(size, int64(w.node.FragmentSize)), true) {
		return nil
	}
	return w.newBufferFullError(retryAfter)
}

// hasSpaceForFragments reports whether the disks of this leader and of its quorum can take more.
func (w *writer) hasSpaceForFragments() bool {
	return w.node.Log.HasSpace(0) && !w.state.Group.GetQuorumLevel().IsDiskFull
}

func (w *writer) newBufferFullError(retryAfter time.Duration) *pb.Error {
	w.metrics.refusals.Inc()
	return &pb.Error{
		Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: uint32(max(1, retryAfter.Milliseconds())),
		Message: "the buffer fills faster than it drains to the object store; qcommit status shows the cause",
	}
}
