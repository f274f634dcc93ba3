package partition

import (
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// indexBudgetShare is the part of the node's usable disk that the index of flushed data may take. The rest stays
// free for the buffer, and for the merges that shrink the index after deletes.
const indexBudgetShare = 0.8

var errIndexFull = &pb.Error{
	Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: uint32(fixedRetryDelay.Milliseconds()),
	Message: "the index has used its share of the leader's disk, so new sessions and commits with the caller's own " +
		"commit_id are refused; enlarge the disks, add nodes or delete sessions",
}

func (m *Manager) updateIndexFill() {
	indexBytes := m.options.Trees.GetIndexBytes()
	usableBytes := indexBytes + m.bufferedBytes + max(1, m.writableBytes)
	m.indexFill = float64(indexBytes) / (indexBudgetShare * float64(usableBytes))
}

// checkIndexBudget refuses a commit that adds a key to a full index. head is that of its session.
func (m *Manager) checkIndexBudget(write *backend.Write, head format.Head) *pb.Error {
	addsKey := getLiveVersion(head) == 0 || write.HasCommitID && write.CommitIDTime == 0
	// A disk without any space has another cause too, which the admission reports.
	if m.indexFill < 1 || write.IsDelete || !addsKey || m.writableBytes <= 0 {
		return nil
	}
	m.metrics.refusals.Inc()
	return errIndexFull
}
