package partition

import (
	"cmp"
	"math"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// indexBudgetShare is the part of the node's usable disk that the index of flushed data may take. The rest stays
// free for the buffer, and for the merges that shrink the index after deletes.
const indexBudgetShare = 0.8

var errIndexFull = &pb.Error{
	Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: uint32(fixedRetryDelay.Milliseconds()),
	Message: "the index has reached its limit on a node of this partition, so new sessions, larger metadata and " +
		"commits with the caller's own commit_id are refused; enlarge the disks or --index-limit, add nodes or " +
		"delete sessions",
}

func (m *Manager) updateIndexFill() {
	indexBytes := m.options.Trees.GetIndexBytes()
	usableBytes := indexBytes + m.bufferedBytes + max(1, m.writableBytes)
	limit := cmp.Or(m.options.Settings.GetRecord().GetIndexLimitBytes(), math.MaxInt64)
	m.indexFill = float64(indexBytes) / min(float64(limit), indexBudgetShare*float64(usableBytes))
}

// IsIndexFull implements replication.Application. A disk without any space has another cause too, which
// the admission reports.
func (m *Manager) IsIndexFull() bool { return m.indexFill >= 1 && m.writableBytes > 0 }

func (p *partition) hasFullIndex() bool {
	return p.manager.IsIndexFull() || p.group.HasVoterWithFullIndex()
}

// checkIndexBudget refuses a commit that enlarges the full index of any voter. head is that of its session.
func (p *partition) checkIndexBudget(write *backend.Write, head format.Head) *pb.Error {
	addsKey := session.GetLiveVersion(head) == 0 || write.HasCommitID && write.CommitIDTime == 0
	growsIndex := addsKey || write.GetMetadataSize() > len(head.Metadata)
	if write.IsDelete || !growsIndex || !p.hasFullIndex() {
		return nil
	}
	p.manager.metrics.refusals.Inc()
	return errIndexFull
}
